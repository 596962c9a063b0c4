#include "sql/migration/function_indexes.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "engine/keyspace.h"
#include "sql/analyzer/write_rules.h"
#include "sql/ddl/index_binder.h"
#include "sql/ddl/unbound_indexes.h"
#include "sql/executor/index_builds/index_builder.h"
#include "sql/names/name_resolver.h"
#include "sql/routines/routine_host.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// Compares the sums of the hashes of the stored and the computed keys of `index`.
Result<bool> CompareKeys(SchemaEditor& editor, const Table& table, const Index& index) {
  IndexBuilder builder(editor.GetCatalog(), table, index);
  RETURN_IF_ERROR(builder.Start(editor.GetEnvironment()));
  ASSIGN_OR_RETURN(const LatestState state, editor.GetStatement().GetReader().PinLatestState());
  const auto scan_keyspace = [&](KeyspaceId keyspace) {
    return editor.GetStatement().Scan(MakeKeyspaceRange(keyspace), ScanDirection::kForward,
                                      ReadScope::kLatest, &state);
  };
  size_t hash_sum = 0;
  ASSIGN_OR_RETURN(const auto rows, scan_keyspace(table.keyspace));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_row, rows->Advance());
    if (!has_row) break;
    ASSIGN_OR_RETURN(const auto entries, builder.ListEntries(rows->GetKey(), rows->GetValue()));
    for (const IndexEntry& entry : entries) hash_sum += absl::HashOf(std::string_view(entry.key));
  }
  ASSIGN_OR_RETURN(const auto entries, scan_keyspace(index.keyspace));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_entry, entries->Advance());
    if (!has_entry) return hash_sum == 0;
    hash_sum -= absl::HashOf(entries->GetKey());
  }
}

// True for a conflict, a lack of resources, an interrupt, an I/O error or the loss of the role.
bool CanRetryResolve(const Status& error) {
  const std::string sqlstate = FormatSqlState(error.GetCode());
  return std::ranges::any_of(std::array{"08", "25006", "40", "53", "55P03", "57", "58"},
                             [&](const char* prefix) { return sqlstate.starts_with(prefix); });
}

// Also false if a function fails for a stored row.
Result<bool> HasReproducibleKeys(SchemaEditor& editor, const Table& table, const Index& index) {
  bool are_keys_equal = false;
  Status status = editor.GetRoutineHost().RunSubtransaction([&]() -> Status {
    ASSIGN_OR_RETURN(are_keys_equal, CompareKeys(editor, table, index));
    return {};
  });
  if (CanRetryResolve(status)) return status;
  return are_keys_equal;
}

struct CandidatePath {
  std::string text;
  bool is_trusted = false;  // False if any role can add it, with its own schema or setting.
};

// Returns the search paths that the writers of `table` are likely to have, the likeliest first.
std::vector<CandidatePath> ListCandidatePaths(const Catalog& catalog, const Table& table,
                                              const Index& index, const std::string& default_path) {
  std::vector<CandidatePath> paths;
  bool is_trusted = true;
  const auto add_path = [&](const std::string& path) {
    if (std::ranges::count(paths, path, &CandidatePath::text) == 0)
      paths.push_back({path, is_trusted});
  };
  const auto add_setting = [&](const std::map<std::string, std::string>& settings) {
    if (const auto entry = settings.find("search_path"); entry != settings.end())
      add_path(entry->second);
  };
  const auto add_schema = [&](ObjectId id) {
    if (catalog.IsTemporarySchema(id) || IsSystemSchema(id) || id == kPublicSchemaOid) return;
    add_path(JoinSearchPaths(QuoteIdentifier(GetSchemaName(catalog, id)), default_path));
  };
  const Table& root =
      table.IsPartition() ? *catalog.FindTable(table.partition_bound.parent_id) : table;
  const ObjectId root_index_id = table.IsPartition() ? index.inherited_id : index.id;
  for (const Table* partition : catalog.GetPartitions(root.id).ListAll()) {
    const Index* other = partition->FindInheritedIndex(root_index_id);
    if (other != nullptr && other->binding && !other->binding->has_stale_entries)
      add_path(other->binding->search_path);
  }
  if (const Role* owner = catalog.FindRole(table.access.owner_id)) add_setting(owner->settings);
  add_setting(catalog.GetDatabase().settings);
  add_schema(root.schema_id);
  for (const Routine* routine : ListIndexRoutines(catalog, index)) add_schema(routine->schema_id);
  add_path(default_path);
  is_trusted = false;
  for (const auto& [id, role] : catalog.GetRoles()) {
    if ((catalog.GetPrivileges(id, root.access) & (kPrivilegeInsert | kPrivilegeUpdate)) != 0)
      add_setting(role->settings);
  }
  for (const auto& [id, schema] : catalog.GetSchemas()) add_schema(id);
  return paths;
}

// True if an unqualified name of `binding` selects an object of a role outside `trusted_owner_ids`
// although another role has an object of that name.
bool SelectsSubstitutedObject(const Catalog& catalog, const IndexBinding& binding,
                              std::span<const ObjectId> trusted_owner_ids) {
  for (const BoundName& name : binding.names) {
    if (name.reference.kind == ReferenceKind::kObject || !name.reference.schema_name.empty())
      continue;
    for (const ObjectId id : name.object_ids) {
      if (IsOwnedByAnyRole(catalog, id, trusted_owner_ids)) continue;
      const ObjectId owner_id = FindObjectAccess(*catalog.FindObject(id))->owner_id;
      for (const auto& [other_id, other] : catalog.GetObjects()) {
        const AccessControl* access = FindObjectAccess(*other);
        if (access != nullptr && access->owner_id != owner_id &&
            GetObjectName(*other) == name.reference.name)
          return true;
      }
    }
  }
  return false;
}

// An empty table accepts every path, but an open or prepared transaction can have rows for it.
Status WaitForFirstWriters(SchemaEditor& editor, const Table& table) {
  ASSIGN_OR_RETURN(const bool has_row, HasRows(editor, table));
  if (has_row || table.IsPartitioned()) return {};
  for (const Index& index : table.indexes) {
    if (!IsUnboundFunctionIndex(editor.GetCatalog(), index)) continue;
    ASSIGN_OR_RETURN(const auto reference, FindAmbiguousName(editor, table, index));
    if (reference) return editor.LockObject(table.id, TableLockMode::kShare);
  }
  return {};
}

Result<IndexBinding> SelectBinding(SchemaEditor& editor, const Table& table, Index index) {
  ASSIGN_OR_RETURN(const std::string default_path, GetSessionSearchPath(editor));
  std::vector<IndexBinding> failed_bindings;
  std::vector<ObjectId> trusted_owner_ids;
  for (const CandidatePath& path :
       ListCandidatePaths(editor.GetCatalog(), table, index, default_path)) {
    index.binding = IndexBinding{path.text};
    RETURN_IF_ERROR(BindIndex(editor, table, index));
    if (path.is_trusted) {
      std::ranges::copy(index.binding->owner_ids, std::back_inserter(trusted_owner_ids));
    } else if (SelectsSubstitutedObject(editor.GetCatalog(), *index.binding, trusted_owner_ids)) {
      continue;  // The scan would run that object as the owner of the table.
    }
    // Most paths select the same objects, and need no further scan.
    if (std::ranges::count(failed_bindings, index.binding->names, &IndexBinding::names) != 0)
      continue;
    if (!index.is_valid) return *index.binding;
    ASSIGN_OR_RETURN(const bool is_reproducible, HasReproducibleKeys(editor, table, index));
    if (is_reproducible) return *index.binding;
    failed_bindings.push_back(*index.binding);
  }
  editor.SendNotice(
      fmt::format("index {} has other entries than its functions return; run REINDEX on it{}",
                  FormatQualifiedName(editor.GetCatalog(), table.schema_id, index.name),
                  index.is_unique ? ", because it refuses writes until then" : ""));
  failed_bindings.front().has_stale_entries = true;
  return failed_bindings.front();
}

bool HasUnboundFunctionIndex(const Catalog& catalog, const CatalogObject& object) {
  const Table* table = std::get_if<Table>(&object);
  return table != nullptr && std::ranges::any_of(table->indexes, [&](const Index& index) {
           return IsUnboundFunctionIndex(catalog, index);
         });
}

Status BindTableIndexes(SchemaEditor& editor, ObjectId table_id) {
  const Table& original = *editor.GetCatalog().FindTable(table_id);
  RETURN_IF_ERROR(WaitForFirstWriters(editor, original));
  Table table = original;
  for (Index& index : table.indexes) {
    if (!IsUnboundFunctionIndex(editor.GetCatalog(), index)) continue;
    ASSIGN_OR_RETURN(index.binding, SelectBinding(editor, original, index));
  }
  editor.Put(std::move(table));
  return {};
}

Status BindUnlessEmptyPartition(SchemaEditor& editor, ObjectId table_id) {
  const Table& table = *editor.GetCatalog().FindTable(table_id);
  ASSIGN_OR_RETURN(const bool has_row, HasRows(editor, table));
  return has_row || table.partition_column_index < 0 ? BindTableIndexes(editor, table_id)
                                                     : Status();
}

}  // namespace

MigrationStep MakeFunctionIndexStep() {
  return {"verify the function indexes", GroupFormat::kVersion4, HasUnboundFunctionIndex,
          BindUnlessEmptyPartition};
}

MigrationStep MakeEmptyFunctionIndexStep() {
  return {"bind the function indexes", GroupFormat::kVersion4, HasUnboundFunctionIndex,
          BindTableIndexes};
}

}  // namespace tallydb::sql

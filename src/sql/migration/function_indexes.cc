#include "sql/migration/function_indexes.h"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include <algorithm>

#include "engine/keyspace.h"
#include "sql/analyzer/write_rules.h"
#include "sql/ddl/index_binder.h"
#include "sql/ddl/unbound_indexes.h"
#include "sql/executor/index_builds/index_builder.h"
#include "sql/names/index_binding.h"
#include "sql/names/name_resolver.h"
#include "sql/routines/routine_host.h"
#include "sql/types/text_format.h"
#include "transaction/engine_reads.h"
#include "transaction/two_phase/prepared_writes.h"

namespace tallydb::sql {
namespace {

// No writer queues behind this wait, so it can be longer than that for a lock.
constexpr auto kOpenWriterTimeout = std::chrono::seconds(10);

constexpr int kSampleRowCount = 500;  // At each end of a table.

enum class ComparedRows : uint8_t { kSample, kAll };
enum class KeyComparison : uint8_t { kEqual, kCommittedKeysDiffer, kPreparedKeysDiffer };

// True if the prepared transactions add and remove exactly the keys that their rows require.
Result<bool> ComparePreparedKeys(IndexBuilder& builder, const EngineSnapshot& snapshot) {
  size_t hash_sum = 0;
  std::string old_value;
  RETURN_IF_ERROR(VisitPreparedWrites(snapshot, [&](const Mutation& mutation) -> Status {
    const bool is_put = mutation.type == MutationType::kPut;
    if (GetKeyspace(mutation.key) == builder.GetIndex().keyspace) {
      ASSIGN_OR_RETURN(const bool has_old_entry, ReadEngineRow(snapshot, mutation.key, old_value));
      if (has_old_entry) hash_sum += absl::HashOf(mutation.key);
      if (is_put) hash_sum -= absl::HashOf(mutation.key);
    } else if (GetKeyspace(mutation.key) == builder.GetTable().keyspace) {
      ASSIGN_OR_RETURN(const auto old_entries, builder.ReadEntries(snapshot, mutation.key));
      hash_sum -= SumKeyHashes(old_entries);
      if (!is_put) return {};
      ASSIGN_OR_RETURN(const auto entries, builder.ListEntries(mutation.key, mutation.value));
      hash_sum += SumKeyHashes(entries);
    }
    return {};
  }));
  return hash_sum == 0;
}

// True if the index has the entries of the first and the last rows.
Result<bool> CompareSampledKeys(IndexBuilder& builder, const LatestState& state) {
  StatementScope& statement = builder.GetStatement();
  for (const ScanDirection direction : {ScanDirection::kForward, ScanDirection::kBackward}) {
    ASSIGN_OR_RETURN(const auto rows, statement.Scan(MakeKeyspaceRange(builder.GetTable().keyspace),
                                                     direction, ReadScope::kLatest, &state));
    for (int row_count = 0; row_count < kSampleRowCount; ++row_count) {
      ASSIGN_OR_RETURN(const bool has_row, rows->Advance());
      if (!has_row) return true;
      ASSIGN_OR_RETURN(const auto entries, builder.ListEntries(rows->GetKey(), rows->GetValue()));
      for (const IndexEntry& entry : entries) {
        ASSIGN_OR_RETURN(const auto cursor,
                         statement.Scan(MakePrefixRange(entry.key), ScanDirection::kForward,
                                        ReadScope::kLatest, &state));
        ASSIGN_OR_RETURN(const bool has_entry, cursor->Advance());
        if (!has_entry) return false;
      }
    }
  }
  return true;
}

// True for a conflict, a lack of resources, an interrupt, an I/O error or the loss of the role.
bool CanRetryResolve(const Status& error) {
  const std::string sqlstate = FormatSqlState(error.GetCode());
  return std::ranges::any_of(std::array{"08", "25006", "40", "53", "55P03", "57", "58"},
                             [&](const char* prefix) { return sqlstate.starts_with(prefix); });
}

// The keys also differ if a function fails for a row.
Result<KeyComparison> CompareKeys(SchemaEditor& editor, const Table& table, const Index& index,
                                  ComparedRows rows) {
  KeyComparison comparison = KeyComparison::kCommittedKeysDiffer;
  Status status = editor.GetRoutineHost().RunSubtransaction([&]() -> Status {
    IndexBuilder builder(editor.GetCatalog(), table, index);
    RETURN_IF_ERROR(builder.Start(editor.GetEnvironment()));
    ASSIGN_OR_RETURN(const LatestState state, editor.GetStatement().GetReader().PinLatestState());
    comparison = KeyComparison::kPreparedKeysDiffer;
    ASSIGN_OR_RETURN(bool are_equal, ComparePreparedKeys(builder, *state.view->snapshot));
    if (!are_equal) return {};
    comparison = KeyComparison::kCommittedKeysDiffer;
    ASSIGN_OR_RETURN(are_equal, CompareSampledKeys(builder, state));
    if (are_equal && rows == ComparedRows::kAll) {
      ASSIGN_OR_RETURN(are_equal, CompareCommittedKeys(builder, state));
    }
    if (are_equal) comparison = KeyComparison::kEqual;
    return {};
  });
  if (CanRetryResolve(status)) return status;
  return comparison;
}

// A stale unique index would refuse writes, and its REINDEX would wait for the same transaction.
Status MakePreparedKeysError(const Index& index) {
  return MakeError(StatusCode::kLockNotAvailable,
                   "a prepared transaction has other entries for index \"{}\" than its functions "
                   "return; commit it or roll it back",
                   index.name);
}

void MarkEntriesStale(SchemaEditor& editor, const Table& table, Index& index) {
  editor.SendNotice(
      fmt::format("index {} has other entries than its functions return; run REINDEX on it{}",
                  FormatQualifiedName(editor.GetCatalog(), table.schema_id, index.name),
                  index.is_unique ? ", because it refuses writes until then" : ""));
  index.binding->has_stale_entries = true;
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
  for (const bool is_provisional : {false, true}) {
    for (const Table* partition : catalog.GetPartitions(root.id).ListAll()) {
      const Index* other = partition->FindInheritedIndex(root_index_id);
      if (other != nullptr && other->binding && !other->binding->has_stale_entries &&
          other->binding->is_provisional == is_provisional)
        add_path(other->binding->search_path);
    }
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
// although a built-in object or one of another role has that name.
bool SelectsSubstitutedObject(const Catalog& catalog, const IndexBinding& binding,
                              std::span<const ObjectId> trusted_owner_ids) {
  for (const BoundName& name : binding.names) {
    if (name.reference.kind == ReferenceKind::kObject || !name.reference.schema_name.empty())
      continue;
    for (const ObjectId id : name.object_ids) {
      if (IsOwnedByAnyRole(catalog, id, trusted_owner_ids)) continue;
      if (ResolveReference(catalog, name.reference).is_builtin) return true;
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

// If the keys of `index` depend on a writer's path, waits until CompareKeys sees the rows of the
// current writers.
Status WaitForAmbiguousWriters(SchemaEditor& editor, const Table& table, const Index& index) {
  if (table.IsPartitioned() || !index.is_valid) return {};
  ASSIGN_OR_RETURN(const auto reference, FindAmbiguousName(editor, table, index));
  if (!reference) return {};
  StatementScope& statement = editor.GetStatement();
  const StatementOptions options = statement.GetOptions();
  const absl::Cleanup restore_options = [&] { statement.SetOptions(options); };
  statement.SetOptions({kOpenWriterTimeout, options.deadline});
  return statement.WaitForEarlierHolders(table.id, TableLockMode::kShare,
                                         /*try_exempt=*/std::nullopt);
}

Result<IndexBinding> SelectBinding(SchemaEditor& editor, const Table& table, Index index,
                                   ComparedRows rows) {
  ASSIGN_OR_RETURN(const std::string default_path, GetSessionSearchPath(editor));
  std::vector<IndexBinding> failed_bindings;
  bool has_other_prepared_keys = false;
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
    ASSIGN_OR_RETURN(const KeyComparison comparison, CompareKeys(editor, table, index, rows));
    if (comparison == KeyComparison::kEqual) return *index.binding;
    has_other_prepared_keys |= comparison == KeyComparison::kPreparedKeysDiffer;
    failed_bindings.push_back(*index.binding);
  }
  if (has_other_prepared_keys) return MakePreparedKeysError(index);
  index.binding = failed_bindings.front();
  MarkEntriesStale(editor, table, index);
  return *index.binding;
}

bool HasProvisionalBinding(const Index& index) {
  return index.binding && index.binding->is_provisional;
}

bool NeedsProposal(const Catalog& catalog, const CatalogObject& object) {
  const Table* table = std::get_if<Table>(&object);
  return table != nullptr && !table->IsPartitioned() &&
         std::ranges::any_of(table->indexes, [&](const Index& index) {
           return IsUnboundFunctionIndex(catalog, index);
         });
}

bool LacksConfirmedBinding(const Catalog& catalog, const CatalogObject& object) {
  const Table* table = std::get_if<Table>(&object);
  return table != nullptr && std::ranges::any_of(table->indexes, [&](const Index& index) {
           return HasProvisionalBinding(index) || IsUnboundFunctionIndex(catalog, index);
         });
}

// Returns the first binding of `index`, or the successor of its provisional one.
Result<IndexBinding> SelectNextBinding(SchemaEditor& editor, const Table& table,
                                       const Index& index) {
  if (index.binding) RETURN_IF_ERROR(WaitForAmbiguousWriters(editor, table, index));
  ASSIGN_OR_RETURN(IndexBinding binding,
                   SelectBinding(editor, table, index,
                                 index.binding ? ComparedRows::kAll : ComparedRows::kSample));
  binding.is_provisional = true;
  // Only the stored binding has constrained the writers that the comparison has not seen.
  const bool is_confirmed = binding == index.binding;
  binding.is_provisional =
      !is_confirmed && !binding.has_stale_entries && index.is_valid && !table.IsPartitioned();
  return binding;
}

// With kSample, changes only the indexes without a binding.
template <ComparedRows kRows>
Status BindTableIndexes(SchemaEditor& editor, ObjectId table_id) {
  const Table& original = *editor.GetCatalog().FindTable(table_id);
  Table table = original;
  for (Index& index : table.indexes) {
    if (IsUnboundFunctionIndex(editor.GetCatalog(), index) ||
        (kRows == ComparedRows::kAll && HasProvisionalBinding(index))) {
      ASSIGN_OR_RETURN(index.binding, SelectNextBinding(editor, original, index));
    }
  }
  editor.Put(std::move(table));
  return {};
}

template <ComparedRows kRows>
Status BindUnlessEmptyPartition(SchemaEditor& editor, ObjectId table_id) {
  const Table& table = *editor.GetCatalog().FindTable(table_id);
  ASSIGN_OR_RETURN(const bool has_row, HasRows(editor, table));
  return has_row || table.partition_column_index < 0 ? BindTableIndexes<kRows>(editor, table_id)
                                                     : Status();
}

}  // namespace

MigrationStep MakeIndexProposalStep() {
  return {"bind the function indexes", GroupFormat::kVersion4, NeedsProposal,
          BindUnlessEmptyPartition<ComparedRows::kSample>};
}

MigrationStep MakeEmptyIndexProposalStep() {
  return {"bind the function indexes", GroupFormat::kVersion4, NeedsProposal,
          BindTableIndexes<ComparedRows::kSample>};
}

MigrationStep MakeIndexVerificationStep() {
  return {"verify the function indexes", GroupFormat::kVersion4, LacksConfirmedBinding,
          BindUnlessEmptyPartition<ComparedRows::kAll>};
}

MigrationStep MakeFinalIndexBindingStep() {
  return {"verify the function indexes", GroupFormat::kVersion4, LacksConfirmedBinding,
          BindTableIndexes<ComparedRows::kAll>, /*is_repeated=*/true};
}

}  // namespace tallydb::sql

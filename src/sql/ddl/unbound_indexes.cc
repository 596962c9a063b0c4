#include "sql/ddl/unbound_indexes.h"

#include <algorithm>
#include <map>

#include "base/fiber.h"
#include "engine/keyspace.h"
#include "sql/analyzer/write_rules.h"
#include "sql/ddl/index_binder.h"
#include "sql/ddl/index_statements.h"
#include "sql/names/index_binding.h"

namespace tallydb::sql {
namespace {

Result<IndexBinding> ComputeSessionBinding(const SchemaEditor& editor, const Catalog& catalog,
                                           const Table& table, const Index& index) {
  IndexBinding base{.owner_ids = {kPublicRoleId}};
  ASSIGN_OR_RETURN(base.search_path, GetSessionSearchPath(editor));
  return ComputeBinding(catalog, table, index, base);
}

// True if a schema has an object for `name` that the path of `catalog` does not select.
bool DependsOnSearchPath(const Catalog& catalog, const Table& table, const IndexBinding& binding,
                         const BoundName& name) {
  const NameReference& reference = name.reference;
  if (reference.kind == ReferenceKind::kObject || !reference.schema_name.empty() ||
      reference.search_path)
    return false;
  if (reference.kind == ReferenceKind::kDynamicSql) return true;
  const BoundName selected = RebindName(catalog, table, binding, name);
  const std::shared_ptr<const Catalog> unrestricted = catalog.ShareWithSearchPath({});
  return std::ranges::any_of(catalog.GetSchemas(), [&](const auto& entry) {
    BoundName other = name;
    other.reference.schema_name = entry.second->name;
    other = RebindName(*unrestricted, table, binding, other);
    if (reference.kind != ReferenceKind::kCall && other.digest == selected.digest) return false;
    return std::ranges::any_of(other.object_ids, [&](ObjectId id) {
      return std::ranges::count(selected.object_ids, id) == 0;
    });
  });
}

// Returns what `name` can select, by the name of the schema that a search path must list for it.
std::map<std::string, BoundName> ListCandidates(const Catalog& catalog, const Table& table,
                                                const IndexBinding& binding, BoundName name) {
  const std::shared_ptr<const Catalog> unrestricted = catalog.ShareWithSearchPath({});
  NameReference& reference = name.reference;
  if (reference.kind == ReferenceKind::kObject || reference.kind == ReferenceKind::kDynamicSql ||
      !reference.schema_name.empty() || reference.search_path)
    return {{"", RebindName(*unrestricted, table, binding, name)}};
  std::map<std::string, BoundName> candidates;
  for (const auto& [schema_id, schema] : catalog.GetSchemas()) {
    if (catalog.IsTemporarySchema(schema_id)) continue;
    reference.schema_name = schema->name;
    BoundName candidate = RebindName(*unrestricted, table, binding, name);
    if (!candidate.object_ids.empty()) candidates.emplace(schema->name, std::move(candidate));
  }
  return candidates;
}

bool HasEqualCandidates(const Catalog& old_catalog, const Catalog& catalog, const Table& table,
                        const IndexBinding& binding, const BoundName& name) {
  const auto old_candidates = ListCandidates(old_catalog, table, binding, name);
  // Without an EXCEPTION clause, an undefined name has contributed to no entry.
  if (name.object_ids.empty() && name.reference.kind != ReferenceKind::kDynamicSql &&
      !binding.catches_errors && !ResolveReference(old_catalog, name.reference).is_builtin &&
      std::ranges::all_of(old_candidates,
                          [](const auto& entry) { return entry.second.object_ids.empty(); }))
    return true;
  return std::ranges::equal(
      old_candidates, ListCandidates(catalog, table, binding, name),
      [&](const auto& old_entry, const auto& entry) {
        const std::vector<ObjectId>& ids = entry.second.object_ids;
        // RebuildUnboundIndexes follows the replacement of a routine.
        const bool has_same_routines = !ids.empty() && ids == old_entry.second.object_ids &&
                                       catalog.FindRoutine(ids.front()) != nullptr;
        return old_entry.first == entry.first &&
               (has_same_routines || old_entry.second.digest == entry.second.digest);
      });
}

bool CanSelectRoutine(const BoundName& name, const Routine& routine, const Catalog& catalog) {
  const NameReference& reference = name.reference;
  if (std::ranges::count(name.object_ids, routine.id) != 0) return true;
  if (catalog.IsTemporarySchema(routine.schema_id)) return false;
  return reference.kind == ReferenceKind::kDynamicSql ||
         (reference.kind == ReferenceKind::kCall && reference.name == routine.name &&
          reference.schema_name.empty() && !reference.search_path);
}

}  // namespace

bool IsUnboundFunctionIndex(const Catalog& catalog, const Index& index) {
  return !index.binding && !ListIndexRoutines(catalog, index).empty();
}

Result<std::optional<NameReference>> FindAmbiguousName(const SchemaEditor& editor,
                                                       const Table& table, const Index& index) {
  ASSIGN_OR_RETURN(const IndexBinding binding,
                   ComputeSessionBinding(editor, editor.GetCatalog(), table, index));
  for (const BoundName& name : binding.names) {
    if (DependsOnSearchPath(editor.GetCatalog(), table, binding, name)) return name.reference;
  }
  return std::nullopt;
}

Status CheckUnboundIndexIsUnambiguous(SchemaEditor& editor, const Table& table,
                                      const Index& index) {
  if (!IsUnboundFunctionIndex(editor.GetCatalog(), index)) return {};
  ASSIGN_OR_RETURN(const bool has_row, HasRows(editor, table));
  if (!has_row) return {};
  ASSIGN_OR_RETURN(const auto reference, FindAmbiguousName(editor, table, index));
  if (!reference) return {};
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "cannot build index \"{}\": it has no recorded search_path, and {} depends on "
                   "that setting",
                   index.name, DescribeReference(*reference))
      .WithHint(editor.GetGroupFormat() < GroupFormat::kVersion4
                    ? "Run \"tallydb upgrade finalize\" first."
                    : "Run REINDEX on the index first, with the search_path of its writers.");
}

Status CheckUnboundIndexesKeepMeaning(SchemaEditor& editor) {
  // Later, the catalog migration compares each index with its table.
  if (editor.GetGroupFormat() >= GroupFormat::kVersion4) return {};
  const std::shared_ptr<const Catalog> committed = editor.GetEnvironment().catalog->GetCommitted();
  for (const auto& [table_id, table] : committed->GetTables()) {
    for (const Index& index : table->indexes) {
      const Relation current = editor.GetCatalog().FindRelation(index.id);
      if (current.index == nullptr || table->IsPartitioned() ||
          !IsUnboundFunctionIndex(*committed, index))
        continue;
      YieldIfTimeSliceExpired();
      ASSIGN_OR_RETURN(const IndexBinding binding,
                       ComputeSessionBinding(editor, *committed, *table, index));
      const auto changed = std::ranges::find_if(binding.names, [&](const BoundName& name) {
        return !HasEqualCandidates(*committed, editor.GetCatalog(), *table, binding, name);
      });
      if (changed == binding.names.end()) continue;
      ASSIGN_OR_RETURN(const bool has_row, HasRows(editor, *current.table));
      if (!has_row) continue;
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "cannot change {}: index \"{}\" depends on it, and has no recorded "
                       "search_path",
                       DescribeReference(changed->reference), index.name)
          .WithHint("Run \"tallydb upgrade finalize\" first.");
    }
  }
  return {};
}

Status RebuildUnboundIndexes(SchemaEditor& editor, std::span<const ObjectId> routine_ids,
                             TableUseCheck check_table_is_unused) {
  const auto is_replaced = [&](const BoundName& name) {
    const Catalog& catalog = editor.GetCatalog();
    return std::ranges::any_of(routine_ids, [&](ObjectId id) {
      return CanSelectRoutine(name, *catalog.FindRoutine(id), catalog);
    });
  };
  std::vector<std::pair<ObjectId, ObjectId>> outdated_indexes;
  for (const auto& [table_id, table] : editor.GetCatalog().GetTables()) {
    for (const Index& index : table->indexes) {
      if (table->IsPartitioned() || !IsUnboundFunctionIndex(editor.GetCatalog(), index)) continue;
      ASSIGN_OR_RETURN(const IndexBinding binding,
                       ComputeSessionBinding(editor, editor.GetCatalog(), *table, index));
      if (std::ranges::any_of(binding.names, is_replaced))
        outdated_indexes.emplace_back(table_id, index.id);
    }
  }
  RETURN_IF_ERROR(LockTablesOfIndexes(editor, outdated_indexes, check_table_is_unused));
  for (const auto& [table_id, index_id] : outdated_indexes) {
    const Relation relation = editor.GetCatalog().FindRelation(index_id);
    if (relation.index == nullptr) continue;
    RETURN_IF_ERROR(CheckUnboundIndexIsUnambiguous(editor, *relation.table, *relation.index));
    RETURN_IF_ERROR(RebuildIndex(editor, table_id, index_id, /*is_concurrent=*/false));
  }
  return {};
}

Result<bool> HasRows(SchemaEditor& editor, const Table& table) {
  ASSIGN_OR_RETURN(const auto rows,
                   editor.GetStatement().Scan(MakeKeyspaceRange(table.keyspace),
                                              ScanDirection::kForward, ReadScope::kLatest));
  return rows->Advance();
}

}  // namespace tallydb::sql

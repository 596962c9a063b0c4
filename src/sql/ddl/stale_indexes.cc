#include "sql/ddl/stale_indexes.h"

#include "base/fiber.h"
#include "sql/analyzer/write_rules.h"
#include "sql/ddl/concurrent_index.h"
#include "sql/ddl/index_callees.h"
#include "sql/ddl/index_statements.h"
#include "sql/routines/routine_host.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// The effects of one statement.
struct CalleeChanges {
  std::vector<ObjectId> replaced_routine_ids;
  bool has_changed_name = false;  // Of a routine or schema, which can be new or dropped.
  bool has_removed_name = false;  // It was dropped, renamed or moved.
  bool has_new_type = false;
};

bool HaveEqualBehavior(const Routine& left, const Routine& right) {
  const auto get_fields = [](const Routine& routine) {
    return std::tie(routine.body, routine.is_strict, routine.settings,
                    routine.aggregate.transition_function, routine.aggregate.final_function,
                    routine.aggregate.initial_value);
  };
  const auto get_parameter_fields = [](const RoutineParameter& parameter) {
    return std::tie(parameter.name, parameter.mode, parameter.default_expression);
  };
  return get_fields(left) == get_fields(right) &&
         std::ranges::equal(left.parameters, right.parameters, {}, get_parameter_fields,
                            get_parameter_fields);
}

// Waits for the transactions that build an index with a changed object; see LockIndexCallees.
Result<CalleeChanges> LockCalleeChanges(SchemaEditor& editor) {
  CalleeChanges changes;
  for (const auto& [id, old_object] : editor.GetOriginalBodyDependencies()) {
    const CatalogObject* object = editor.GetCatalog().FindObject(id);
    const bool has_changed_name = old_object == nullptr || object == nullptr ||
                                  GetObjectName(*old_object) != GetObjectName(*object) ||
                                  GetObjectSchemaId(*old_object) != GetObjectSchemaId(*object);
    const CatalogObject* last_version = object != nullptr ? object : old_object;
    if (std::get_if<UserType>(last_version) != nullptr) {
      changes.has_new_type |= has_changed_name && object != nullptr;
      continue;
    }
    const Routine* routine = std::get_if<Routine>(last_version);
    if (routine != nullptr && routine->IsTriggerFunction()) continue;
    if (!has_changed_name) {
      if (routine == nullptr || HaveEqualBehavior(std::get<Routine>(*old_object), *routine))
        continue;
      changes.replaced_routine_ids.push_back(id);
    }
    changes.has_changed_name |= has_changed_name;
    changes.has_removed_name |= has_changed_name && old_object != nullptr;
    if (old_object != nullptr)
      RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kAccessExclusive));
  }
  return changes;
}

Status AppendIndexIfStale(const SchemaEditor& editor, const CalleeChanges& changes,
                          const Table& table, Index index, std::vector<StaleIndex>& output) {
  const Catalog& catalog = editor.GetCatalog();
  // The missing callee of an index that needs a rebuild must not be taken from another schema.
  const IndexCallees old_callees =
      FindIndexCallees(catalog, table, index,
                       {.overrides = &editor.GetOriginalBodyDependencies(),
                        .can_infer_schemas = !index.needs_rebuild,
                        .searches_all_schemas = !changes.replaced_routine_ids.empty()});
  const bool has_replaced_routine =
      std::ranges::any_of(changes.replaced_routine_ids,
                          [&](ObjectId id) { return old_callees.routine_ids.contains(id); });
  const bool should_retry = index.needs_rebuild && changes.has_new_type &&
                            catalog.HasPrivilegesOfRole(editor.GetRoleId(), table.access.owner_id);
  index.search_schemas = old_callees.search_schemas;
  if (!has_replaced_routine && !should_retry) {
    if (!changes.has_changed_name) return {};
    const IndexCallees new_callees =
        FindIndexCallees(catalog, table, index, {.can_infer_schemas = false});
    if (new_callees.calls == old_callees.calls &&
        (old_callees.is_ambiguous || !new_callees.is_ambiguous))
      return {};
  }
  IndexCallees callees =
      FindIndexCallees(catalog, table, index,
                       {.can_infer_schemas = has_replaced_routine && !index.needs_rebuild,
                        .searches_all_schemas = true});
  if (callees.is_ambiguous || (old_callees.is_ambiguous && !has_replaced_routine)) {
    if (index.needs_rebuild) return {};  // It stays unusable until REINDEX.
    return MakeError(
               StatusCode::kObjectNotInPrerequisiteState,
               "cannot rebuild index \"{}\" of table \"{}\": the search_path of its writers is "
               "unknown, and a name in its functions has several possible meanings",
               index.name, table.name)
        .WithHint(
            "First run REINDEX with the search_path of the table's writers. Before renaming a "
            "schema, include its new name in that path.");
  }
  output.push_back({table.id, index.id, std::move(callees.search_schemas), has_replaced_routine,
                    changes.has_removed_name});
  return {};
}

bool IsNameResolutionError(const Status& status) {
  return status.GetCode() == StatusCode::kInvalidSchemaName ||
         (FormatSqlState(status.GetCode()).starts_with("42") &&
          status.GetCode() != StatusCode::kInsufficientPrivilege);
}

bool IsInvalidEntryError(const Status& status) {
  return status.GetCode() == StatusCode::kUniqueViolation ||
         FormatSqlState(status.GetCode()).starts_with("22");
}

Status RebuildWithSearchPath(SchemaEditor& editor, const StaleIndex& index) {
  std::string search_path;
  for (const IndexSchema& entry : index.search_schemas) {
    const Schema* schema =
        entry.name == kUserSchemaAlias ? nullptr : editor.GetCatalog().FindSchema(entry.id);
    search_path += (search_path.empty() ? "" : ", ") +
                   QuoteIdentifier(schema != nullptr ? schema->name : entry.name);
  }
  return editor.RunSubtransaction([&] {
    return editor.GetRoutineHost().RunWithRoutineSettings(
        {.settings = {{"search_path", search_path}}, .access = {editor.GetRoleId()}}, [&] {
          return RebuildIndex(editor, index.table_id, index.index_id, /*is_concurrent=*/false,
                              index.search_schemas);
        });
  });
}

}  // namespace

Result<std::vector<StaleIndex>> ListStaleIndexes(SchemaEditor& editor) {
  ASSIGN_OR_RETURN(const CalleeChanges changes, LockCalleeChanges(editor));
  std::vector<StaleIndex> indexes;
  if (changes.replaced_routine_ids.empty() && !changes.has_changed_name && !changes.has_new_type)
    return indexes;
  for (const auto& [id, table] : editor.GetCatalog().GetTables()) {
    for (const Index& index : table->indexes) {
      if (table->IsPartitioned() || ListIndexRoutines(editor.GetCatalog(), index).empty()) continue;
      RETURN_IF_ERROR(AppendIndexIfStale(editor, changes, *table, index, indexes));
      YieldIfTimeSliceExpired();
    }
  }
  return indexes;
}

Status RebuildStaleIndex(SchemaEditor& editor, const StaleIndex& index) {
  RETURN_IF_ERROR(editor.LockObject(index.table_id, TableLockMode::kAccessExclusive));
  const Index* locked_index = editor.GetCatalog().FindRelation(index.index_id).index;
  if (locked_index == nullptr) return {};
  const bool can_defer = locked_index->needs_rebuild || !index.has_replaced_routine;
  Status status = RebuildWithSearchPath(editor, index);
  if (!can_defer ||
      (!IsNameResolutionError(status) && !(index.has_removed_name && IsInvalidEntryError(status))))
    return status;
  Table table = *editor.GetCatalog().FindTable(index.table_id);
  Index& deferred = table.GetMutableIndex(index.index_id);
  deferred.needs_rebuild = true;
  deferred.search_schemas = index.search_schemas;
  editor.SendNotice(fmt::format("index \"{}\" refuses writes until it can be rebuilt: {}",
                                deferred.name, status.GetMessage()));
  editor.Put(std::move(table));
  return {};
}

}  // namespace tallydb::sql

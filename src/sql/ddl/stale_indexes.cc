#include "sql/ddl/stale_indexes.h"

#include "base/fiber.h"
#include "sql/analyzer/scope.h"
#include "sql/analyzer/write_rules.h"
#include "sql/ddl/concurrent_index.h"
#include "sql/ddl/index_callees.h"
#include "sql/ddl/index_statements.h"
#include "sql/routines/routine_host.h"
#include "sql/system/name_resolver.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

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

// Waits for the transactions that build an index with such a routine; see LockIndexCallees.
Result<std::vector<ObjectId>> LockReplacedRoutines(SchemaEditor& editor) {
  std::vector<ObjectId> routine_ids;
  for (const auto& [id, old_routine] : editor.GetOriginalRoutines()) {
    const Routine* routine = editor.GetCatalog().FindRoutine(id);
    if (routine == nullptr || routine->IsTriggerFunction() ||
        HaveEqualBehavior(*old_routine, *routine))
      continue;
    RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kAccessExclusive));
    routine_ids.push_back(id);
  }
  return routine_ids;
}

Status MakeUnknownIndexPathError(
    const Catalog& catalog, ObjectId index_id,
    std::string_view reason = "a name in its functions has several possible meanings") {
  const Relation relation = catalog.FindRelation(index_id);
  return MakeError(
             StatusCode::kObjectNotInPrerequisiteState,
             "cannot rebuild index \"{}.{}\": the search_path of its writers is unknown, and {}",
             catalog.FindSchema(relation.table->schema_id)->name, relation.index->name, reason)
      .WithHint("Set the search_path of the table's writers, and first run REINDEX.");
}

// True if `session_schemas` has each existing schema of `schemas`.
bool ContainsIndexSchemas(const std::vector<IndexSchema>& session_schemas,
                          const std::vector<IndexSchema>& schemas) {
  return std::ranges::all_of(schemas, [&](const IndexSchema& entry) {
    return entry.id == kNoObjectId || entry.id == kCatalogSchemaOid ||
           std::ranges::count(session_schemas, entry.id, &IndexSchema::id) > 0;
  });
}

Status AppendIndexIfStale(const SchemaEditor& editor,
                          std::span<const ObjectId> replaced_routine_ids, const Table& table,
                          const Index& index, std::vector<StaleIndex>& output) {
  const Catalog& catalog = editor.GetCatalog();
  const auto has_replaced_routine = [&](const IndexCallees& candidates) {
    return std::ranges::any_of(replaced_routine_ids,
                               [&](ObjectId id) { return candidates.routine_ids.contains(id); });
  };
  const IndexCallees callees = FindIndexCallees(
      catalog, table, index,
      {.can_infer_schemas = !HasRecordedPath(index), .searches_all_schemas = true});
  StaleIndex stale_index{.table_id = table.id,
                         .index_id = index.id,
                         .search_schemas = callees.search_schemas,
                         .calls_replaced_routine = has_replaced_routine(callees)};
  // An index that was built on an empty table can have a path that lacks its callees.
  bool can_be_stale = stale_index.calls_replaced_routine ||
                      has_replaced_routine(FindIndexCallees(catalog, table, index));

  ASSIGN_OR_RETURN(auto session_schemas,
                   ListSessionSchemas(catalog, *editor.GetEvaluationContext().session));
  Index session_index = index;
  session_index.search_schemas = session_schemas;
  for (IndexSchema& entry : session_index.search_schemas) {
    entry.is_inferred =
        HasRecordedPath(index) &&
        std::ranges::count(index.search_schemas, entry.name, &IndexSchema::name) == 0;
  }
  const IndexCallees session_callees =
      FindIndexCallees(catalog, table, session_index, {.can_infer_schemas = false});
  // The path of another role or tenant says nothing about the writers.
  if (catalog.HasPrivilegesOfRole(editor.GetRoleId(), table.access.owner_id) &&
      !callees.has_type_hidden_from_session &&
      ContainsIndexSchemas(session_callees.search_schemas, callees.search_schemas)) {
    const bool hides_callee = !std::ranges::includes(session_callees.calls, callees.calls);
    can_be_stale |= !hides_callee && has_replaced_routine(session_callees);
    stale_index.has_ambiguous_call = hides_callee || session_callees.is_ambiguous;
    if (!hides_callee) stale_index.fallback_schemas = std::move(session_schemas);
  }
  if (!can_be_stale) return {};
  if (callees.is_ambiguous) return MakeUnknownIndexPathError(catalog, index.id);
  output.push_back(std::move(stale_index));
  return {};
}

Status RebuildWithSearchPath(SchemaEditor& editor, const StaleIndex& index,
                             const std::vector<IndexSchema>& schemas) {
  std::string search_path;
  for (const IndexSchema& entry : schemas) {
    const Schema* schema =
        entry.name == kUserSchemaAlias ? nullptr : editor.GetCatalog().FindSchema(entry.id);
    search_path += (search_path.empty() ? "" : ", ") +
                   QuoteIdentifier(schema != nullptr ? schema->name : entry.name);
  }
  // A handler would compute other keys than for a writer that can resolve the name.
  const ScopedValue propagates_name_errors(editor.GetRoutineHost().GetNameErrorPropagation(), true);
  return editor.GetRoutineHost().RunWithRoutineSettings(
      {.settings = {{"search_path", search_path}}, .access = {editor.GetRoleId()}}, [&] {
        return RebuildIndex(editor, index.table_id, index.index_id, /*is_concurrent=*/false,
                            schemas);
      });
}

}  // namespace

Result<std::vector<StaleIndex>> ListStaleIndexes(SchemaEditor& editor) {
  ASSIGN_OR_RETURN(const std::vector<ObjectId> routine_ids, LockReplacedRoutines(editor));
  std::vector<StaleIndex> indexes;
  if (routine_ids.empty()) return indexes;
  for (const auto& [id, table] : editor.GetCatalog().GetTables()) {
    for (const Index& index : table->indexes) {
      if (table->IsPartitioned() || ListIndexRoutines(editor.GetCatalog(), index).empty()) continue;
      RETURN_IF_ERROR(AppendIndexIfStale(editor, routine_ids, *table, index, indexes));
      YieldIfTimeSliceExpired();
    }
  }
  return indexes;
}

Status RebuildStaleIndex(SchemaEditor& editor, const StaleIndex& index) {
  RETURN_IF_ERROR(editor.LockObject(index.table_id, TableLockMode::kAccessExclusive));
  if (editor.GetCatalog().FindRelation(index.index_id).index == nullptr) return {};
  bool is_unaffected = false;
  Status status = editor.RunSubtransaction([&]() -> Status {
    RETURN_IF_ERROR(RebuildWithSearchPath(editor, index, index.search_schemas));
    // If the functions run without the replaced routine, the rollback keeps the writers' entries.
    is_unaffected = !index.calls_replaced_routine;
    if (!is_unaffected && !index.has_ambiguous_call) return {};
    return MakeUnknownIndexPathError(editor.GetCatalog(), index.index_id);
  });
  if (is_unaffected) return {};
  if (!IsNameResolutionError(status) || status.GetCode() == StatusCode::kInsufficientPrivilege)
    return status;
  // No writer can use a path with which the functions fail.
  if (!index.fallback_schemas.empty())
    return RebuildWithSearchPath(editor, index, index.fallback_schemas);
  return MakeUnknownIndexPathError(editor.GetCatalog(), index.index_id, status.GetMessage());
}

}  // namespace tallydb::sql

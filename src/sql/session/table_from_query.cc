#include "sql/session/table_from_query.h"

#include <absl/cleanup/cleanup.h>

#include <numeric>

#include "sql/analyzer/scope.h"
#include "sql/catalog/bound_text.h"
#include "sql/executor/index_builds/table_operations.h"
#include "sql/planner/plan.h"
#include "sql/session/restricted_operation.h"
#include "sql/session/schema_command.h"
#include "sql/types/array.h"
#include "sql/types/type_versions.h"

namespace tallydb::sql {

namespace {

Result<uint64_t> FillTableFromQuery(SessionContext& context, ActiveStatement& execution,
                                    ObjectId table_id, const CompiledStatement& plan,
                                    std::span<const Value> parameters) {
  const std::shared_ptr<const Catalog> catalog = context.GetTransactionCatalog().Get();
  const Table& table = *catalog->FindTable(table_id);
  std::vector<int> column_indexes(table.columns.size());
  std::iota(column_indexes.begin(), column_indexes.end(), 0);
  ASSIGN_OR_RETURN(const auto inserter,
                   BulkInserter::Create(*catalog, table, column_indexes, context.GetEnvironment()));
  execution.StartExecution(plan, parameters);
  // A function in the query must not change the definition of the new table.
  std::vector<TableUse> used_tables(plan.tables.begin(), plan.tables.end());
  used_tables.push_back({&table});
  execution.SetUsedTables(used_tables);
  const absl::Cleanup clear_used_tables = [&] { execution.SetUsedTables({}); };
  for (uint64_t row_count = 0;; ++row_count) {
    ASSIGN_OR_RETURN(const bool has_row, execution.FetchRow());
    if (!has_row) {
      RETURN_IF_ERROR(inserter->Finish());
      return row_count;
    }
    RETURN_IF_ERROR(inserter->InsertRow(execution.GetRow()));
  }
}

Result<std::shared_ptr<const CompiledStatement>> CompileAndLockViewQuery(SessionContext& context,
                                                                         const Table& view) {
  // This statement compiles to the query of the view.
  ASSIGN_OR_RETURN(const auto tree,
                   ParseTree::Parse("REFRESH MATERIALIZED VIEW " + FormatBoundReference(view.id)));
  std::shared_ptr<const CompiledStatement> plan;
  for (bool is_current = false; !is_current;) {
    ASSIGN_OR_RETURN(
        plan, CompileStatement(tree->GetStatement(0), tree, context.GetTransactionCatalog().Get()));
    ASSIGN_OR_RETURN(is_current, LockPlanTables(context, *plan));
  }
  context.GetAudit().RecordAccess(plan->tables);
  return plan;
}

// Requires that the owner of `view` is the current role. Reads the snapshot of the current
// statement.
Result<uint64_t> FillMaterializedView(SessionContext& context, const Table& view) {
  // The plan must outlive its execution.
  Result<std::shared_ptr<const CompiledStatement>> plan =
      std::shared_ptr<const CompiledStatement>();
  ScopedStatement execution(context);
  RETURN_IF_ERROR(execution.Begin(NestedSnapshot::kParentSnapshot));
  plan = CompileAndLockViewQuery(context, view);
  if (!plan.IsOk() && plan.GetStatus().GetCode() == StatusCode::kSerializationFailure) {
    // A source was rewritten after the snapshot. Only READ COMMITTED gets a newer one.
    RETURN_IF_ERROR(execution.Begin(NestedSnapshot::kNewSnapshot));
    plan = CompileAndLockViewQuery(context, view);
  }
  RETURN_IF_ERROR(plan.GetStatus());
  return FillTableFromQuery(context, execution, view.id, **plan, {});
}

Result<std::string> StoreViewResult(SessionContext& context, PortalTable& portals,
                                    const ParseNode& node) {
  // As in PostgreSQL, the snapshot precedes the wait for the view's lock.
  ScopedStatement statement(context);
  RETURN_IF_ERROR(statement.Begin());
  if (node.node_case == PG_QUERY__NODE__NODE_REFRESH_MAT_VIEW_STMT)
    RETURN_IF_ERROR(statement.GetScope().GetReader().TakeSnapshot());
  QueryTarget target;
  ASSIGN_OR_RETURN(std::string tag, RunSchemaCommand(context, portals, node, &target));
  if (target.table_id == kNoObjectId) return tag;
  const std::shared_ptr<const Table> view = context.GetCatalog().GetTables().at(target.table_id);
  const RestrictedOperation operation(context, portals);
  const ScopedValue<std::optional<ObjectId>> refuse_definitions(context.GetAlteredTableId(),
                                                                view->id);
  Result<uint64_t> row_count = uint64_t{0};
  RETURN_IF_ERROR(context.GetRoutineHost().RunAsRole(view->access.owner_id, [&] {
    row_count = FillMaterializedView(context, *view);
    return row_count.GetStatus();
  }));
  RETURN_IF_ERROR(operation.Finish());
  return tag.starts_with("CREATE") ? fmt::format("SELECT {}", *row_count) : tag;
}

// Returns null unless a relation has the name of `new_table`.
const Schema* FindSchemaOfExistingRelation(const Catalog& catalog,
                                           const PgQuery__RangeVar& new_table) {
  QualifiedName name = QualifiedName::FromRangeVariable(new_table);
  if (*new_table.relpersistence == 't' ||
      (name.schema.empty() && catalog.GetSearchPath().creates_temporary_objects))
    name.schema = kTemporarySchemaAlias;
  const Result<const Schema*> schema = FindCreationSchema(catalog, name);
  return schema.IsOk() && catalog.FindRelation((*schema)->id, name.name).Exists() ? *schema
                                                                                  : nullptr;
}

Result<std::vector<Column>> ListResultColumns(const CompiledStatement& query) {
  const AnalyzedStatement& statement = query.plan->statement;
  RETURN_IF_ERROR(query.lower_bound_status);
  std::vector<Column> columns;
  columns.reserve(query.result_columns.size());
  const bool has_c_ctype = query.plan->catalog->GetDatabase().has_c_ctype;
  for (SlotIndex slot = statement.root->output_slots.begin;
       const ResultColumn& column : query.result_columns)
    columns.push_back({.name = column.name,
                       .type = column.type,
                       .has_c_collation =
                           HasOnlyAsciiLetters(statement.slots[slot++].collation) && !has_c_ctype});
  return columns;
}

}  // namespace

Result<std::string> StoreQueryResult(SessionContext& context, PortalTable& portals,
                                     const Portal& portal) {
  const ParsedStatement& parsed = *portal.statement->GetParsed();
  const ParseNode& node = parsed.GetNode();
  if (node.node_case != PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT ||
      node.create_table_as_stmt->objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE)
    return StoreViewResult(context, portals, node);
  const PgQuery__CreateTableAsStmt& statement = *node.create_table_as_stmt;
  if (!IsCompilableStatement(*statement.query))
    return MakeUnsupportedError("CREATE TABLE AS EXECUTE");
  // The query is compiled only once, so that its names cannot resolve to the new table.
  std::shared_ptr<const CompiledStatement> plan = portal.source_plan;
  ScopedStatement execution(context);
  RETURN_IF_ERROR(execution.Begin());
  if (const Schema* schema =
          statement.if_not_exists
              ? FindSchemaOfExistingRelation(context.GetCatalog(), *statement.into->rel)
              : nullptr) {
    if (schema->IsTemporary()) {
      // The command skips the table too, and takes the lock by which a prepare recognizes it.
      QueryTarget target;
      return RunSchemaCommand(context, portals, node, &target);
    }
    RETURN_IF_ERROR(context.GetBlock().CheckWritable("CREATE TABLE AS"));
    context.SendNotice(
        NoticeSeverity::kNotice,
        MakeError(StatusCode::kDuplicateTable, "relation \"{}\" already exists, skipping",
                  statement.into->rel->relname));
    return "CREATE TABLE AS";
  }
  if (!plan) {
    PreparedStatement query;
    query.Reset(parsed.GetInnerQuery(*statement.query, portal.statement->GetParameterTypes()));
    RETURN_IF_ERROR(statement.into->skip_data ? query.UpdatePlan(context)
                                              : query.LockAndAuthorize(context));
    plan = query.GetPlan();
    if (plan->parameter_types.size() > portal.parameters.size())
      return MakeError(StatusCode::kUndefinedParameter, "there is no parameter ${}",
                       plan->parameter_types.size());
  }
  if (statement.into->skip_data)
    RETURN_IF_ERROR(RunLiteralChecks(*plan, context.GetEvaluationContext()));
  ASSIGN_OR_RETURN(std::vector<Column> columns, ListResultColumns(*plan));
  QueryTarget target{std::move(columns)};
  ASSIGN_OR_RETURN(std::string tag, RunSchemaCommand(context, portals, node, &target));
  if (target.table_id == kNoObjectId) return tag;
  Arena arena;
  std::vector<Value> parameters = portal.parameters;
  RETURN_IF_ERROR(ConvertToVersions(parameters, portal.bound_types, plan->parameter_types, arena));
  ASSIGN_OR_RETURN(const uint64_t row_count,
                   FillTableFromQuery(context, execution, target.table_id, *plan, parameters));
  return fmt::format("SELECT {}", row_count);
}

}  // namespace tallydb::sql

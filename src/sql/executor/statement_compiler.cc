#include "sql/analyzer/query_analyzer.h"
#include "sql/executor/statement.h"
#include "sql/parser/offloading.h"
#include "sql/parser/option_list.h"
#include "sql/planner/constant_folding.h"
#include "sql/planner/planner.h"

namespace tallydb::sql {
namespace {

// The output has no estimates, buffer counts or timing per operator, so those can only be off.
Status ApplyExplainOptions(const PgQuery__ExplainStmt& node, StatementPlan& plan) {
  plan.is_explain = true;
  for (const ParseNode* item : PARSE_LIST(node, options)) {
    const PgQuery__DefElem& option = *item->def_elem;
    const std::string_view name = option.defname;
    if (name == "format") {
      if (option.arg != nullptr && GetStringValue(*option.arg) == "text") continue;
      return MakeUnsupportedError("an EXPLAIN format other than text");
    }
    ASSIGN_OR_RETURN(const bool is_enabled, GetOptionBoolean(option));
    if (name == "analyze") {
      plan.is_explain_analyze = is_enabled;
    } else if (is_enabled) {
      return MakeUnsupportedError(fmt::format("the EXPLAIN option {}", name));
    }
  }
  return {};
}

Expression* FindSimpleExpression(const AnalyzedStatement& statement) {
  const Query& query = *statement.root;
  const bool is_simple = statement.description.command == CommandKind::kSelect &&
                         statement.queries.size() == 1 && query.outputs.size() == 1 &&
                         query.from == nullptr && query.where == nullptr && !query.is_grouped &&
                         query.sort_keys.empty() && query.CommutesWithFilter();
  return is_simple ? query.outputs[0] : nullptr;
}

}  // namespace

bool IsCompilableStatement(const ParseNode& statement) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
    case PG_QUERY__NODE__NODE_INSERT_STMT:
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
    case PG_QUERY__NODE__NODE_DELETE_STMT:
    case PG_QUERY__NODE__NODE_EXPLAIN_STMT:
    case PG_QUERY__NODE__NODE_CALL_STMT:
      return true;
    default:
      return false;
  }
}

Result<std::shared_ptr<const CompiledStatement>> CompileStatement(
    const ParseNode& statement, std::string_view text, std::shared_ptr<const Catalog> catalog,
    std::span<const Type> parameter_types, const EvaluationContext* literal_context,
    const RoutineContext& routine) {
  const auto plan = std::make_shared<StatementPlan>();
  plan->catalog = catalog;
  StatementDescription& description = plan->statement.description;
  description.parameter_types.assign(parameter_types.begin(), parameter_types.end());
  for (Type& type : description.parameter_types) {
    if (!type.descriptor) continue;
    const std::optional<Type> current_type = catalog->FindType(GetTypeOid(type));
    if (!current_type)
      return MakeError(StatusCode::kUndefinedObject, "type {} has been dropped", FormatType(type));
    type = *current_type;
  }
  const ParseNode* query = &statement;
  if (statement.node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT) {
    RETURN_IF_ERROR(ApplyExplainOptions(*statement.explain_stmt, *plan));
    query = statement.explain_stmt->query;
  }
  StatementBuilder builder(plan->statement, catalog.get(), text);
  if (literal_context != nullptr) builder.SetLiteralContext(*literal_context);
  RETURN_IF_ERROR(RunInlineIf(text.size() <= kMaximumInlineSizeBytes, [&]() -> Status {
    RETURN_IF_ERROR(AnalyzeStatement(builder, *query, routine.variables));
    if (!routine.should_plan) return {};
    if (routine.variables != nullptr && !plan->is_explain) {
      ASSIGN_OR_RETURN(plan->simple_expression,
                       FoldConstants(builder, FindSimpleExpression(plan->statement)));
    }
    return PlanStatement(builder, *plan);
  }));
  description.has_context_literals = builder.HasResolvedLiterals();
  if (plan->is_explain) {
    description.command = CommandKind::kExplain;
    description.returns_rows = true;
    description.prefers_constants = true;
    description.result_columns = {{"QUERY PLAN", {TypeId::kText}}};
    if (!plan->is_explain_analyze) {
      description.write_command_name.clear();
      for (TableUse& table : description.tables) table.is_written = table.has_row_locks = false;
    }
  }
  return std::make_shared<const CompiledStatement>(
      CompiledStatement{description, std::move(catalog), plan});
}

}  // namespace tallydb::sql

#include <algorithm>

#include "base/interrupt_scope.h"
#include "sql/analyzer/constant_folding.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/recorded_variables.h"
#include "sql/analyzer/write_rules.h"
#include "sql/evaluator/evaluator.h"
#include "sql/executor/statement.h"
#include "sql/parser/offloading.h"
#include "sql/parser/option_list.h"
#include "sql/planner/estimator.h"
#include "sql/planner/planner.h"

namespace tallydb::sql {
namespace {

// Planning by cost reads tables, so it runs on the event loop, which a larger statement would
// stall.
constexpr size_t kMaximumReplannedExpressionCount = 20'000;

// Everything that the analysis of a statement depends on.
struct StatementSource {
  const ParseNode* node = nullptr;
  std::shared_ptr<const ParseTree> tree;
  std::shared_ptr<const Catalog> catalog;
  std::vector<Type> parameter_types;
  std::optional<EvaluationContext> literal_context;
  std::shared_ptr<RecordedVariables> variables;
  bool should_plan = true;
};

Status ApplyExplainOptions(const PgQuery__ExplainStmt& node, StatementPlan& plan) {
  plan.is_explain = true;
  std::optional<bool> has_costs;
  plan.explains_times = true;
  for (const ParseNode* item : PARSE_LIST(node, options)) {
    const PgQuery__DefElem& option = *item->def_elem;
    const std::string_view name = option.defname;
    if (name == "format") {
      const std::string_view format = option.arg != nullptr ? GetStringValue(*option.arg) : "";
      plan.explains_as_json = format == "json";
      if (format == "text" || format == "json") continue;
      return MakeUnsupportedError("an EXPLAIN format other than text and JSON");
    }
    ASSIGN_OR_RETURN(const bool is_enabled, GetOptionBoolean(option));
    if (name == "analyze") {
      plan.is_explain_analyze = is_enabled;
    } else if (name == "costs") {
      has_costs = is_enabled;
    } else if (name == "timing") {
      plan.explains_times = is_enabled;
    } else if (is_enabled) {
      return MakeUnsupportedError(fmt::format("the EXPLAIN option {}", name));
    }
  }
  plan.explains_estimates = has_costs.value_or(plan.is_explain_analyze);
  return {};
}

Expression* FindSimpleExpression(const AnalyzedStatement& statement) {
  const Query& query = *statement.root;
  const bool is_simple = statement.description.command == CommandKind::kSelect &&
                         statement.queries.size() == 1 && query.outputs.size() == 1 &&
                         query.from == nullptr && query.where == nullptr && !query.is_grouped &&
                         query.sort_keys.empty() && query.CommutesWithFilter() &&
                         statement.literal_checks.empty();
  return is_simple ? query.outputs[0] : nullptr;
}

void AppendTypeObjectIds(const Type& type, std::vector<ObjectId>& ids) {
  if (!type.descriptor) return;
  if (IsUserDefinedType(type) && type.descriptor->kind != TypeKind::kDomain) {
    const ObjectId id = GetTypeObjectId(type.descriptor->oid);
    if (std::ranges::count(ids, id) != 0) return;
    ids.push_back(id);
  }
  for (const Field& field : type.descriptor->fields) AppendTypeObjectIds(field.type, ids);
}

// With `inputs`, the result is valid only for their parameter values, unless they are generic.
Result<std::shared_ptr<StatementPlan>> BuildPlan(const StatementSource& source,
                                                 const CostInputs* inputs) {
  const auto plan = std::make_shared<StatementPlan>();
  plan->catalog = source.catalog;
  plan->statement.runs_literal_checks = true;
  StatementDescription& description = plan->statement.description;
  description.parameter_types = source.parameter_types;
  for (Type& type : description.parameter_types) {
    if (!type.descriptor) continue;
    const std::optional<Type> current_type = source.catalog->FindType(GetTypeOid(type));
    if (!current_type)
      return MakeError(StatusCode::kUndefinedObject, "type {} has been dropped", FormatType(type));
    type = *current_type;
  }
  const ParseNode* query = source.node;
  if (query->node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT) {
    RETURN_IF_ERROR(ApplyExplainOptions(*query->explain_stmt, *plan));
    query = query->explain_stmt->query;
    // REFRESH compiles to the view's query, which only the session may run, as the view's owner.
    if (!IsCompilableStatement(*query))
      return MakeUnsupportedError(fmt::format("EXPLAIN of {}", GetNodeTypeName(*query)));
  }
  const std::string& text = source.tree->GetText();
  StatementBuilder builder(plan->statement, source.catalog.get(), text);
  if (!source.variables) builder.GetCoercer().AssumeCheckedParameters();
  if (std::optional<EvaluationContext> context = source.literal_context) {
    if (inputs != nullptr) context->session = inputs->context.session;
    builder.GetCoercer().SetLiteralContext(*context);
  }
  const InterruptScope interrupt_scope;
  Status status = RunInlineIf(text.size() <= kMaximumInlineSizeBytes, [&]() -> Status {
    RETURN_IF_ERROR(AnalyzeStatement(builder, *query, source.variables.get()));
    plan->statement.runs_literal_checks =
        false;  // The body of an inlined routine keeps its checks.
    for (const TableUse& use : description.tables)
      RETURN_IF_ERROR(CheckPrimaryKeyIsUsable(*source.catalog, *use.table));
    for (RoutineCall& call : plan->statement.routine_calls) {
      call.catalog = source.catalog;
      AppendTypeObjectIds(call.result_type, description.routine_type_ids);
      for (const Type& type : call.parameter_types)
        AppendTypeObjectIds(type, description.routine_type_ids);
    }
    if (!source.should_plan || inputs != nullptr) return {};
    if (source.variables == nullptr && !source.parameter_types.empty())
      plan->parameter_operations = ListParameterOperations(plan->statement);
    if (source.variables != nullptr && !plan->is_explain) {
      ASSIGN_OR_RETURN(plan->simple_expression,
                       FoldConstants(builder, FindSimpleExpression(plan->statement),
                                     /*inlines_functions=*/true));
    }
    return PlanStatement(builder, *plan);
  });
  if (status.IsOk() && inputs != nullptr) status = PlanStatement(builder, *plan, inputs);
  RETURN_IF_ERROR(interrupt_scope.GetError());
  RETURN_IF_ERROR(std::move(status));
  description.has_context_literals = builder.GetCoercer().HasResolvedLiterals();
  if (plan->is_explain) {
    description.command = CommandKind::kExplain;
    description.returns_rows = true;
    description.prefers_constants = true;
    description.result_columns = {
        {"QUERY PLAN", {plan->explains_as_json ? TypeId::kJson : TypeId::kText}}};
    if (!plan->is_explain_analyze) {
      description.write_command_name.clear();
      for (TableUse& table : description.tables) table.is_written = table.has_row_locks = false;
    }
  }
  return plan;
}

}  // namespace

bool CanFoldParameters(const CompiledStatement& statement, std::span<const Value> parameters) {
  return CanFoldOperations(statement.plan->parameter_operations, parameters);
}

bool HasLiteralChecks(const CompiledStatement& statement) {
  return !statement.plan->statement.literal_checks.empty();
}

Status RunLiteralChecks(const CompiledStatement& statement, const EvaluationContext& context) {
  Arena arena;
  EvaluationContext check_context = context;
  check_context.arena = &arena;
  Evaluator evaluator;
  evaluator.Begin(check_context, /*parameters=*/{});
  return evaluator.RunChecks(statement.plan->statement.literal_checks);
}

bool IsInsertWithoutReads(const CompiledStatement& statement) {
  return statement.command == CommandKind::kInsert && !statement.plan->statement.needs_snapshot &&
         std::ranges::none_of(statement.tables, [](const TableUse& use) {
           return (use.required_privileges & (kPrivilegeUpdate | kPrivilegeDelete)) != 0;
         });
}

bool IsCompilableStatement(const ParseNode& statement) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
    case PG_QUERY__NODE__NODE_INSERT_STMT:
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
    case PG_QUERY__NODE__NODE_DELETE_STMT:
    case PG_QUERY__NODE__NODE_MERGE_STMT:
    case PG_QUERY__NODE__NODE_EXPLAIN_STMT:
    case PG_QUERY__NODE__NODE_CALL_STMT:
      return true;
    default:
      return false;
  }
}

Result<std::shared_ptr<const CompiledStatement>> CompileStatement(
    const ParseNode& statement, std::shared_ptr<const ParseTree> tree,
    std::shared_ptr<const Catalog> catalog, std::span<const Type> parameter_types,
    const EvaluationContext* literal_context, const RoutineContext& routine) {
  StatementSource source{.node = &statement,
                         .tree = std::move(tree),
                         .catalog = catalog,
                         .parameter_types = {parameter_types.begin(), parameter_types.end()},
                         .should_plan = routine.should_plan};
  if (literal_context != nullptr) source.literal_context = *literal_context;
  if (routine.variables != nullptr)
    source.variables = std::make_shared<RecordedVariables>(*routine.variables);
  ASSIGN_OR_RETURN(const std::shared_ptr<StatementPlan> plan,
                   BuildPlan(source, /*inputs=*/nullptr));
  if (source.variables) source.variables->StopRecording();
  if ((plan->has_range_scan || plan->is_explain) &&
      plan->statement.expressions.size() <= kMaximumReplannedExpressionCount) {
    plan->plan_by_cost =
        [source = std::move(source)](
            const CostInputs& inputs) -> Result<std::shared_ptr<const StatementPlan>> {
      ASSIGN_OR_RETURN(std::shared_ptr<const StatementPlan> new_plan, BuildPlan(source, &inputs));
      return new_plan;
    };
  }
  return std::make_shared<const CompiledStatement>(
      CompiledStatement{plan->statement.description, std::move(catalog), plan});
}

}  // namespace tallydb::sql

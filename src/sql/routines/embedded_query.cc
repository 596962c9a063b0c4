#include "sql/routines/embedded_query.h"

#include <algorithm>

#include "sql/planner/plan.h"
#include "sql/routines/value_converter.h"

namespace tallydb::sql {
namespace {

Status SetInternalQuery(Status error, std::string_view text) {
  ErrorFields& fields = error.GetMutableFields();
  if (fields.position != 0 && fields.internal_query.empty()) fields.internal_query = text;
  return error;
}

std::optional<VariableIndex> FindExtendedVariable(Expression* expression) {
  if (expression == nullptr || expression->kind != ExpressionKind::kCall ||
      expression->routine != nullptr ||
      (expression->name != "||" && expression->name != "array_append")) {
    return std::nullopt;
  }
  const Expression& variable = *expression->arguments[0];
  const TypeId type = variable.type.id;
  const bool is_plain = variable.type.modifier == kNoTypeModifier && !IsDomainType(variable.type) &&
                        expression->type == variable.type;
  if (variable.kind != ExpressionKind::kParameter || !is_plain ||
      (type != TypeId::kText && !IsArrayType(type)) ||
      expression->arguments[1]->type.id != GetElementType(type)) {
    return std::nullopt;
  }
  return variable.index;
}

class EmbeddedVariableResolver final : public VariableResolver {
 public:
  EmbeddedVariableResolver(const EmbeddedQuery& query, const VariableTable& variables,
                           absl::FunctionRef<const Type&(VariableIndex)> get_type,
                           EmbeddedPlan& plan)
      : query_(query), variables_(variables), get_type_(get_type), plan_(plan) {}

  TransitionTrigger GetTransitionTrigger() const override {
    return variables_.GetTransitionTrigger();
  }
  NameConflictRule GetConflictRule() const override { return variables_.GetConflictRule(); }

  Result<Expression*> ResolveName(StatementBuilder& builder,
                                  std::span<const std::string_view> names) override {
    const auto match = variables_.FindVariable(query_.visible_names, names);
    if (!match || names.size() > match->name_count + 1) return nullptr;
    const Variable& variable = variables_.GetVariable(match->variable);
    const Type& type = get_type_(match->variable);
    if (std::ranges::count(plan_.used_variables, match->variable) == 0) {
      plan_.used_variables.push_back(match->variable);
      if (variable.has_dynamic_type || IsUserDefinedType(type))
        plan_.dynamic_types.emplace_back(match->variable, type);
    }
    Expression* value =
        builder.Add({.kind = ExpressionKind::kParameter, .type = type, .index = match->variable});
    if (names.size() > match->name_count && names.back() != "*") {
      RETURN_IF_ERROR(ResolveField(variable.name, type, names.back()).GetStatus());
      ASSIGN_OR_RETURN(value, builder.MakeFieldSelection(value, names.back()));
    }
    RETURN_IF_ERROR(CheckTypeIsCurrent(builder.GetCatalog(), value->type));
    return value;
  }

 private:
  const EmbeddedQuery& query_;
  const VariableTable& variables_;
  const absl::FunctionRef<const Type&(VariableIndex)> get_type_;
  EmbeddedPlan& plan_;
};

}  // namespace

std::string EmbeddedQuery::Describe() const {
  std::string_view text = tree->GetText();
  if (is_expression) text.remove_prefix(kExpressionPrefix.size());
  return fmt::format("SQL {} \"{}\"", is_expression ? "expression" : "statement", text);
}

Result<std::shared_ptr<const ParseTree>> ParseEmbeddedText(std::string_view text) {
  auto tree = ParseTree::Parse(text);
  if (!tree.IsOk()) return SetInternalQuery(std::move(tree).GetStatus(), text);
  return tree;
}

std::vector<EmbeddedQuery> ListEmbeddedQueries(const std::shared_ptr<const ParseTree>& tree,
                                               VariableTable& variables) {
  std::vector<EmbeddedQuery> queries;
  for (size_t index = 0; index < tree->GetStatementCount(); ++index) {
    queries.push_back(
        {tree, &tree->GetStatement(index), variables.GetCurrentNames(), variables.AddQuery()});
  }
  return queries;
}

Result<std::shared_ptr<EmbeddedPlan>> CompileEmbeddedQuery(
    const EmbeddedQuery& query, const VariableTable& variables,
    absl::FunctionRef<const Type&(VariableIndex)> get_type, std::shared_ptr<const Catalog> catalog,
    bool should_plan) {
  auto plan = std::make_shared<EmbeddedPlan>();
  plan->catalog = catalog.get();
  EmbeddedVariableResolver resolver(query, variables, get_type, *plan);
  const std::string& text = query.tree->GetText();
  auto statement = CompileStatement(*query.node, query.tree, std::move(catalog), {},
                                    /*literal_context=*/nullptr, {&resolver, should_plan});
  if (!statement.IsOk()) return SetInternalQuery(std::move(statement).GetStatus(), text);
  plan->statement = *std::move(statement);
  plan->simple_expression = plan->statement->plan->simple_expression;
  plan->extended_variable = FindExtendedVariable(plan->simple_expression);
  plan->calls_routines = !plan->statement->plan->statement.routine_calls.empty();
  plan->row_type = MakeRowType(plan->statement->result_columns);
  return plan;
}

Type MakeRowType(std::span<const ResultColumn> columns) {
  std::vector<Field> fields;
  for (const ResultColumn& column : columns) fields.push_back({column.name, column.type});
  return MakeRecordType(std::move(fields));
}

}  // namespace tallydb::sql

#include "sql/routines/embedded_query.h"

#include <algorithm>

#include "sql/planner/plan.h"
#include "sql/routines/value_converter.h"
#include "sql/types/array.h"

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

// The arguments are a row or an array of rows, and the field count and default_field_end of the
// version of their type that ADD COLUMN has made.
Status AppendNullFields(EvaluationContext& context, Arguments arguments, Value& result) {
  const TypeId type = arguments[0].GetType();
  ASSIGN_OR_RETURN(std::vector<Value> elements, TryGetElements(arguments[0]));
  if (IsArrayType(type)) {
    for (Value& row : elements) {
      const Value row_arguments[] = {row, arguments[1], arguments[2]};
      if (!row.IsNull()) RETURN_IF_ERROR(AppendNullFields(context, row_arguments, row));
    }
  } else if (std::ssize(elements) < arguments[2].GetInteger()) {
    return MakeUnsupportedError("extending a row that was read before ADD COLUMN with a default");
  } else {
    elements.resize(arguments[1].GetInteger());
  }
  RETURN_IF_ERROR(CheckElementLimits(elements));
  result = MakeArray(type, elements, *context.arena);
  return {};
}

// Returns `variable` with the fields that DDL has appended to its type since its assignment.
Expression* ExtendRowVariable(StatementBuilder& builder, Expression* variable) {
  const std::optional<Type> current = FindOtherVersion(builder.GetCatalog(), variable->type);
  if (!current || *current == variable->type || !IsCompatibleVersion(variable->type, *current))
    return variable;
  const TypeDescriptor& descriptor = *current->descriptor;
  return builder.Add(
      {.kind = ExpressionKind::kCall,
       .type = *current,
       .function = AppendNullFields,
       .arguments = {variable, builder.MakeConstant(Value::MakeInt4(descriptor.fields.size())),
                     builder.MakeConstant(Value::MakeInt4(descriptor.default_field_end))},
       .name = "append_null_fields"});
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
  bool PropagatesCollations() const override { return variables_.PropagatesCollations(); }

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
    Expression* value = builder.Add({.kind = ExpressionKind::kParameter,
                                     .collation = variables_.GetCollation(match->variable),
                                     .type = type,
                                     .index = match->variable});
    if (extends_rows_ && names.size() == match->name_count)
      value = ExtendRowVariable(builder, value);
    if (names.size() > match->name_count && names.back() != "*") {
      RETURN_IF_ERROR(ResolveField(variable.name, type, names.back()).GetStatus());
      ASSIGN_OR_RETURN(value, builder.MakeFieldSelection(value, names.back()));
    }
    RETURN_IF_ERROR(CheckTypeIsCurrent(builder.GetCatalog(), value->type));
    return value;
  }

  void EnableRowExtension() { extends_rows_ = true; }

 private:
  const EmbeddedQuery& query_;
  const VariableTable& variables_;
  const absl::FunctionRef<const Type&(VariableIndex)> get_type_;
  EmbeddedPlan& plan_;
  bool extends_rows_ = false;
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
  const auto compile = [&] {
    return CompileStatement(*query.node, query.tree, catalog, {},
                            /*literal_context=*/nullptr, {&resolver, should_plan});
  };
  auto statement = compile();
  const auto has_old_type = [&](const auto& entry) {
    return FindOtherVersion(*catalog, entry.second).has_value();
  };
  // The analyzer has no cast between two versions of a row type.
  if (!statement.IsOk() && std::ranges::any_of(plan->dynamic_types, has_old_type)) {
    resolver.EnableRowExtension();
    statement = compile();
  }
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
  for (const ResultColumn& column : columns)
    fields.push_back({column.name, column.type, column.has_c_collation});
  return MakeRecordType(std::move(fields));
}

}  // namespace tallydb::sql

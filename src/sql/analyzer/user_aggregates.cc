#include "sql/analyzer/user_aggregates.h"

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/routine_resolution.h"
#include "sql/catalog/bound_text.h"
#include "sql/names/routine_names.h"

namespace tallydb::sql {

namespace {

// Returns a call of `function` whose arguments are `slots`.
Result<Expression*> AnalyzeSupportCall(StatementBuilder& builder, std::string_view function,
                                       SlotRange slots) {
  std::vector<ResultColumn> columns;
  std::string arguments;
  for (SlotIndex slot = slots.begin; slot < slots.end; ++slot) {
    columns.push_back({fmt::format("slot{}", slot), builder.GetStatement().slots[slot].type});
    arguments += (arguments.empty() ? "" : ", ") + columns.back().name;
  }
  ASSIGN_OR_RETURN(const auto tree,
                   ParseTree::ParseExpression(fmt::format("{}({})", function, arguments)));
  Scope scope{.builder = builder, .relations = {MakeRelation("", columns, slots)}};
  return AnalyzeExpression(scope, tree->GetExpression(),
                           {.name = "an aggregate definition", .allows_subqueries = false});
}

Result<AggregateSteps> AnalyzeAggregateDefinition(StatementBuilder& builder,
                                                  const RoutineCall& call) {
  const AggregateDefinition& definition = call.routine->aggregate;
  PolymorphicTypes types;
  for (size_t index = 0; index < call.parameter_types.size(); ++index)
    types.AddArgument(call.routine->parameters[index].type, call.parameter_types[index]);
  ASSIGN_OR_RETURN(const Type state_type, types.ResolveType(definition.state_type));
  const SlotIndex state_slot = builder.AddSlot("", "state", state_type);
  for (const Type& type : call.parameter_types) builder.AddSlot("", "argument", type);
  AggregateSteps steps{.call = &call,
                       .slots = {state_slot, builder.GetSlotCount()},
                       .result = builder.MakeSlot(state_slot)};
  ASSIGN_OR_RETURN(steps.next_state,
                   AnalyzeSupportCall(builder, definition.transition_function, steps.slots));
  if (GetTypeOid(steps.next_state->type) != GetTypeOid(state_type))
    return MakeError(StatusCode::kDatatypeMismatch,
                     "return type of transition function {} is not {}", steps.next_state->name,
                     FormatType(state_type));
  if (!definition.final_function.empty()) {
    ASSIGN_OR_RETURN(steps.result, AnalyzeSupportCall(builder, definition.final_function,
                                                      {state_slot, state_slot + 1}));
  }
  if (definition.initial_value) {
    ASSIGN_OR_RETURN(
        steps.initial_state,
        builder.GetCoercer().Coerce(
            builder.MakeConstant(Value::MakeText(builder.CopyText(*definition.initial_value))),
            state_type, CastContext::kExplicit));
  } else if (steps.next_state->is_strict &&
             GetTypeOid(call.parameter_types[0]) != GetTypeOid(state_type)) {
    return Status(StatusCode::kInvalidFunctionDefinition,
                  "a strict transition function needs an initial value unless the state has the "
                  "type of the input");
  }
  return steps;
}

}  // namespace

Status BindAggregateFunctions(const SchemaContext& context, ObjectId role_id, Routine& routine) {
  AnalyzedStatement statement;
  StatementBuilder builder(statement, &context.catalog, /*text=*/{});
  builder.GetCoercer().SetLiteralContext(context.evaluation);
  const RoutineCall example_call = MakeExampleCall(routine);
  ASSIGN_OR_RETURN(const AggregateSteps steps, AnalyzeAggregateDefinition(builder, example_call));
  const auto bind_function = [&](const Expression& call, std::string& name) -> Status {
    if (call.kind != ExpressionKind::kCall)
      return MakeUnsupportedError(fmt::format("function {} in an aggregate", name));
    if (std::ranges::any_of(call.arguments, [](Expression* argument) {
          return argument->kind == ExpressionKind::kArray ||
                 (argument->kind == ExpressionKind::kCast &&
                  argument->arguments[0]->type.id != TypeId::kVarchar);
        }))
      return MakeError(StatusCode::kDatatypeMismatch, "function {} requires run-time type coercion",
                       name);
    if (call.routine == nullptr) {
      name = call.name;
      return {};
    }
    const Routine& function = *call.routine->routine;
    for (size_t index = 0; index < std::min(call.arguments.size(), routine.parameters.size() + 1);
         ++index) {
      const SignatureType& type =
          index == 0 ? routine.aggregate.state_type : routine.parameters[index - 1].type;
      if (type.IsPolymorphic() && !function.parameters[index].type.IsPolymorphic())
        return MakeError(StatusCode::kUndefinedFunction, "function {} does not accept type {}",
                         name, type.Format());
    }
    name = FormatBoundReference(function.id);
    return CheckExecutePrivilege(context.catalog, role_id, function);
  };
  AggregateDefinition& definition = routine.aggregate;
  RETURN_IF_ERROR(bind_function(*steps.next_state, definition.transition_function));
  if (definition.initial_value && !definition.state_type.IsPolymorphic()) {
    Expression* literal =
        builder.MakeConstant(Value::MakeBytes(TypeId::kUnknown, *definition.initial_value));
    RETURN_IF_ERROR(builder.GetCoercer()
                        .Coerce(literal, definition.state_type.type, CastContext::kExplicit)
                        .GetStatus());
  }
  routine.result_type = definition.state_type;
  if (definition.final_function.empty()) return {};
  routine.result_type = {steps.result->type};
  if (definition.state_type.IsPolymorphic()) {
    if (steps.result->routine == nullptr)
      return MakeUnsupportedError("a built-in final function for a polymorphic state");
    routine.result_type = steps.result->routine->routine->result_type;
  }
  return bind_function(*steps.result, definition.final_function);
}

Result<AggregateSteps> AnalyzeAggregateSteps(StatementBuilder& builder, const RoutineCall& call) {
  const StoredDefinitionScope definition(builder, ConversionRules::kVersion2);
  return AnalyzeAggregateDefinition(builder, call);
}

}  // namespace tallydb::sql

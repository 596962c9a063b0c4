#include "sql/analyzer/special_calls.h"

#include <absl/strings/str_replace.h>

#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/routine_calls.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/functions/json_records.h"
#include "sql/names/builtin_functions.h"
#include "sql/types/array.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

// The last two arguments are the array and the OID of the variadic function.
Status CallWithArrayElements(EvaluationContext& context, Arguments arguments, Value& result) {
  const BuiltinFunction& builtin = *FindBuiltinFunction(arguments.back().GetInteger());
  const ResolvedFunction& function = builtin.definition->function;
  const Value& array = arguments.end()[-2];
  std::vector<Value> values(arguments.begin(), arguments.end() - 2);
  std::ranges::copy(GetElements(array), std::back_inserter(values));
  result = Value();
  if ((array.IsNull() && builtin.name != "format") ||
      (function.is_strict && std::ranges::any_of(values, &Value::IsNull)))
    return {};
  return function.scalar(context, values, result);
}

}  // namespace

Result<ResolvedFunction> ResolveVariadicCall(StatementBuilder& builder, std::string_view name,
                                             ExpressionList& arguments) {
  const std::span<const BuiltinFunction> overloads = FindBuiltinFunctions(name);
  const auto builtin = std::ranges::find_if(overloads, [&](const BuiltinFunction& overload) {
    return overload.definition->is_variadic &&
           overload.parameter_type_oids.size() == arguments.size();
  });
  std::vector<TypeId> types = GetTypeIds(arguments);
  if (builtin == overloads.end() || types.back() != MakeArrayType(types.back()) ||
      GetElementType(types.back()) == TypeId::kRecord)
    return MakeUnsupportedError(fmt::format("VARIADIC with these arguments of {}", name));
  types.back() = GetElementType(types.back());
  ASSIGN_OR_RETURN(ResolvedFunction function, ResolveFunction(name, types));
  function.argument_types.back() = MakeArrayType(function.argument_types.back());
  function.scalar = CallWithArrayElements;
  RETURN_IF_ERROR(builder.GetCoercer().CoerceArguments(function, arguments));
  arguments.push_back(builder.MakeConstant(Value::MakeInt8(builtin->oid)));
  return function;
}

Type* FindVoidParameterType(Scope& scope, const ParseNode& argument) {
  if (argument.node_case != PG_QUERY__NODE__NODE_PARAM_REF || scope.variables != nullptr)
    return nullptr;
  std::vector<Type>& types = scope.builder.GetStatement().description.parameter_types;
  const size_t index = argument.param_ref->number - 1;
  return index < types.size() && types[index].id == TypeId::kVoid ? &types[index] : nullptr;
}

Status AddOrderedSetArgument(Scope& scope, const PgQuery__FuncCall& node, std::string_view name,
                             ExpressionList& arguments) {
  if (name != "percentile_cont" && name != "percentile_disc" && name != "mode")
    return node.agg_within_group ? MakeUnsupportedError(fmt::format("WITHIN GROUP for {}", name))
                                 : Status();
  if (!node.agg_within_group)
    return MakeError(StatusCode::kWrongObjectType,
                     "WITHIN GROUP is required for ordered-set aggregate {}", name);
  const auto is_fixed = [](const Expression* value) {
    return ReadsOnlySlotsIn(*value, {}) && CanRepeat(value);
  };
  if (node.n_agg_order != 1 || node.over != nullptr || !std::ranges::all_of(arguments, is_fixed))
    return MakeUnsupportedError("WITHIN GROUP with several keys, OVER or a fraction that varies");
  ASSIGN_OR_RETURN(arguments.emplace_back(),
                   AnalyzeExpression(scope, *node.agg_order[0]->sort_by->node));
  // The sort evaluates the key separately.
  return CanRepeat(arguments.back()) ? Status()
                                     : MakeUnsupportedError("a volatile key in WITHIN GROUP");
}

bool IsJsonRecordFunction(std::string_view name) {
  return (name.starts_with("json_") || name.starts_with("jsonb_")) &&
         ContainsWord(" populate_record populate_recordset to_record to_recordset ",
                      name.substr(name.find('_') + 1));
}

Result<ResolvedFunction> ResolveJsonRecordCall(StatementBuilder& builder, std::string_view name,
                                               ParseNodeList column_definitions,
                                               ExpressionList& arguments) {
  const std::string populating_name =
      absl::StrReplaceAll(std::string(name), {{"_to_", "_populate_"}});
  if (populating_name != name)
    arguments.insert(arguments.begin(), builder.MakeConstant(Value(), {TypeId::kRecord}));
  ASSIGN_OR_RETURN(ResolvedFunction function,
                   ResolveFunction(populating_name, GetTypeIds(arguments)));
  Expression*& base = arguments[0];
  if (base->type.id != TypeId::kRecord)
    return MakeError(StatusCode::kDatatypeMismatch, "first argument of {} must be a row type",
                     name);
  if (!column_definitions.empty()) {
    if (base->type.descriptor || !base->IsConstant())
      return MakeUnsupportedError(
          "a column definition list with a first argument other than NULL::record");
    ASSIGN_OR_RETURN(const Type type,
                     ResolveColumnDefinitions(builder.GetCatalog(), column_definitions));
    if (builder.IsCheckingDefinition() &&
        std::ranges::any_of(type.descriptor->fields, IsUserDefinedType, &Field::type))
      return MakeUnsupportedError("a user-defined type in the column definition list of a view");
    base = builder.MakeConstant(Value(), type);
  }
  const std::vector<Field>* fields = FindFields(base->type);
  if (fields == nullptr) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "could not determine row type for result of {}", name)
        .WithHint("Call the function in FROM with a column definition list.");
  }
  if (function.kind == FunctionKind::kSetReturning &&
      HasDomainConstraints(builder.GetCatalog(), base->type))
    return MakeUnsupportedError(fmt::format("{} with a domain that has constraints", name));
  const Value layout = MakeRecordLayout(*fields, builder.GetStatement().constants);
  RETURN_IF_ERROR(builder.GetCoercer().CoerceArguments(function, arguments));
  arguments.push_back(builder.MakeConstant(layout));
  return function;
}

}  // namespace tallydb::sql

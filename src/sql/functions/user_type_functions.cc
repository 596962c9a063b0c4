// Functions of enums and records.

#include "sql/catalog/catalog.h"
#include "sql/functions/json_builder.h"
#include "sql/functions/registry.h"
#include "sql/types/array.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

// The last argument is the OID of an enum.
Result<Type> FindEnumType(EvaluationContext& context, Arguments arguments) {
  const auto type = context.session->GetCatalog().FindType(arguments.back().GetInteger());
  if (type && type->descriptor) return GetBaseType(*type);
  return Status(StatusCode::kFeatureNotSupported, "could not determine actual enum type");
}

template <bool kIsFirst>
Status SelectEnumBound(EvaluationContext& context, Arguments arguments, Value& result) {
  ASSIGN_OR_RETURN(const Type type, FindEnumType(context, arguments));
  const std::vector<EnumLabel>& labels = type.descriptor->labels;
  if (labels.empty()) return {StatusCode::kObjectNotInPrerequisiteState, "enum contains no values"};
  return ParseEnum(type, (kIsFirst ? labels.front() : labels.back()).name, *context.arena, result);
}

Status SelectEnumRange(EvaluationContext& context, Arguments arguments, Value& result) {
  ASSIGN_OR_RETURN(const Type type, FindEnumType(context, arguments));
  const auto has_bound = [&](size_t index) {
    return arguments.size() == 3 && !arguments[index].IsNull();
  };
  std::vector<Value> values;
  for (const EnumLabel& label : type.descriptor->labels) {
    if (!values.empty() || !has_bound(0) || GetEnumLabel(arguments[0]) == label.name)
      RETURN_IF_ERROR(ParseEnum(type, label.name, *context.arena, values.emplace_back()));
    if (has_bound(1) && GetEnumLabel(arguments[1]) == label.name) break;
  }
  result = MakeArray(MakeArrayType(kEnum), values, *context.arena);
  return MakeOkStatus();
}

}  // namespace

void RegisterUserTypeFunctions(FunctionRegistry& registry) {
  const auto add_enum_function = [&](std::string_view name, const FunctionRegistry::Types& types,
                                     TypeId result_type, ScalarFunction function) {
    registry.AddScalar(name, types, result_type, function)
        .MarkStable()
        .AcceptNulls()
        .function.takes_type_oid = true;
  };
  add_enum_function("enum_first", {kEnum}, kEnum, SelectEnumBound<true>);
  add_enum_function("enum_last", {kEnum}, kEnum, SelectEnumBound<false>);
  add_enum_function("enum_range", {kEnum}, MakeArrayType(kEnum), SelectEnumRange);
  add_enum_function("enum_range", {kEnum, kEnum}, MakeArrayType(kEnum), SelectEnumRange);
  const ScalarFunction to_json = registry.FindOverloads("to_json").front().function.scalar;
  registry.AddScalar("row_to_json", {kRecord}, kJson, to_json).MarkStable();
  const auto convert_compactly = [](EvaluationContext& context, const Value& value,
                                    bool is_pretty) -> Result<std::string> {
    if (is_pretty)
      return Status(StatusCode::kFeatureNotSupported,
                    "JSON with line feeds is not supported; use jsonb_pretty");
    std::string text;
    RETURN_IF_ERROR(AppendJsonValue(context, value, text));
    return text;
  };
  registry.Add<kJson>("row_to_json", {kRecord, kBool}, convert_compactly).MarkStable();
  registry.Add<kJson>("array_to_json", {kAnyArray, kBool}, convert_compactly).MarkStable();
  registry.AddScalar("array_to_json", {kAnyArray}, kJson, to_json).MarkStable();
}

}  // namespace tallydb::sql

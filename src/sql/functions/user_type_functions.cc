// Functions of enums and records.

#include "sql/catalog/catalog.h"
#include "sql/functions/json_builder.h"
#include "sql/functions/registry.h"
#include "sql/types/array.h"
#include "sql/types/comparison.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

// The last argument is the OID of an enum.
Result<std::vector<Value>> ListEnumValues(EvaluationContext& context, Arguments arguments) {
  const auto type = context.session->GetCatalog().FindType(arguments.back().GetInteger());
  if (!type || !type->descriptor)
    return Status(StatusCode::kFeatureNotSupported, "could not determine actual enum type");
  std::vector<Value> values;
  for (const EnumLabel& label : GetBaseType(*type).descriptor->labels) {
    RETURN_IF_ERROR(ParseEnum(*type, label.name, *context.arena, values.emplace_back()));
  }
  return values;
}

template <bool kIsFirst>
Status SelectEnumBound(EvaluationContext& context, Arguments arguments, Value& result) {
  ASSIGN_OR_RETURN(const std::vector<Value> values, ListEnumValues(context, arguments));
  if (values.empty()) return {StatusCode::kObjectNotInPrerequisiteState, "enum contains no values"};
  result = kIsFirst ? values.front() : values.back();
  return MakeOkStatus();
}

Status SelectEnumRange(EvaluationContext& context, Arguments arguments, Value& result) {
  ASSIGN_OR_RETURN(std::vector<Value> values, ListEnumValues(context, arguments));
  std::erase_if(values, [&](const Value& value) {
    return arguments.size() == 3 &&
           ((!arguments[0].IsNull() && CompareValues(value, arguments[0]) < 0) ||
            CompareValues(value, arguments[1]) > 0);
  });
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
  registry.AddScalar("array_to_json", {kAnyArray}, kJson, to_json).MarkStable();
}

}  // namespace tallydb::sql

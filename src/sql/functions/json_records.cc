#include "sql/functions/json_records.h"

#include <absl/container/flat_hash_map.h>

#include "sql/catalog/catalog.h"
#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/types/array.h"
#include "sql/types/json.h"
#include "sql/types/large_values.h"
#include "sql/types/session_services.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

Result<std::vector<Field>> ReadRecordLayout(EvaluationContext& context, const Value& layout) {
  const std::vector<Value> values = GetElements(layout);
  std::vector<Field> fields;
  for (size_t i = 0; i < values.size(); i += 3) {
    std::optional<Type> type = context.session->GetCatalog().FindType(values[i + 1].GetInteger());
    if (!type)
      return MakeError(StatusCode::kUndefinedObject, "type of field \"{}\" does not exist",
                       values[i].GetBytes());
    type->modifier = static_cast<int32_t>(values[i + 2].GetInteger());
    fields.push_back({std::string(values[i].GetBytes()), *type});
  }
  return fields;
}

Result<JsonMemberRange> SplitRecordSource(std::string_view json, JsonKind expected_kind) {
  if (GetJsonKind(json) == expected_kind) return JsonMemberRange(json);
  return MakeError(StatusCode::kInvalidParameterValue,
                   "cannot populate a record from a JSON {}: expected an {}",
                   GetJsonKindName(GetJsonKind(json)), GetJsonKindName(expected_kind));
}

Result<Value> PopulateRecord(EvaluationContext& context, const std::vector<Field>& fields,
                             const Value& base, std::string_view json);

// `base` supplies the fields of a nested record that `json` lacks.
Result<Value> PopulateField(EvaluationContext& context, const Type& type, const Value& base,
                            std::string_view json) {
  const JsonKind kind = GetJsonKind(json);
  if (kind == JsonKind::kNull) return Value();
  if (kind == JsonKind::kString && !IsJsonType(type.id)) {
    json = UnescapeJsonString(json, *context.arena);
    RETURN_IF_ERROR(CheckJsonStringIsText(json));
  } else if (const std::vector<Field>* fields = FindFields(type)) {
    return PopulateRecord(context, *fields, base, json);
  } else if (IsArrayType(type.id)) {
    if (kind != JsonKind::kArray)
      return Status(StatusCode::kInvalidTextRepresentation, "expected JSON array");
    const size_t element_count = CountJsonMembers(json);
    LargeValueCharge charge;
    RETURN_IF_ERROR(charge.GrowTo(element_count * sizeof(Value)));
    std::vector<Value> elements;
    elements.reserve(element_count);
    for (const JsonMember& member : JsonMemberRange(json)) {
      if (GetJsonKind(member.value) == JsonKind::kArray)
        return Status(StatusCode::kFeatureNotSupported,
                      "a multidimensional array is not supported");
      ASSIGN_OR_RETURN(elements.emplace_back(),
                       PopulateField(context, GetElementType(type), {}, member.value));
    }
    RETURN_IF_ERROR(CheckElementLimits(elements));
    return MakeArray(type.id, elements, *context.arena);
  }
  RETURN_IF_ERROR(CheckElementInterrupts(context));
  Value value;
  RETURN_IF_ERROR(ParseText(context, type, json, value));
  return value;
}

Result<Value> PopulateRecord(EvaluationContext& context, const std::vector<Field>& fields,
                             const Value& base, std::string_view json) {
  ASSIGN_OR_RETURN(const auto members, SplitRecordSource(json, JsonKind::kObject));
  absl::flat_hash_map<std::string_view, std::string_view> members_by_name;
  members_by_name.reserve(fields.size());
  for (const Field& field : fields) members_by_name.try_emplace(field.name);
  for (const JsonMember& member : members) {
    const auto entry = members_by_name.find(UnescapeJsonString(member.key, *context.arena));
    if (entry != members_by_name.end()) entry->second = member.value;
  }
  std::vector<Value> values = GetElements(base);
  values.resize(fields.size());
  for (size_t i = 0; i < fields.size(); ++i) {
    const std::string_view member = members_by_name[fields[i].name];
    if (member.empty()) continue;
    ASSIGN_OR_RETURN(values[i], PopulateField(context, fields[i].type, values[i], member));
  }
  RETURN_IF_ERROR(CheckElementLimits(values));
  return MakeArray(TypeId::kRecord, values, *context.arena);
}

Status CallPopulateRecord(EvaluationContext& context, Arguments arguments, Value& result) {
  result = arguments[0];
  if (arguments[1].IsNull()) return MakeOkStatus();
  ASSIGN_OR_RETURN(const auto fields, ReadRecordLayout(context, arguments[2]));
  ASSIGN_OR_RETURN(result, PopulateRecord(context, fields, arguments[0],
                                          TrimWhitespace(arguments[1].GetBytes())));
  return MakeOkStatus();
}

GeneratorResult CreatePopulatedRecords(EvaluationContext& context, Arguments arguments) {
  ASSIGN_OR_RETURN(const auto fields, ReadRecordLayout(context, arguments[2]));
  ASSIGN_OR_RETURN(
      const auto members,
      SplitRecordSource(arguments[1].IsNull() ? "[]" : TrimWhitespace(arguments[1].GetBytes()),
                        JsonKind::kArray));
  Arena row_arena;
  EvaluationContext row_context = context;
  row_context.arena = &row_arena;
  std::string rows;
  for (const JsonMember& member : members) {
    row_arena.Reset();
    ASSIGN_OR_RETURN(const Value record,
                     PopulateRecord(row_context, fields, arguments[0], member.value));
    AppendRowValue(rows, record);
    RETURN_IF_ERROR(CheckValueSize(rows.size()));
    RETURN_IF_ERROR(context.session->CheckInterrupts());
  }
  return std::make_unique<RowList>(std::move(rows));
}

}  // namespace

Value MakeRecordLayout(const std::vector<Field>& fields, Arena& arena) {
  std::vector<Value> values;
  for (const Field& field : fields) {
    values.insert(values.end(),
                  {Value::MakeText(field.name), Value::MakeInt8(GetTypeOid(field.type)),
                   Value::MakeInt4(field.type.modifier)});
  }
  return MakeArray(TypeId::kRecord, values, arena);
}

void RegisterJsonRecordFunctions(FunctionRegistry& registry) {
  for (const TypeId type : {TypeId::kJson, TypeId::kJsonb}) {
    const std::string name = FormatType(type) + "_populate_record";
    registry.AddScalar(name, {kAnyElement, type}, kAnyElement, CallPopulateRecord)
        .MarkStable()
        .AcceptNulls();
    registry.AddSetReturning(name + "set", {kAnyElement, type}, kAnyElement, CreatePopulatedRecords)
        .MarkStable()
        .AcceptNulls();
  }
}

}  // namespace tallydb::sql

#include "sql/functions/json_builder.h"

#include <absl/strings/ascii.h>

#include "sql/types/array.h"
#include "sql/types/datetime.h"
#include "sql/types/errors.h"
#include "sql/types/json.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"
#include "sql/types/user_type.h"

namespace tallydb::sql {
namespace {

std::string FormatScalar(const EvaluationContext& context, const Value& value) {
  if (value.GetType() == TypeId::kBool) return value.GetBool() ? "true" : "false";
  if (GetTypeCategory(value.GetType()) != 'D' || value.GetType() == TypeId::kTime)
    return FormatValue(value, context);
  std::string text;
  AppendDateTimeText(value, context.time_zone, DateTimeStyle::kJson, text);
  return text;
}

// `names` is empty, or has the name and the nested `names` of each field.
Status AppendJsonContainer(const EvaluationContext& context, const Value& container,
                           const Value& names, std::string& output) {
  const bool is_record = container.GetType() == TypeId::kRecord;
  if (!is_record && !IsArrayType(container.GetType()))
    return AppendJsonValue(context, container, output);
  output += is_record ? '{' : '[';
  ElementReader name_reader(names);
  int element_count = 0;
  Value element;
  for (ElementReader reader(container); reader.ReadNext(element);) {
    RETURN_IF_ERROR(CheckElementInterrupts(context));
    if (element_count++ > 0) output += ',';
    Value element_names = names;
    if (Value name; is_record) {
      const bool has_name = name_reader.ReadNext(name) && name_reader.ReadNext(element_names);
      AppendJsonString(has_name ? std::string(name.GetBytes()) : fmt::format("f{}", element_count),
                       output);
      output += ':';
    }
    RETURN_IF_ERROR(AppendJsonContainer(context, element, element_names, output));
  }
  output += is_record ? '}' : ']';
  return MakeOkStatus();
}

}  // namespace

Status AttachJsonFieldNames(EvaluationContext& context, std::span<const Value> value_and_names,
                            Value& result) {
  result = MakeArray(TypeId::kRecord, value_and_names, *context.arena);
  return MakeOkStatus();
}

Value MakeJsonFieldNames(const Type& type, Arena& arena) {
  const Type element = GetElementType(type);
  const std::vector<Field>* fields = FindFields(element);
  if (fields == nullptr) return Value::MakeBytes(TypeId::kRecord, {});
  std::vector<Value> names;
  for (const Field& field : *fields) {
    names.insert(names.end(), {Value::MakeText(field.name), MakeJsonFieldNames(field.type, arena)});
  }
  return MakeArray(TypeId::kRecord, names, arena);
}

Status AppendJsonValue(const EvaluationContext& context, const Value& value, std::string& output) {
  const TypeId type = value.GetType();
  if (type == TypeId::kRecord)
    return AppendJsonContainer(context, GetElementAt(value, 1), GetElementAt(value, 2), output);
  if (IsArrayType(type)) return AppendJsonContainer(context, value, Value(), output);
  const std::string text = FormatScalar(context, value);
  // NaN and Infinity become strings.
  const bool is_number =
      type >= TypeId::kInt2 && type <= TypeId::kNumeric && absl::ascii_isdigit(text.back());
  if (value.IsNull() || type == TypeId::kBool || is_number || IsJsonType(type)) {
    output += text;
  } else {
    AppendJsonString(text, output);
  }
  return CheckValueSize(output.size());
}

Status AppendJsonPair(const EvaluationContext& context, const Value& key, const Value& value,
                      std::string& output) {
  const TypeId type = key.GetType();
  if (key.IsNull() || IsArrayType(type) || IsJsonType(type) || type == TypeId::kRecord) {
    return {StatusCode::kInvalidParameterValue, "a JSON object key must be a scalar and not null"};
  }
  AppendJsonString(FormatScalar(context, key), output);
  output += " : ";
  return AppendJsonValue(context, value, output);
}

Status StoreJson(EvaluationContext& context, TypeId type, std::string_view text, Value& result) {
  RETURN_IF_ERROR(CheckJsonDepth(text));
  std::string canonical_text;
  if (type == TypeId::kJsonb) {
    RETURN_IF_ERROR(AppendCanonicalJson(context, TrimWhitespace(text), canonical_text));
    text = canonical_text;
  }
  RETURN_IF_ERROR(CheckValueSize(text.size()));
  result = Value::MakeBytes(type, context.arena->CopyBytes(text));
  return MakeOkStatus();
}

}  // namespace tallydb::sql

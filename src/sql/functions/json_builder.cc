#include "sql/functions/json_builder.h"

#include <absl/strings/ascii.h>

#include "sql/types/array.h"
#include "sql/types/datetime.h"
#include "sql/types/errors.h"
#include "sql/types/json.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

std::string FormatScalar(const EvaluationContext& context, const Value& value) {
  if (value.GetType() == TypeId::kBool) return value.GetBool() ? "true" : "false";
  if (GetTypeCategory(value.GetType()) != 'D') return FormatValue(value, context);
  std::string text;
  AppendDateTimeText(value, context.time_zone, DateTimeStyle::kJson, text);
  return text;
}

}  // namespace

Status AppendJsonValue(const EvaluationContext& context, const Value& value, std::string& output) {
  const TypeId type = value.GetType();
  if (type == TypeId::kRecord) {
    return {StatusCode::kFeatureNotSupported, "conversion of a record to JSON is not supported"};
  }
  if (IsArrayType(type)) {
    output += '[';
    const size_t offset = output.size();
    for (const Value& element : GetElements(value)) {
      if (output.size() > offset) output += ',';
      RETURN_IF_ERROR(AppendJsonValue(context, element, output));
    }
    output += ']';
    return MakeOkStatus();
  }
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
    RETURN_IF_ERROR(AppendCanonicalJson(TrimWhitespace(text), canonical_text));
    text = canonical_text;
  }
  RETURN_IF_ERROR(CheckValueSize(text.size()));
  result = Value::MakeBytes(type, context.arena->CopyBytes(text));
  return MakeOkStatus();
}

}  // namespace tallydb::sql

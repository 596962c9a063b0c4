#include "sql/types/comparison.h"

#include <cmath>

#include "sql/types/array.h"
#include "sql/types/integer.h"
#include "sql/types/interval.h"
#include "sql/types/json.h"
#include "sql/types/key_codec.h"
#include "sql/types/numeric.h"
#include "sql/types/ordering.h"

namespace tallydb::sql {
namespace {

std::string EncodeKey(const Value& value) {
  std::string key;
  AppendKeyValue(key, value);
  return key;
}

// NaN equals NaN and is greater than any other number.
int CompareFloats(double left, double right) {
  if (std::isnan(left) || std::isnan(right)) {
    return CompareOrdered(std::isnan(left), std::isnan(right));
  }
  return CompareOrdered(left, right);
}

// Gives the order of AppendKeyValue, but stops at the first difference.
int CompareJson(std::string_view left, std::string_view right, Arena& arena) {
  if (left == right) return 0;
  const JsonKind kind = GetJsonKind(left);
  if (kind != GetJsonKind(right)) return CompareOrdered(kind, GetJsonKind(right));
  if (kind == JsonKind::kString) {
    return UnescapeJsonString(left, arena).compare(UnescapeJsonString(right, arena));
  }
  if (Value left_number, right_number; kind == JsonKind::kNumber &&
                                       ParseNumeric(left, arena, left_number).IsOk() &&
                                       ParseNumeric(right, arena, right_number).IsOk()) {
    return CompareNumerics(left_number, right_number);
  }
  if (kind != JsonKind::kArray && kind != JsonKind::kObject) return left.compare(right);
  int order = CompareOrdered(CountJsonMembers(left), CountJsonMembers(right));
  JsonMemberReader left_reader(left);
  JsonMemberReader right_reader(right);
  JsonMember left_member;
  JsonMember right_member;
  while (order == 0 && left_reader.ReadNext(left_member) && right_reader.ReadNext(right_member)) {
    order = CompareJson(left_member.key, right_member.key, arena);
    if (order == 0) order = CompareJson(left_member.value, right_member.value, arena);
  }
  return order;
}

int CompareJsonb(std::string_view left, std::string_view right) {
  // PostgreSQL sorts an empty top-level array before every other value.
  if (left == "[]" || right == "[]") return CompareOrdered(left != "[]", right != "[]");
  Arena arena;
  return CompareJson(left, right, arena);
}

int CompareElements(const Value& left, const Value& right) {
  ElementReader left_reader(left);
  ElementReader right_reader(right);
  for (Value left_element, right_element;;) {
    const bool has_left = left_reader.ReadNext(left_element);
    const bool has_right = right_reader.ReadNext(right_element);
    if (!has_left || !has_right) return CompareOrdered(has_left, has_right);
    // The analyzer cannot check the field types of anonymous records.
    const bool is_comparable = left_element.IsNull() || right_element.IsNull() ||
                               HaveSameOrdering(left_element.GetType(), right_element.GetType());
    const int order = is_comparable ? CompareValues(left_element, right_element)
                                    : EncodeKey(left_element).compare(EncodeKey(right_element));
    if (order != 0) return order;
  }
}

}  // namespace

int CompareValues(const Value& left, const Value& right) {
  if (left.IsNull() || right.IsNull()) return CompareOrdered(left.IsNull(), right.IsNull());
  const TypeId type = left.GetType();
  if (type == TypeId::kNumeric) return CompareNumerics(left, right);
  if (IsFloatType(type)) return CompareFloats(left.GetFloat(), right.GetFloat());
  if (!left.HasBytes()) return CompareOrdered(left.GetInteger(), right.GetInteger());
  if (type == TypeId::kInterval) {
    return CompareOrdered(GetInterval(left).GetSpan(), GetInterval(right).GetSpan());
  }
  if (type == TypeId::kJsonb) return CompareJsonb(left.GetBytes(), right.GetBytes());
  if (type == TypeId::kRecord || IsArrayType(type)) return CompareElements(left, right);
  return GetSignificantBytes(left).compare(GetSignificantBytes(right));
}

Status CheckRecordsComparable(const Value& left, const Value& right) {
  if (left.IsNull() || right.IsNull()) return {};
  const TypeId type = left.GetType();
  if (!HaveSameOrdering(type, right.GetType())) {
    return MakeError(StatusCode::kDatatypeMismatch,
                     "cannot compare record fields of types {} and {}", FormatType(type),
                     FormatType(right.GetType()));
  }
  if (!IsComparableType(type)) {
    return MakeError(StatusCode::kUndefinedFunction,
                     "could not identify a comparison operator for type {}", FormatType(type));
  }
  if (GetElementType(type) != TypeId::kRecord) return {};
  ASSIGN_OR_RETURN(const std::vector<Value> left_fields, TryGetElements(left));
  ASSIGN_OR_RETURN(const std::vector<Value> right_fields, TryGetElements(right));
  for (size_t index = 0; index < std::min(left_fields.size(), right_fields.size()); ++index) {
    RETURN_IF_ERROR(CheckRecordsComparable(left_fields[index], right_fields[index]));
    if (CompareValues(left_fields[index], right_fields[index]) != 0) return {};
  }
  if (IsArrayType(type) || left_fields.size() == right_fields.size()) return {};
  return MakeError(StatusCode::kDatatypeMismatch, "cannot compare records of {} and {} fields",
                   left_fields.size(), right_fields.size());
}

bool HaveSameOrdering(TypeId left, TypeId right) {
  return GetOrderingType(left) == GetOrderingType(right);
}

}  // namespace tallydb::sql

#include "sql/analyzer/record_comparison.h"

#include <algorithm>

#include "sql/types/comparison.h"
#include "sql/types/user_type.h"

namespace tallydb::sql {

bool HaveSameKeyEncoding(const Type& left, const Type& right) {
  const Type left_element = GetElementType(left);
  const Type right_element = GetElementType(right);
  if (left_element.id != TypeId::kRecord)
    return HaveSameOrdering(left_element.id, right_element.id);
  const std::vector<Field>* left_fields = FindFields(left_element);
  const std::vector<Field>* right_fields = FindFields(right_element);
  return left_fields != nullptr && right_fields != nullptr &&
         std::ranges::equal(*left_fields, *right_fields,
                            [](const Field& first, const Field& second) {
                              return IsArrayType(first.type.id) == IsArrayType(second.type.id) &&
                                     HaveSameKeyEncoding(first.type, second.type);
                            });
}

bool HasMixedRecords(std::span<Expression* const> values) {
  const Type* first_type = nullptr;
  for (const Expression* value : values) {
    const Type& type = value->type;
    if (GetElementType(type.id) != TypeId::kRecord) continue;
    if (type.modifier == kMixedRecordModifier) return true;
    if (FindFields(GetElementType(type)) == nullptr) continue;
    if (first_type == nullptr) {
      first_type = &type;
    } else if (type != *first_type && !HaveSameKeyEncoding(*first_type, type)) {
      return true;
    }
  }
  return false;
}

Status CheckSameFieldTypes(const Type& left, const Type& right) {
  const std::vector<Field>* left_fields = FindFields(GetElementType(left));
  const std::vector<Field>* right_fields = FindFields(GetElementType(right));
  if (left_fields == nullptr || right_fields == nullptr) return {};
  for (size_t i = 0; i < std::min(left_fields->size(), right_fields->size()); ++i) {
    const Type& first = (*left_fields)[i].type;
    const Type& second = (*right_fields)[i].type;
    if (first.id != second.id) {
      return MakeError(StatusCode::kDatatypeMismatch,
                       "cannot compare dissimilar column types {} and {} at record column {}",
                       FormatTypeName(first), FormatTypeName(second), i + 1);
    }
    RETURN_IF_ERROR(CheckSameFieldTypes(first, second));
  }
  return {};
}

Status CheckKeysComparable(std::span<Expression* const> values) {
  for (const Expression* value : values) {
    if (IsComparableType(GetElementType(value->type.id))) continue;
    return MakeError(StatusCode::kUndefinedFunction,
                     "could not identify a comparison operator for type {}",
                     FormatType(value->type.id));
  }
  if (!HasMixedRecords(values)) return {};
  return Status(StatusCode::kDatatypeMismatch,
                "cannot compare records that have different field types")
      .WithHint("Add explicit casts to the fields.");
}

}  // namespace tallydb::sql

#include "sql/analyzer/record_comparison.h"

#include <algorithm>

#include "sql/analyzer/properties.h"
#include "sql/analyzer/statement_builder.h"
#include "sql/types/array.h"
#include "sql/types/comparison.h"
#include "sql/types/user_type.h"

namespace tallydb::sql {
namespace {

std::optional<size_t> FindDissimilarField(const Type& left, const Type& right) {
  const std::vector<Field>* left_fields = FindFields(GetElementType(left));
  const std::vector<Field>* right_fields = FindFields(GetElementType(right));
  if (left_fields == nullptr || right_fields == nullptr) return std::nullopt;
  for (size_t i = 0; i < std::min(left_fields->size(), right_fields->size()); ++i) {
    const Type& first = (*left_fields)[i].type;
    const Type& second = (*right_fields)[i].type;
    if (first.id != second.id || FindDissimilarField(first, second)) return i;
  }
  return std::nullopt;
}

Status MakeDissimilarFieldError(size_t field_index) {
  return MakeError(StatusCode::kDatatypeMismatch,
                   "cannot compare dissimilar column types at record column {}", field_index + 1);
}

// The arguments are two records and the index of their first dissimilar field.
Status CheckEarlierFieldDiffers(EvaluationContext& /*context*/, Arguments arguments,
                                Value& result) {
  result = arguments[0];
  if (arguments[0].IsNull() || arguments[1].IsNull()) return {};
  for (int64_t number = 1; number <= arguments[2].GetInteger(); ++number) {
    if (CompareValues(GetElementAt(arguments[0], number), GetElementAt(arguments[1], number)) != 0)
      return {};
  }
  return MakeDissimilarFieldError(arguments[2].GetInteger());
}

}  // namespace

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
  const std::optional<size_t> index = FindDissimilarField(left, right);
  return index ? MakeDissimilarFieldError(*index) : Status();
}

Result<Expression*> GuardRecordComparison(StatementBuilder& builder, Expression* left,
                                          Expression* right) {
  const std::optional<size_t> index = FindDissimilarField(left->type, right->type);
  // Release 0.1.0 accepted such comparisons in stored expressions.
  if (!index || builder.GetStoredDefinition() != nullptr) return left;
  if (left->type.id != TypeId::kRecord || !CanRepeat(right))
    return MakeDissimilarFieldError(*index);
  return builder.Add({.kind = ExpressionKind::kCall,
                      .is_strict = false,
                      .type = left->type,
                      .function = CheckEarlierFieldDiffers,
                      .arguments = {left, right, builder.MakeConstant(Value::MakeInt8(*index))},
                      .name = "check_field_types"});
}

Status CheckKeysComparable(std::span<Expression* const> values) {
  for (const Expression* key : values)
    RETURN_IF_ERROR(TypeCoercer::CheckHasNoZeroLowerBoundTag(*key));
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

#include "sql/plpgsql/assignment.h"

#include "sql/types/array.h"
#include "sql/types/errors.h"

namespace tallydb::sql::plpgsql {
namespace {

// Returns the index, from 0, of the element that `subscript` selects in `array`.
Result<size_t> EvaluateSubscript(Frame& frame, const TypedValue& array,
                                 const EmbeddedQuery& subscript) {
  if (array.type->id == TypeId::kJsonb)
    return MakeUnsupportedError("assignment to a jsonb subscript");
  if (!IsArrayType(array.type->id)) {
    return MakeError(StatusCode::kDatatypeMismatch,
                     "cannot subscript type {} because it does not support subscripting",
                     FormatType(*array.type));
  }
  TypedValue input;
  RETURN_IF_ERROR(frame.Evaluate(subscript, input));
  ASSIGN_OR_RETURN(const Value value, frame.Convert(input, GetPlainType(TypeId::kInt4)));
  if (value.IsNull()) {
    return Status(StatusCode::kNullValueNotAllowed,
                  "array subscript in assignment must not be null");
  }
  const int64_t index = value.GetInteger() - GetLowerBound(array.type->id);
  if (index < 0 || (index > 0 && array.value.GetBytes().empty())) {
    return MakeUnsupportedError("an array whose lower bound is not 1");
  }
  RETURN_IF_ERROR(CheckValueSize(index));
  return index;
}

// Returns `container`, an array or record that can be NULL, with `element` at `index` and with at
// least `minimum_count` elements.
Result<Value> ReplaceElement(const TypedValue& container, size_t index, const Value& element,
                             size_t minimum_count, Arena& arena) {
  RETURN_IF_ERROR(CheckElementLimits({&element, 1}));
  const std::string_view old_bytes = container.value.GetBytes();
  std::string_view suffix = old_bytes;
  size_t count = SkipRowValues(suffix, index);
  constexpr size_t kTypicalGrowthBytes = 32;
  std::string bytes;
  bytes.reserve(old_bytes.size() + kTypicalGrowthBytes);
  bytes = old_bytes.substr(0, old_bytes.size() - suffix.size());
  for (; count < index; ++count) AppendRowValue(bytes, Value());
  AppendRowValue(bytes, element);
  if (SkipRowValues(suffix, 1) == 1) {
    bytes += suffix;
  } else {
    while (++count < minimum_count) AppendRowValue(bytes, Value());
  }
  RETURN_IF_ERROR(CheckValueSize(bytes.size()));
  return Value::MakeBytes(container.type->id, arena.CopyBytes(bytes));
}

// Returns `container` with `input` in the part that `steps` select.
Result<Value> ReplacePart(Frame& frame, const TypedValue& container, std::string_view name,
                          std::span<const TargetStep> steps, const TypedValue& input) {
  if (steps.empty()) return frame.Convert(input, *container.type);
  size_t index = 0;
  size_t minimum_count = 0;
  Type element_type;
  TypedValue part{.type = &element_type};
  if (steps[0].subscript) {
    if (steps.size() > 1 && steps[1].subscript)
      return MakeUnsupportedError("a multidimensional array");
    ASSIGN_OR_RETURN(index, EvaluateSubscript(frame, container, *steps[0].subscript));
    element_type = GetElementType(*container.type);
  } else if (container.type->id == TypeId::kRecord) {
    ASSIGN_OR_RETURN(index, ResolveField(name, *container.type, steps[0].field_name));
    const std::vector<Field>& fields = *FindFields(*container.type);
    minimum_count = fields.size();
    part.type = &fields[index].type;
  } else {
    return MakeError(StatusCode::kDatatypeMismatch,
                     "cannot assign to field \"{}\" because type {} is not a composite type",
                     steps[0].field_name, FormatType(*container.type));
  }
  if (steps.size() > 1 && !container.value.IsNull()) {
    part.value = GetElementAt(container.value,
                              static_cast<int64_t>(index) + GetLowerBound(container.type->id));
  }
  ASSIGN_OR_RETURN(const Value element, ReplacePart(frame, part, name, steps.subspan(1), input));
  ASSIGN_OR_RETURN(const Value result,
                   ReplaceElement(container, index, element, minimum_count, frame.GetArena()));
  RETURN_IF_ERROR(frame.GetConverter().CheckDomain(frame.GetHost(), result, *container.type));
  return result;
}

}  // namespace

Status AssignToTarget(Frame& frame, const Target& target, const TypedValue& input) {
  const VariableIndex variable = target.variable;
  if (target.steps.empty()) return frame.Assign(variable, input);
  RETURN_IF_ERROR(frame.RefreshVariableType(variable, target.steps[0].field_name, *input.type));
  ASSIGN_OR_RETURN(const Value value,
                   ReplacePart(frame, frame.GetValue(variable), frame.GetVariable(variable).name,
                               target.steps, input));
  return frame.Store(variable, value);
}

Status AssignRow(Frame& frame, const RowTarget& target, const Type& row_type,
                 std::span<const Value> row) {
  const std::vector<Field>& fields = *FindFields(row_type);
  const VariableIndex first = target[0].variable;
  const Variable& variable = frame.GetVariable(first);
  if (variable.IsRow() && target[0].steps.empty()) {
    ASSIGN_OR_RETURN(const auto version, frame.SelectAssignedVersion(first, row_type));
    const Type& declared_type = version ? *version : variable.type;
    const Type& type = variable.has_dynamic_type ? row_type : declared_type;
    ASSIGN_OR_RETURN(const Value record,
                     frame.GetConverter().ConvertRow(frame.GetHost(), row, fields, type));
    return frame.Assign(first, {record, &type});
  }
  for (size_t index = 0; index < target.size(); ++index) {
    RETURN_IF_ERROR(AssignToTarget(frame, target[index],
                                   index < std::min(row.size(), fields.size())
                                       ? TypedValue{row[index], &fields[index].type}
                                       : TypedValue()));
  }
  return {};
}

Status AssignFields(Frame& frame, const RowTarget& target, const TypedValue& record) {
  if (!record.value.IsNull() && record.type->id != TypeId::kRecord) {
    return {StatusCode::kDatatypeMismatch, "cannot assign non-composite value to a row variable"};
  }
  return AssignRow(
      frame, target,
      FindFields(*record.type) != nullptr ? *record.type : InferRecordType(record.value),
      GetElements(record.value));
}

}  // namespace tallydb::sql::plpgsql

#include "sql/types/array.h"

#include "sql/types/errors.h"
#include "sql/types/large_values.h"

namespace tallydb::sql {
namespace {

constexpr int kMaximumRecordDepth = 6;

bool HasMoreRecordLevels(const Value& value, int level_count) {
  if (GetElementType(value.GetType()) != TypeId::kRecord) return false;
  if (level_count == 0) return true;
  Value element;
  for (ElementReader reader(value); reader.ReadNext(element);) {
    if (HasMoreRecordLevels(element, level_count - 1)) return true;
  }
  return false;
}

}  // namespace

Status CheckElementLimits(std::span<const Value> elements) {
  size_t size_bytes = 0;
  for (const Value& element : elements) {
    if (element.HasBytes()) size_bytes += element.GetBytes().size();
    if (HasMoreRecordLevels(element, kMaximumRecordDepth - 1)) {
      return MakeError(StatusCode::kProgramLimitExceeded, "record nesting depth exceeds {}",
                       kMaximumRecordDepth);
    }
  }
  return CheckValueSize(size_bytes);
}

Status CheckLowerBoundIsKept(TypeId source, TypeId target) {
  if (GetLowerBound(source) != 0 || !IsArrayType(target) || GetLowerBound(target) == 0) return {};
  return MakeError(StatusCode::kFeatureNotSupported,
                   "this conversion of {} to an array with lower bound 0 is not supported",
                   FormatType(source))
      .WithHint("Use a slice such as indkey[:], whose subscripts start at 1.");
}

Value MakeArray(TypeId type, std::span<const Value> elements, Arena& arena) {
  return Value::MakeBytes(type, EncodeRow(elements, arena));
}

Value AddZeroLowerBoundTag(const Value& array, Arena& arena) {
  if (array.GetBytes().empty()) return array;
  return Value::MakeBytes(array.GetType(),
                          arena.CopyBytes(kZeroLowerBoundTag + std::string(array.GetBytes())));
}

std::vector<Value> GetElements(const Value& array) {
  std::vector<Value> elements;
  Value element;
  for (ElementReader reader(array); reader.ReadNext(element);) elements.push_back(element);
  return elements;
}

int64_t CountArrayElements(const Value& array) {
  int64_t count = 0;
  Value element;
  for (ElementReader reader(array); reader.ReadNext(element);) ++count;
  return count;
}

Result<std::vector<Value>> TryGetElements(const Value& array) {
  if (array.GetBytes().size() * sizeof(Value) < kLargeValueSizeBytes) return GetElements(array);
  const auto count = static_cast<size_t>(CountArrayElements(array));
  RETURN_IF_ERROR(CheckLargeValueMemory(count * sizeof(Value)));
  std::vector<Value> elements;
  elements.reserve(count);
  for (const Value& element : ElementRange(array)) elements.push_back(element);
  return elements;
}

Value SliceArray(const Value& array, int64_t first_subscript, int64_t last_subscript) {
  std::string_view remaining = array.GetBytes();
  int64_t subscript = GetLowerBound(array.GetType());
  const auto skip_until = [&](int64_t end_subscript) {
    for (Value element; subscript < end_subscript && ReadRowValue(remaining, element);) ++subscript;
    return remaining.data();
  };
  const char* begin = skip_until(first_subscript);
  return Value::MakeBytes(MakeArrayType(GetElementType(array.GetType())),
                          {begin, skip_until(last_subscript + 1)});
}

Value GetElementAt(const Value& array, int64_t subscript) {
  const int lower_bound = GetLowerBound(array.GetType());
  if (subscript < lower_bound) return {};
  ElementReader reader(array);
  reader.SkipElements(subscript - lower_bound);
  Value element;
  return reader.ReadNext(element) ? element : Value();
}

}  // namespace tallydb::sql

#pragma once

// One-dimensional arrays and anonymous records. Their bytes are the elements in the row encoding.

#include <span>
#include <vector>

#include "sql/types/row_codec.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// `type` is an array type, whose element type every non-NULL element must have, or kRecord.
Value MakeArray(TypeId type, std::span<const Value> elements, Arena& arena);

// Fails with 54000 if a new array or record of `elements` would be too large or too deeply nested.
// Each level can double the size of the text form, and adds a recursive call to every operation.
Status CheckElementLimits(std::span<const Value> elements);

// Precedes the elements of an ordinary array whose lower bound is 0, and is not the tag of a value.
// Such an array is only a result column: analysis lets it be cast and sent, but not compared or
// stored.
inline constexpr char kZeroLowerBoundTag = 0x7D;
inline bool HasZeroLowerBoundTag(const Value& array) {
  return array.GetBytes().starts_with(kZeroLowerBoundTag);
}
// Returns `array` with the lower bound 0. An empty array has no bounds.
Value AddZeroLowerBoundTag(const Value& array, Arena& arena);

// Iterates over the elements of an array or record that is not NULL. They are views into it.
// Usage: Value element; for (ElementReader reader(array); reader.ReadNext(element);) {...}
class ElementReader {
 public:
  explicit ElementReader(const Value& array)
      : remaining_(array.GetBytes().substr(HasZeroLowerBoundTag(array) ? 1 : 0)) {}
  bool ReadNext(Value& element) { return ReadRowValue(remaining_, element); }
  void SkipElements(size_t count) { SkipRowValues(remaining_, count); }

 private:
  std::string_view remaining_;
};

std::vector<Value> GetElements(const Value& array);

// Returns 0 for int2vector and oidvector, and 1 for other arrays.
constexpr int GetLowerBound(TypeId array_type) {
  return array_type == TypeId::kInt2Vector || array_type == TypeId::kOidVector ? 0 : 1;
}
// Fails with 0A000 if `source` is int2vector or oidvector and `target` is an ordinary array type.
Status CheckLowerBoundIsKept(TypeId source, TypeId target);

// Evaluates array[subscript]: NULL if `subscript` is out of bounds.
Value GetElementAt(const Value& array, int64_t subscript);

// Evaluates array[first:last], as a view into `array`.
Value SliceArray(const Value& array, int64_t first_subscript, int64_t last_subscript);

}  // namespace tallydb::sql

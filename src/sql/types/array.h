#pragma once

// One-dimensional arrays and anonymous records. Their bytes are the elements in the row encoding.

#include <iterator>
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

// As ElementReader, for a range-based loop.
class ElementRange {
 public:
  explicit ElementRange(const Value& array) : reader_(array) { ++*this; }
  ElementRange begin() const { return *this; }
  std::default_sentinel_t end() const { return {}; }
  const Value& operator*() const { return element_; }
  void operator++() { has_element_ = reader_.ReadNext(element_); }
  bool operator==(std::default_sentinel_t /*end*/) const { return !has_element_; }

 private:
  ElementReader reader_;
  Value element_;
  bool has_element_ = false;
};

int64_t CountArrayElements(const Value& array);

// For a record, or an array whose size the statement's text bounds. The result can take 16 times
// the memory of `array`.
std::vector<Value> GetElements(const Value& array);
// For any array. Fails with 53200 if the result exceeds the memory for large values.
Result<std::vector<Value>> TryGetElements(const Value& array);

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

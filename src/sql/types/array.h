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

// Iterates over the elements of an array or record that is not NULL. They are views into it.
// Usage: Value element; for (ElementReader reader(array); reader.ReadNext(element);) {...}
class ElementReader {
 public:
  explicit ElementReader(const Value& array) : remaining_(array.GetBytes()) {}
  bool ReadNext(Value& element) { return ReadRowValue(remaining_, element); }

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

#include "sql/types/array.h"

namespace tallydb::sql {

Value MakeArray(TypeId type, std::span<const Value> elements, Arena& arena) {
  std::string bytes;
  AppendRow(bytes, elements);
  return Value::MakeBytes(type, arena.CopyBytes(bytes));
}

std::vector<Value> GetElements(const Value& array) {
  std::vector<Value> elements;
  Value element;
  for (ElementReader reader(array); reader.ReadNext(element);) elements.push_back(element);
  return elements;
}

Value GetElementAt(const Value& array, int64_t subscript) {
  int64_t index = GetLowerBound(array.GetType());
  Value element;
  for (ElementReader reader(array); reader.ReadNext(element); ++index) {
    if (index == subscript) return element;
  }
  return {};
}

}  // namespace tallydb::sql

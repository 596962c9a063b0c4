#include <absl/container/flat_hash_set.h>

#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/types/array.h"
#include "sql/types/comparison.h"
#include "sql/types/key_codec.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

// Returns nothing for an empty array and for a dimension other than 1.
std::optional<int64_t> GetDimensionLength(const Value& array, int64_t dimension) {
  if (dimension != 1 || array.GetBytes().empty()) return std::nullopt;
  return std::ssize(GetElements(array));
}

// Concatenates arrays, where NULL is empty, and elements.
template <bool kIsLeftArray, bool kIsRightArray>
void AddConcatenation(FunctionRegistry& registry, std::string_view name) {
  const auto concatenate = [](EvaluationContext& context, const Value& left,
                              const Value& right) -> Result<Value> {
    if (kIsLeftArray && kIsRightArray && left.IsNull() && right.IsNull()) return Value();
    std::string bytes;
    TypeId element_type = kText;
    for (const auto& [value, is_array] :
         {std::pair(left, kIsLeftArray), std::pair(right, kIsRightArray)}) {
      if (!value.IsNull()) element_type = GetElementType(value.GetType());
      if (is_array) {
        bytes += value.GetBytes();
      } else {
        AppendRowValue(bytes, value);
      }
    }
    RETURN_IF_ERROR(CheckValueSize(bytes.size()));
    return Value::MakeBytes(MakeArrayType(element_type), context.arena->CopyBytes(bytes));
  };
  registry
      .Add<kAnyArray>(
          name, {kIsLeftArray ? kAnyArray : kAnyElement, kIsRightArray ? kAnyArray : kAnyElement},
          concatenate)
      .AcceptNulls();
  registry.AddAlias("||", name);
}

// Returns how many elements of `probes` are in `array`. NULL matches nothing.
size_t CountContained(const Value& array, const Value& probes) {
  const auto encode_key = [](const Value& value) {
    std::string key;
    AppendKeyValue(key, value);
    return key;
  };
  absl::flat_hash_set<std::string> keys;
  for (const Value& element : GetElements(array)) keys.insert(encode_key(element));
  return std::ranges::count_if(GetElements(probes), [&](const Value& probe) {
    return !probe.IsNull() && keys.contains(encode_key(probe));
  });
}

GeneratorResult CreateUnnest(EvaluationContext& /*context*/, Arguments arguments) {
  return std::make_unique<RowList>(std::string(arguments[0].GetBytes()));
}

GeneratorResult CreateSubscripts(EvaluationContext& /*context*/, Arguments arguments) {
  const int64_t count = GetDimensionLength(arguments[0], arguments[1].GetInteger()).value_or(0);
  std::string rows;
  for (int index = 0; index < count; ++index) {
    AppendRowValue(rows, Value::MakeInt4(index + GetLowerBound(arguments[0].GetType())));
  }
  return std::make_unique<RowList>(std::move(rows));
}

// Returns each element with its position, which starts at 1 whatever the lower bound is.
GeneratorResult CreateExpandedArray(EvaluationContext& /*context*/, Arguments arguments) {
  std::string rows;
  int position = 0;
  for (const Value& element : GetElements(arguments[0])) {
    AppendRow(rows, {{element, Value::MakeInt4(++position)}});
  }
  return std::make_unique<RowList>(std::move(rows));
}

}  // namespace

void RegisterArrayFunctions(FunctionRegistry& registry) {
  AddConcatenation<true, true>(registry, "array_cat");
  AddConcatenation<true, false>(registry, "array_append");
  AddConcatenation<false, true>(registry, "array_prepend");
  registry.Add<kInt4>("cardinality", {kAnyArray},
                      [](const Value& array) { return GetElements(array).size(); });
  registry.Add<kInt4>("array_ndims", {kAnyArray}, [](const Value& array) {
    return array.GetBytes().empty() ? Value() : Value::MakeInt4(1);
  });
  registry.Add<kInt4>("array_length", {kAnyArray, kInt4}, [](const Value& array, int dimension) {
    return GetDimensionLength(array, dimension);
  });
  registry.Add<kInt4>("array_lower", {kAnyArray, kInt4}, [](const Value& array, int dimension) {
    return GetDimensionLength(array, dimension) ? Value::MakeInt4(GetLowerBound(array.GetType()))
                                                : Value();
  });
  registry.Add<kInt4>("array_upper", {kAnyArray, kInt4}, [](const Value& array, int dimension) {
    std::optional<int64_t> bound = GetDimensionLength(array, dimension);
    if (bound) *bound += GetLowerBound(array.GetType()) - 1;
    return bound;
  });
  registry
      .Add<kInt4>("array_position", {kAnyArray, kAnyElement},
                  [](const Value& array, const Value& probe) -> std::optional<int64_t> {
                    int64_t subscript = GetLowerBound(array.GetType());
                    for (const Value& element : GetElements(array)) {
                      if (CompareValues(element, probe) == 0) return subscript;
                      ++subscript;
                    }
                    return std::nullopt;
                  })
      .AcceptNulls()
      .RequireComparableElements();
  registry
      .Add<kAnyArray>("array_remove", {kAnyArray, kAnyElement},
                      [](EvaluationContext& context, const Value& array, const Value& probe) {
                        if (array.IsNull()) return array;
                        std::vector<Value> elements = GetElements(array);
                        std::erase_if(elements, [&probe](const Value& element) {
                          return CompareValues(element, probe) == 0;
                        });
                        return MakeArray(MakeArrayType(GetElementType(array.GetType())), elements,
                                         *context.arena);
                      })
      .AcceptNulls()
      .RequireComparableElements();
  registry
      .Add<kBool>("@>", {kAnyArray, kAnyArray},
                  [](const Value& left, const Value& right) {
                    return CountContained(left, right) == GetElements(right).size();
                  })
      .RequireComparableElements();
  registry
      .Add<kBool>("<@", {kAnyArray, kAnyArray},
                  [](const Value& left, const Value& right) {
                    return CountContained(right, left) == GetElements(left).size();
                  })
      .RequireComparableElements();
  registry
      .Add<kBool>(
          "&&", {kAnyArray, kAnyArray},
          [](const Value& left, const Value& right) { return CountContained(left, right) > 0; })
      .RequireComparableElements();
  registry.AddSetReturning("unnest", {kAnyArray}, kAnyElement, CreateUnnest);
  registry.AddSetReturning("generate_subscripts", {kAnyArray, kInt4}, kInt4, CreateSubscripts);
  // pgJDBC lists the columns of an index with this function of information_schema.
  registry.AddSetReturning("_pg_expandarray", {kInt2Vector}, kRecord, CreateExpandedArray,
                           {{"x", kInt2}, {"n", kInt4}});
}

}  // namespace tallydb::sql

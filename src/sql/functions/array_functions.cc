#include <absl/container/flat_hash_set.h>

#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/types/array.h"
#include "sql/types/comparison.h"
#include "sql/types/key_codec.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

// Returns nothing for an empty array and for a dimension other than 1. As in PostgreSQL, an empty
// int2vector or oidvector has one dimension of length 0.
std::optional<int64_t> GetDimensionLength(const Value& array, int64_t dimension) {
  if (dimension != 1 || (array.GetBytes().empty() && GetLowerBound(array.GetType()) != 0))
    return std::nullopt;
  return CountArrayElements(array);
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
Result<int64_t> CountContained(const EvaluationContext& context, const Value& array,
                               const Value& probes) {
  const auto encode_key = [](const Value& value) {
    std::string key;
    AppendKeyValue(key, value);
    return key;
  };
  absl::flat_hash_set<std::string> keys;
  Value element;
  for (ElementReader reader(array); reader.ReadNext(element);) {
    RETURN_IF_ERROR(CheckElementInterrupts(context));
    keys.insert(encode_key(element));
  }
  int64_t count = 0;
  for (ElementReader reader(probes); reader.ReadNext(element);) {
    RETURN_IF_ERROR(CheckElementInterrupts(context));
    if (!element.IsNull() && keys.contains(encode_key(element))) ++count;
  }
  return count;
}

Result<bool> ContainsAllElements(const EvaluationContext& context, const Value& array,
                                 const Value& probes) {
  ASSIGN_OR_RETURN(const int64_t count, CountContained(context, array, probes));
  return count == CountArrayElements(probes);
}

GeneratorResult CreateUnnest(EvaluationContext& /*context*/, Arguments arguments) {
  return std::make_unique<RowList>(std::string(arguments[0].GetBytes()));
}

GeneratorResult CreateSubscripts(EvaluationContext& /*context*/, Arguments arguments) {
  const int64_t count = GetDimensionLength(arguments[0], arguments[1].GetInteger()).value_or(0);
  std::string rows;
  for (int index = 0; index < count; ++index) {
    const int offset = arguments.size() == 3 && arguments[2].GetBool()
                           ? static_cast<int>(count) - 1 - index
                           : index;
    AppendRowValue(rows, Value::MakeInt4(offset + GetLowerBound(arguments[0].GetType())));
    RETURN_IF_ERROR(CheckValueSize(rows.size()));
  }
  return std::make_unique<RowList>(std::move(rows));
}

// Returns each element with its position, which starts at 1 whatever the lower bound is.
GeneratorResult CreateExpandedArray(EvaluationContext& /*context*/, Arguments arguments) {
  std::string rows;
  int position = 0;
  for (const Value& element : ElementRange(arguments[0])) {
    AppendRow(rows, {{element, Value::MakeInt4(++position)}});
    RETURN_IF_ERROR(CheckValueSize(rows.size()));
  }
  return std::make_unique<RowList>(std::move(rows));
}

// Returns an array of at most `maximum_count` subscripts.
Result<Value> FindSubscripts(const EvaluationContext& context, const Value& array,
                             const Value& probe, int64_t first_subscript = INT64_MIN,
                             int64_t maximum_count = INT64_MAX) {
  std::string bytes;
  int subscript = GetLowerBound(array.GetType());
  for (const Value& element : ElementRange(array)) {
    RETURN_IF_ERROR(CheckConvertedElements(context, bytes.size()));
    if (subscript >= first_subscript && CompareValues(element, probe) == 0) {
      AppendRowValue(bytes, Value::MakeInt4(subscript));
      if (--maximum_count == 0) break;
    }
    ++subscript;
  }
  return Value::MakeBytes(MakeArrayType(kInt4), context.arena->CopyBytes(bytes));
}

// Replaces the elements of arguments[0] that equal arguments[1] with the remaining arguments.
Status ReplaceElements(EvaluationContext& context, Arguments arguments, Value& result) {
  result = arguments[0];
  if (result.IsNull()) return MakeOkStatus();
  std::string bytes;
  Value element;
  for (ElementReader reader(arguments[0]); reader.ReadNext(element);) {
    const Arguments output =
        CompareValues(element, arguments[1]) == 0 ? arguments.subspan(2) : Arguments(&element, 1);
    RETURN_IF_ERROR(CheckElementLimits(output));
    AppendRow(bytes, output);
    RETURN_IF_ERROR(CheckConvertedElements(context, bytes.size()));
  }
  result = Value::MakeBytes(arguments[0].GetType(), context.arena->CopyBytes(bytes));
  return MakeOkStatus();
}

Status RemoveElements(EvaluationContext& context, Arguments arguments, Value& result) {
  RETURN_IF_ERROR(ReplaceElements(context, arguments, result));
  if (!result.IsNull()) result = result.WithType(MakeArrayType(GetElementType(result.GetType())));
  return MakeOkStatus();
}

Status FillArray(EvaluationContext& context, Arguments arguments, Value& result) {
  ASSIGN_OR_RETURN(const std::vector<Value> lengths, TryGetElements(arguments[1]));
  if (arguments[1].IsNull() || std::ranges::any_of(lengths, &Value::IsNull))
    return {StatusCode::kNullValueNotAllowed, "array dimensions cannot be null"};
  if (lengths.size() > 1 || arguments[0].IsNull())
    return {StatusCode::kFeatureNotSupported,
            "array_fill with NULL or with several dimensions is not supported"};
  const auto length = static_cast<uint32_t>(lengths.empty() ? 0 : lengths[0].GetInteger());
  std::string element;
  AppendRowValue(element, arguments[0]);
  RETURN_IF_ERROR(CheckValueSize(length * element.size()));
  char* bytes = context.arena->AllocateBytes(length * element.size());
  for (size_t i = 0; i < length; ++i) std::ranges::copy(element, bytes + i * element.size());
  result =
      Value::MakeBytes(MakeArrayType(arguments[0].GetType()), {bytes, length * element.size()});
  return MakeOkStatus();
}

void RegisterArraySearches(FunctionRegistry& registry) {
  const auto find_first = [](EvaluationContext& context, const Value& array, const Value& probe,
                             Arguments start) -> Result<Value> {
    if (!start.empty() && start[0].IsNull() && !array.GetBytes().empty())
      return Status(StatusCode::kNullValueNotAllowed, "initial position must not be null");
    ASSIGN_OR_RETURN(
        const Value subscripts,
        FindSubscripts(context, array, probe, start.empty() ? INT64_MIN : start[0].GetInteger(),
                       /*maximum_count=*/1));
    return GetElementAt(subscripts, 1);
  };
  registry.Add<kInt4>("array_position", {kAnyArray, kAnyElement}, find_first)
      .AcceptNulls()
      .RequireComparableElements();
  registry.Add<kInt4>("array_position", {kAnyArray, kAnyElement, kInt4}, find_first)
      .AcceptNulls()
      .RequireComparableElements();
  const auto find_all = [](EvaluationContext& context, const Value& array,
                           const Value& probe) -> Result<Value> {
    if (array.IsNull()) return array;
    return FindSubscripts(context, array, probe);
  };
  registry.Add<MakeArrayType(kInt4)>("array_positions", {kAnyArray, kAnyElement}, find_all)
      .AcceptNulls()
      .RequireComparableElements();
  registry
      .AddScalar("array_replace", {kAnyArray, kAnyElement, kAnyElement}, kAnyArray, ReplaceElements)
      .AcceptNulls()
      .RequireComparableElements();
}

}  // namespace

void RegisterArrayFunctions(FunctionRegistry& registry) {
  AddConcatenation<true, true>(registry, "array_cat");
  AddConcatenation<true, false>(registry, "array_append");
  AddConcatenation<false, true>(registry, "array_prepend");
  registry.Add<kInt4>("cardinality", {kAnyArray},
                      [](const Value& array) { return CountArrayElements(array); });
  registry.Add<kInt4>("array_ndims", {kAnyArray}, [](const Value& array) {
    return GetDimensionLength(array, 1) ? Value::MakeInt4(1) : Value();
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
  RegisterArraySearches(registry);
  registry.AddScalar("array_remove", {kAnyArray, kAnyElement}, kAnyArray, RemoveElements)
      .AcceptNulls()
      .RequireComparableElements();
  registry
      .Add<kBool>("@>", {kAnyArray, kAnyArray},
                  [](EvaluationContext& context, const Value& left, const Value& right) {
                    return ContainsAllElements(context, left, right);
                  })
      .RequireComparableElements();
  registry
      .Add<kBool>("<@", {kAnyArray, kAnyArray},
                  [](EvaluationContext& context, const Value& left, const Value& right) {
                    return ContainsAllElements(context, right, left);
                  })
      .RequireComparableElements();
  registry
      .Add<kBool>(
          "&&", {kAnyArray, kAnyArray},
          [](EvaluationContext& context, const Value& left, const Value& right) -> Result<bool> {
            ASSIGN_OR_RETURN(const int64_t count, CountContained(context, left, right));
            return count > 0;
          })
      .RequireComparableElements();
  registry.AddScalar("array_fill", {kAnyElement, MakeArrayType(kInt4)}, kAnyArray, FillArray)
      .AcceptNulls();
  registry.Add<kText>("array_dims", {kAnyArray},
                      [](const Value& array) -> std::optional<std::string> {
                        const std::optional<int64_t> length = GetDimensionLength(array, 1);
                        if (!length) return std::nullopt;
                        return fmt::format("[{}:{}]", GetLowerBound(array.GetType()),
                                           GetLowerBound(array.GetType()) + *length - 1);
                      });
  registry.Add<kAnyArray>(
      "trim_array", {kAnyArray, kInt4}, [](const Value& array, int64_t count) -> Result<Value> {
        const int64_t length = GetDimensionLength(array, 1).value_or(0);
        if (count >= 0 && count <= length)
          return SliceArray(array, 0, GetLowerBound(array.GetType()) + length - count - 1);
        return MakeError(StatusCode::kArraySubscriptError,
                         "number of elements to trim must be between 0 and {}", length);
      });
  registry.AddSetReturning("generate_subscripts", {kAnyArray, kInt4, kBool}, kInt4,
                           CreateSubscripts);
  registry.AddSetReturning("unnest", {kAnyArray}, kAnyElement, CreateUnnest);
  registry.AddSetReturning("generate_subscripts", {kAnyArray, kInt4}, kInt4, CreateSubscripts);
  // pgJDBC lists the columns of an index with this function of information_schema.
  registry.AddSetReturning("_pg_expandarray", {kInt2Vector}, kRecord, CreateExpandedArray,
                           {{"x", kInt2}, {"n", kInt4}});
}

}  // namespace tallydb::sql

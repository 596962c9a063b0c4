#include <cmath>
#include <functional>

#include "sql/functions/json_builder.h"
#include "sql/functions/registry.h"
#include "sql/types/comparison.h"
#include "sql/types/float.h"
#include "sql/types/numeric.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

// The bytes of state.value are in state.bytes, which can move with the state.
Value GetStateValue(const AggregateState& state) {
  return state.value.HasBytes() ? Value::MakeBytes(state.value.GetType(), state.bytes)
                                : state.value;
}

void SetStateValue(AggregateState& state, const Value& value) {
  if (value.HasBytes()) state.bytes = value.GetBytes();
  state.value = value;
}

Status FinalizeValue(EvaluationContext& /*context*/, const AggregateState& state, TypeId /*type*/,
                     Value& result) {
  result = GetStateValue(state);
  return MakeOkStatus();
}

Status AccumulateCount(EvaluationContext& /*context*/, Arguments /*arguments*/,
                       AggregateState& state) {
  ++state.row_count;
  return MakeOkStatus();
}

Status RemoveFromCount(EvaluationContext& /*context*/, Arguments /*arguments*/,
                       AggregateState& state) {
  --state.row_count;
  return MakeOkStatus();
}

Status FinalizeCount(EvaluationContext& /*context*/, const AggregateState& state, TypeId /*type*/,
                     Value& result) {
  result = Value::MakeInt8(state.row_count);
  return MakeOkStatus();
}

Status AccumulateIntegerSum(EvaluationContext& /*context*/, Arguments arguments,
                            AggregateState& state) {
  state.integer_sum += arguments[0].GetInteger();
  ++state.row_count;
  return MakeOkStatus();
}

Status RemoveFromIntegerSum(EvaluationContext& /*context*/, Arguments arguments,
                            AggregateState& state) {
  state.integer_sum -= arguments[0].GetInteger();
  --state.row_count;
  return MakeOkStatus();
}

Status RemoveFromNumericSum(EvaluationContext& context, Arguments arguments,
                            AggregateState& state) {
  Value sum;
  RETURN_IF_ERROR(SubtractNumerics(GetStateValue(state), arguments[0], *context.arena, sum));
  SetStateValue(state, sum);
  --state.row_count;
  return MakeOkStatus();
}

Status AddValues(const Value& left, const Value& right, TypeId float_type, Arena& arena,
                 Value& result) {
  if (left.GetType() == kNumeric) return AddNumerics(left, right, arena, result);
  if (left.GetType() != kInterval) {
    return StoreFloat(float_type, left.GetFloat() + right.GetFloat(),
                      std::isinf(left.GetFloat()) || std::isinf(right.GetFloat()), true, result);
  }
  ASSIGN_OR_RETURN(const Interval sum, AddIntervals(GetInterval(left), GetInterval(right)));
  result = MakeInterval(sum, arena);
  return MakeOkStatus();
}

bool AreInlineNumericsOfOneScale(const Value& left, const Value& right) {
  return left.GetType() == kNumeric && !left.HasBytes() && !right.HasBytes() &&
         left.GetInlineScale() == right.GetInlineScale();
}

// For numeric, interval and floats, which are summed as kFloatType.
template <TypeId kFloatType>
Status AccumulateSum(EvaluationContext& context, Arguments arguments, AggregateState& state) {
  Value sum = arguments[0];
  if (int64_t coefficient = 0;
      AreInlineNumericsOfOneScale(state.value, sum) &&
      !__builtin_add_overflow(state.value.GetInteger(), sum.GetInteger(), &coefficient) &&
      coefficient != INT64_MIN) {
    state.value = Value::MakeNumeric(coefficient, sum.GetInlineScale());
    ++state.row_count;
    return MakeOkStatus();
  }
  if (state.row_count++ > 0) {
    RETURN_IF_ERROR(AddValues(GetStateValue(state), arguments[0], kFloatType, *context.arena, sum));
  }
  SetStateValue(state, sum);
  return MakeOkStatus();
}

// PostgreSQL's state for the average of floats includes the sum of squared deviations, which can
// overflow.
Status AccumulateFloatAverage(EvaluationContext& context, Arguments arguments,
                              AggregateState& state) {
  RETURN_IF_ERROR(AccumulateSum<kFloat8>(context, arguments, state));
  if (state.row_count == 1 || !std::isfinite(state.value.GetFloat())) return MakeOkStatus();
  const auto count = static_cast<double>(state.row_count);
  const double deviation = arguments[0].GetFloat() * count - state.value.GetFloat();
  state.squared_deviation_sum += deviation * deviation / (count * (count - 1));
  Value checked_sum;
  return StoreFloat(kFloat8, state.squared_deviation_sum, false, true, checked_sum);
}

Status FinalizeSum(EvaluationContext& context, const AggregateState& state, TypeId type,
                   Value& result) {
  result = GetStateValue(state);
  if (state.row_count == 0 || !result.IsNull()) return MakeOkStatus();
  if (type == kInt8) return StoreInteger(type, state.integer_sum, result);
  result = MakeNumericFromInteger(state.integer_sum, 0, *context.arena);
  return MakeOkStatus();
}

Status FinalizeAverage(EvaluationContext& context, const AggregateState& state, TypeId type,
                       Value& result) {
  RETURN_IF_ERROR(FinalizeSum(context, state, type, result));
  if (result.IsNull()) return MakeOkStatus();
  if (type == kNumeric) {
    return DivideNumerics(result, Value::MakeNumeric(state.row_count), *context.arena, result);
  }
  const auto count = static_cast<double>(state.row_count);
  if (type == kFloat8) {
    result = Value::MakeFloat8(result.GetFloat() / count + 0.0);  // The sum starts from +0.
    return MakeOkStatus();
  }
  ASSIGN_OR_RETURN(const Interval average, ScaleInterval(GetInterval(result), 1, count));
  result = MakeInterval(average, *context.arena);
  return MakeOkStatus();
}

// Keeps the input unless Relation holds between the previous extreme and it.
template <typename Relation>
Status AccumulateExtreme(EvaluationContext& /*context*/, Arguments arguments,
                         AggregateState& state) {
  if (state.value.IsNull() || !Relation()(CompareValues(GetStateValue(state), arguments[0]), 0)) {
    SetStateValue(state, arguments[0]);
  }
  return MakeOkStatus();
}

template <typename Operation>
Status AccumulateBits(EvaluationContext& /*context*/, Arguments arguments, AggregateState& state) {
  const Value& input = arguments[0];
  state.value = state.value.IsNull()
                    ? input
                    : Value::MakeInteger(input.GetType(),
                                         Operation()(state.value.GetInteger(), input.GetInteger()));
  return MakeOkStatus();
}

Status AccumulateString(EvaluationContext& /*context*/, Arguments arguments,
                        AggregateState& state) {
  if (arguments[0].IsNull()) return MakeOkStatus();
  if (state.row_count++ > 0) state.bytes += arguments[1].GetBytes();
  state.bytes += arguments[0].GetBytes();
  return CheckValueSize(state.bytes.size());
}

Status AccumulateArray(EvaluationContext& /*context*/, Arguments arguments, AggregateState& state) {
  ++state.row_count;
  AppendRow(state.bytes, arguments);
  return CheckValueSize(state.bytes.size());
}

Status FinalizeBytes(EvaluationContext& /*context*/, const AggregateState& state, TypeId type,
                     Value& result) {
  result = state.row_count == 0 ? Value() : Value::MakeBytes(type, state.bytes);
  return MakeOkStatus();
}

// One argument is an array element; two are a key and its value.
Status AccumulateJson(EvaluationContext& context, Arguments arguments, AggregateState& state) {
  const TypeId type = arguments[0].GetType();
  const bool starts_line = arguments.size() == 1 && (IsArrayType(type) || type == kRecord);
  if (state.row_count++ > 0) state.bytes += starts_line ? ", \n " : ", ";
  return arguments.size() == 1 ? AppendJsonValue(context, arguments[0], state.bytes)
                               : AppendJsonPair(context, arguments[0], arguments[1], state.bytes);
}

template <bool kIsObject>
Status FinalizeJson(EvaluationContext& context, const AggregateState& state, TypeId type,
                    Value& result) {
  result = Value();
  if (state.row_count == 0) return MakeOkStatus();
  return StoreJson(context, type, kIsObject ? "{ " + state.bytes + " }" : "[" + state.bytes + "]",
                   result);
}

}  // namespace

void RegisterAggregateFunctions(FunctionRegistry& registry) {
  registry.AddAggregate("count", {}, kInt8, {AccumulateCount, FinalizeCount, RemoveFromCount});
  registry.AddAggregate("count", {kAny}, kInt8, {AccumulateCount, FinalizeCount, RemoveFromCount});
  for (const TypeId type : {kInt2, kInt4, kInt8}) {
    registry.AddAggregate("sum", {type}, type == kInt8 ? kNumeric : kInt8,
                          {AccumulateIntegerSum, FinalizeSum, RemoveFromIntegerSum});
    registry.AddAggregate("avg", {type}, kNumeric,
                          {AccumulateIntegerSum, FinalizeAverage, RemoveFromIntegerSum});
    registry.AddAggregate("bit_and", {type}, type, {AccumulateBits<std::bit_and<>>, FinalizeValue});
    registry.AddAggregate("bit_or", {type}, type, {AccumulateBits<std::bit_or<>>, FinalizeValue});
    registry.AddAggregate("bit_xor", {type}, type, {AccumulateBits<std::bit_xor<>>, FinalizeValue});
  }
  for (const TypeId type : {kNumeric, kFloat8, kInterval}) {
    const auto remove = type == kNumeric ? RemoveFromNumericSum : nullptr;
    registry.AddAggregate("sum", {type}, type, {AccumulateSum<kFloat8>, FinalizeSum, remove});
    registry.AddAggregate("avg", {type}, type,
                          {type == kFloat8 ? AccumulateFloatAverage : AccumulateSum<kFloat8>,
                           FinalizeAverage, remove});
  }
  registry.AddAggregate("sum", {kFloat4}, kFloat4, {AccumulateSum<kFloat4>, FinalizeSum});
  for (const TypeId type :
       {kInt2, kInt4, kInt8, kFloat4, kFloat8, kNumeric, kOid, kText, kBpchar, kDate, kTime,
        kTimestamp, kTimestampTz, kInterval, kInet, kEnum, kAnyArray}) {
    registry.AddAggregate("min", {type}, type, {AccumulateExtreme<std::less<>>, FinalizeValue});
    registry.AddAggregate("max", {type}, type, {AccumulateExtreme<std::greater<>>, FinalizeValue});
  }
  registry.AddAggregate("bool_and", {kBool}, kBool,
                        {AccumulateBits<std::bit_and<>>, FinalizeValue});
  registry.AddAggregate("bool_or", {kBool}, kBool, {AccumulateBits<std::bit_or<>>, FinalizeValue});
  registry.AddAlias("every", "bool_and");
  for (const TypeId type : {kText, kBytea}) {
    registry.AddAggregate("string_agg", {type, type}, type, {AccumulateString, FinalizeBytes})
        .AcceptNulls();
  }
  registry.AddAggregate("array_agg", {kAnyElement}, kAnyArray, {AccumulateArray, FinalizeBytes})
      .AcceptNulls();
  for (const TypeId type : {kJson, kJsonb}) {
    const std::string prefix = FormatType(type);
    registry.AddAggregate(prefix + "_agg", {kAny}, type, {AccumulateJson, FinalizeJson<false>})
        .AcceptNulls();
    registry
        .AddAggregate(prefix + "_object_agg", {kAny, kAny}, type,
                      {AccumulateJson, FinalizeJson<true>})
        .AcceptNulls();
  }
}

}  // namespace tallydb::sql

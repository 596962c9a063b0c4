// Variances, percentiles and histogram buckets.

#include <cmath>

#include "sql/functions/registry.h"
#include "sql/types/array.h"
#include "sql/types/comparison.h"
#include "sql/types/numeric.h"
#include "sql/types/numeric_math.h"
#include "sql/types/work_meter.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

// Each state here is a row in AggregateState::bytes.
Value GetStateRow(const AggregateState& state) { return Value::MakeBytes(kRecord, state.bytes); }

// The state has the sum and the sum of the squares.
Status AccumulateSquares(EvaluationContext& context, Arguments arguments, AggregateState& state) {
  Arena& arena = *context.arena;
  const Value input = arguments[0].GetType() == kNumeric
                          ? arguments[0]
                          : Value::MakeNumeric(arguments[0].GetInteger());
  std::vector<Value> sums = GetElements(GetStateRow(state));
  sums.resize(2, Value::MakeNumeric(0));
  if (2 * GetNumericScale(input) > kMaximumNumericScale)
    return {StatusCode::kFeatureNotSupported,
            "the variance of a number whose square is inexact is not supported"};
  Value square;
  RETURN_IF_ERROR(MultiplyNumerics(input, input, arena, square));
  RETURN_IF_ERROR(AddNumerics(sums[0], input, arena, sums[0]));
  RETURN_IF_ERROR(AddNumerics(sums[1], square, arena, sums[1]));
  std::string row;
  AppendRow(row, sums);
  state.bytes = std::move(row);
  ++state.row_count;
  return MakeOkStatus();
}

Status ComputeNumericVariance(const AggregateState& state, int64_t degrees_of_freedom, Arena& arena,
                              Value& result) {
  std::vector<Value> sums = GetElements(GetStateRow(state));
  RETURN_IF_ERROR(MultiplyNumerics(sums[0], sums[0], arena, sums[0]));
  RETURN_IF_ERROR(MultiplyNumerics(sums[1], Value::MakeNumeric(state.row_count), arena, sums[1]));
  RETURN_IF_ERROR(SubtractNumerics(sums[1], sums[0], arena, result));
  if (GetNumericKind(result) > NumericKind::kZero)
    return DivideNumerics(
        result, MakeNumericFromInteger(__int128{state.row_count} * degrees_of_freedom, 0, arena),
        arena, result);
  result = Value::MakeNumeric(0);
  return MakeOkStatus();
}

template <bool kIsSample, bool kIsDeviation>
Status FinalizeVariance(EvaluationContext& context, const AggregateState& state, TypeId type,
                        Value& result) {
  const int64_t degrees_of_freedom = state.row_count - (kIsSample ? 1 : 0);
  result = Value();
  if (degrees_of_freedom <= 0) return MakeOkStatus();
  if (type == kFloat8) {
    const double variance =
        std::isfinite(state.value.GetFloat())
            ? state.squared_deviation_sum / static_cast<double>(degrees_of_freedom)
            : std::nan("");
    result = Value::MakeFloat8(kIsDeviation ? std::sqrt(variance) : variance);
    return MakeOkStatus();
  }
  Arena& arena = *context.arena;
  RETURN_IF_ERROR(ComputeNumericVariance(state, degrees_of_freedom, arena, result));
  if (!kIsDeviation || GetNumericKind(result) != NumericKind::kPositive) return MakeOkStatus();
  // The root has the scale of the variance. The guard digits prevent a double rounding.
  const NumericDigits variance = GetNumericDigits(result);
  const int64_t guard_digit_count = std::ssize(variance.digits) + variance.scale + 2;
  RETURN_IF_ERROR(RoundNumeric(result, variance.scale + guard_digit_count,
                               RoundingMode::kTowardZero, arena, result));
  RETURN_IF_ERROR(GetNumericSquareRoot(Value(result), arena, result));
  return RoundNumeric(result, variance.scale, RoundingMode::kHalfAwayFromZero, arena, result);
}

// The last argument is the sorted input. The state has the other argument, if any, and the inputs.
Status AccumulateSorted(EvaluationContext& /*context*/, Arguments arguments,
                        AggregateState& state) {
  AppendRow(state.bytes, state.row_count++ == 0 ? arguments : arguments.last(1));
  return CheckValueSize(state.bytes.size());
}

Result<Value> InterpolateValues(const Value& low, const Value& high, double share, Arena& arena) {
  if (low.GetType() == kFloat8)
    return Value::MakeFloat8(low.GetFloat() + share * (high.GetFloat() - low.GetFloat()));
  ASSIGN_OR_RETURN(Interval interval, SubtractIntervals(GetInterval(high), GetInterval(low)));
  ASSIGN_OR_RETURN(interval, ScaleInterval(interval, share, 1));
  ASSIGN_OR_RETURN(interval, AddIntervals(interval, GetInterval(low)));
  return MakeInterval(interval, arena);
}

// Accepts NULL and any array.
Status CheckPercentile(const Value& fraction) {
  if (fraction.IsNull() || fraction.HasBytes() ||
      (fraction.GetFloat() >= 0 && fraction.GetFloat() <= 1))
    return {};
  return MakeError(StatusCode::kNumericValueOutOfRange,
                   "percentile value {} is not between 0 and 1", fraction.GetFloat());
}

Result<Value> SelectPercentile(const AggregateState& state, double fraction, bool is_continuous,
                               Arena& arena) {
  RETURN_IF_ERROR(CheckPercentile(Value::MakeFloat8(fraction)));
  const auto get_input = [&](double index) {
    return GetElementAt(GetStateRow(state), static_cast<int64_t>(index) + 2);
  };
  const auto count = static_cast<double>(state.row_count);
  if (!is_continuous) return get_input(std::max(std::ceil(fraction * count) - 1, 0.0));
  const double index = fraction * (count - 1);
  if (index == std::floor(index)) return get_input(index);
  return InterpolateValues(get_input(index), get_input(std::ceil(index)), index - std::floor(index),
                           arena);
}

template <bool kIsContinuous>
Status FinalizePercentiles(EvaluationContext& context, const AggregateState& state, TypeId type,
                           Value& result) {
  result = Value();
  if (state.row_count == 0) return MakeOkStatus();
  const Value fractions = GetElementAt(GetStateRow(state), 1);
  ASSIGN_OR_RETURN(std::vector<Value> values,
                   fractions.HasBytes() ? TryGetElements(fractions) : std::vector{fractions});
  WorkMeter meter(context);
  for (Value& value : values) {
    if (value.IsNull()) continue;
    RETURN_IF_ERROR(meter.AddSteps(state.row_count));
    ASSIGN_OR_RETURN(value,
                     SelectPercentile(state, value.GetFloat(), kIsContinuous, *context.arena));
  }
  RETURN_IF_ERROR(CheckElementLimits(values));
  result = fractions.HasBytes() ? MakeArray(type, values, *context.arena) : values[0];
  return MakeOkStatus();
}

Status FinalizeMode(EvaluationContext& /*context*/, const AggregateState& state, TypeId /*type*/,
                    Value& result) {
  result = Value();
  Value value;
  Value run_value;
  int64_t run_length = 0;
  int64_t longest_run_length = 0;
  for (ElementReader reader(GetStateRow(state)); reader.ReadNext(value);) {
    if (CompareValues(value, run_value) != 0) std::tie(run_value, run_length) = std::pair(value, 0);
    if (++run_length > longest_run_length)
      std::tie(result, longest_run_length) = std::pair(run_value, run_length);
  }
  return MakeOkStatus();
}

// The arguments are a value, the two bounds and the number of buckets.
Status SelectBucket(EvaluationContext& context, Arguments arguments, Value& result) {
  const auto [value, first, last] = std::tuple(arguments[0], arguments[1], arguments[2]);
  const int64_t count = arguments[3].GetInteger();
  const bool is_float = value.GetType() == kFloat8;
  const auto is_finite = [&](const Value& bound) {
    return is_float ? std::isfinite(bound.GetFloat()) : IsFinite(GetNumericKind(bound));
  };
  const bool is_nan =
      is_float ? std::isnan(value.GetFloat()) : GetNumericKind(value) == NumericKind::kNaN;
  if (count <= 0 || is_nan || !is_finite(first) || !is_finite(last) ||
      CompareValues(first, last) == 0)
    return {StatusCode{PackSqlState("2201G")},
            "width_bucket needs a number, two different finite bounds and a positive count"};
  const int direction = CompareValues(first, last) < 0 ? 1 : -1;
  if (direction * CompareValues(value, first) < 0) return StoreInteger(kInt4, 0, result);
  if (direction * CompareValues(value, last) >= 0) return StoreInteger(kInt4, count + 1, result);
  Value bucket;
  if (is_float) {
    bucket = Value::MakeFloat8(
        std::floor(static_cast<double>(count) * (value.GetFloat() - first.GetFloat()) /
                       (last.GetFloat() - first.GetFloat()) +
                   1));
  } else {
    Arena& arena = *context.arena;
    Value width;
    RETURN_IF_ERROR(SubtractNumerics(last, first, arena, width));
    RETURN_IF_ERROR(SubtractNumerics(value, first, arena, bucket));
    RETURN_IF_ERROR(MultiplyNumerics(bucket, Value::MakeNumeric(count), arena, bucket));
    RETURN_IF_ERROR(DivideNumerics(bucket, width, arena, bucket));  // Rounds, as in PostgreSQL 15.
    RETURN_IF_ERROR(DivideNumericsTruncated(bucket, Value::MakeNumeric(1), arena, bucket));
    RETURN_IF_ERROR(AddNumerics(bucket, Value::MakeNumeric(1), arena, bucket));
  }
  return CastValue(context, bucket, {kInt4}, CastContext::kExplicit, result);
}

}  // namespace

void RegisterStatisticalFunctions(FunctionRegistry& registry) {
  const auto float_average = std::ranges::find(registry.FindOverloads("avg"), kFloat8,
                                               [](const FunctionDefinition& definition) {
                                                 return definition.function.result_type;
                                               })
                                 ->function.aggregate;
  for (const auto& [name, finalize] : {std::pair("var_pop", &FinalizeVariance<false, false>),
                                       {"var_samp", &FinalizeVariance<true, false>},
                                       {"stddev_pop", &FinalizeVariance<false, true>},
                                       {"stddev_samp", &FinalizeVariance<true, true>}}) {
    for (const TypeId type : {kInt2, kInt4, kInt8, kNumeric})
      registry.AddAggregate(name, {type}, kNumeric, {AccumulateSquares, finalize});
    registry.AddAggregate(name, {kFloat8}, kFloat8, {float_average.accumulate, finalize});
  }
  registry.AddAlias("variance", "var_samp");
  registry.AddAlias("stddev", "stddev_samp");
  constexpr TypeId kFractions = MakeArrayType(kFloat8);
  for (const TypeId type : {kFloat8, kInterval}) {
    registry.AddAggregate("percentile_cont", {kFloat8, type}, type,
                          {AccumulateSorted, FinalizePercentiles<true>, nullptr, CheckPercentile});
    registry.AddAggregate("percentile_cont", {kFractions, type}, MakeArrayType(type),
                          {AccumulateSorted, FinalizePercentiles<true>, nullptr, CheckPercentile});
  }
  registry.AddAggregate("percentile_disc", {kFloat8, kAnyElement}, kAnyElement,
                        {AccumulateSorted, FinalizePercentiles<false>, nullptr, CheckPercentile});
  registry.AddAggregate("percentile_disc", {kFractions, kAnyElement}, kAnyArray,
                        {AccumulateSorted, FinalizePercentiles<false>, nullptr, CheckPercentile});
  registry.AddAggregate("mode", {kAnyElement}, kAnyElement, {AccumulateSorted, FinalizeMode});
  for (const TypeId type : {kFloat8, kNumeric})
    registry.AddScalar("width_bucket", {type, type, type, kInt4}, kInt4, SelectBucket);
}

}  // namespace tallydb::sql

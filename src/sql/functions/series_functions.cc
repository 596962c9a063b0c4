#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/types/comparison.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

class SeriesGenerator final : public RowGenerator {
 public:
  SeriesGenerator(const Value& start, const Value& stop, const Value& step, int direction)
      : current_(start.CopyTo(constants_)),
        stop_(stop.CopyTo(constants_)),
        step_(step.CopyTo(constants_)),
        direction_(direction) {}

  Result<bool> GenerateRow(EvaluationContext& context, std::span<Value> row) override {
    if (std::exchange(has_started_, true)) RETURN_IF_ERROR(AdvanceCurrent(context));
    row[0] = current_;
    return !current_.IsNull() && CompareOrdered(CompareValues(current_, stop_), 0) != direction_;
  }

 private:
  // An integer series ends with NULL instead of an overflow.
  Status AdvanceCurrent(const EvaluationContext& context) {
    const Value previous = current_;
    if (IsIntegerType(previous.GetType())) {
      int64_t next = 0;
      current_ = __builtin_add_overflow(previous.GetInteger(), step_.GetInteger(), &next)
                     ? Value()
                     : Value::MakeInteger(previous.GetType(), next);
      return MakeOkStatus();
    }
    if (previous.GetType() != kNumeric) {
      return AddInterval(previous, GetInterval(step_), context.time_zone, current_);
    }
    std::swap(current_arena_, previous_arena_);
    current_arena_.Reset();
    return AddNumerics(previous, step_, current_arena_, current_);
  }

  Arena constants_;
  Arena current_arena_;
  Arena previous_arena_;
  Value current_;
  Value stop_;
  Value step_;
  int direction_;
  bool has_started_ = false;
};

GeneratorResult CreateSeries(EvaluationContext& /*context*/, Arguments arguments) {
  const TypeId type = arguments[0].GetType();
  if (GetTypeCategory(type) == 'D' && GetInfinitySign(arguments[0]) != 0) {
    return Status(StatusCode::kFeatureNotSupported,
                  "a series that starts at infinity is not supported");
  }
  for (const Value& argument : arguments) {
    if (type == kNumeric && !IsFinite(GetNumericKind(argument))) {
      return Status(StatusCode::kInvalidParameterValue, "series bounds and step must be finite");
    }
  }
  const Value step = arguments.size() > 2 ? arguments[2]
                     : type == kNumeric   ? Value::MakeNumeric(1)
                                          : Value::MakeInt4(1);
  const int direction = type == kNumeric ? CompareOrdered(GetNumericKind(step), NumericKind::kZero)
                        : IsIntegerType(type)
                            ? CompareOrdered<int64_t>(step.GetInteger(), 0)
                            : CompareOrdered<__int128>(GetInterval(step).GetSpan(), 0);
  if (direction == 0) {
    return Status(StatusCode::kInvalidParameterValue, "step size cannot equal zero");
  }
  return std::make_unique<SeriesGenerator>(arguments[0], arguments[1], step, direction);
}

}  // namespace

void RegisterSeriesFunctions(FunctionRegistry& registry) {
  for (const TypeId type : {kInt4, kInt8, kNumeric}) {
    registry.AddSetReturning("generate_series", {type, type}, type, CreateSeries);
    registry.AddSetReturning("generate_series", {type, type, type}, type, CreateSeries);
  }
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    registry.AddSetReturning("generate_series", {type, type, kInterval}, type, CreateSeries)
        .MarkStable();
  }
}

}  // namespace tallydb::sql

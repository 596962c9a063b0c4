// Date and time arithmetic, construction and the current time.

#include <cmath>

#include "sql/functions/registry.h"
#include "sql/types/comparison.h"
#include "sql/types/datetime.h"
#include "sql/types/time_zone.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

Volatility GetZoneVolatility(TypeId type) {
  return type == kTimestampTz ? Volatility::kStable : Volatility::kImmutable;
}

Status AddDays(const Value& date, int64_t day_count, Value& result) {
  if (GetInfinitySign(date) == 0)
    return StoreDateTime(kDate, date.GetInteger() + day_count, result);
  result = date;
  return MakeOkStatus();
}

// A date is converted to a timestamp first.
Status ShiftDateTime(const EvaluationContext& context, Value value, const Interval& interval,
                     Value& result) {
  if (value.GetType() == kDate) {
    RETURN_IF_ERROR(ConvertDateTime(value, kTimestamp, context.time_zone, value));
  }
  return AddInterval(value, interval, context.time_zone, result);
}

Result<__int128> SubtractFinite(const Value& left, const Value& right) {
  if (GetInfinitySign(left) != 0 || GetInfinitySign(right) != 0) {
    return MakeError(StatusCode::kDatetimeFieldOverflow, "cannot subtract infinite {}",
                     left.GetType() == kDate ? "dates" : "timestamps");
  }
  return __int128{left.GetInteger()} - right.GetInteger();
}

// PostgreSQL 15 returns a result that has overflowed.
Status CheckMicrosecondRange(__int128 microseconds) {
  if (microseconds == static_cast<int64_t>(microseconds)) return {};
  return {StatusCode::kFeatureNotSupported,
          "time arithmetic beyond 2^63 microseconds is not supported"};
}

// Moves whole days out of `microseconds`, so that both fields have the same sign.
Result<Interval> JustifyHours(int32_t months, __int128 microseconds) {
  return BuildInterval(months, microseconds / kMicrosecondsPerDay,
                       microseconds % kMicrosecondsPerDay);
}

// Subtracts field by field. Days are borrowed from the month of the earlier time.
Result<Interval> ComputeAge(const Value& left, const Value& right, const TimeZone& zone) {
  if (GetInfinitySign(left) != 0 || GetInfinitySign(right) != 0) {
    return Status(StatusCode::kFeatureNotSupported,
                  "age of an infinite timestamp is not supported");
  }
  ASSIGN_OR_RETURN(const __int128 difference, SubtractFinite(left, right));
  const int sign = difference < 0 ? -1 : 1;
  const LocalTime later = GetLocalTime(sign < 0 ? right : left, zone);
  const LocalTime earlier = GetLocalTime(sign < 0 ? left : right, zone);
  const absl::CivilMonth earlier_month(earlier.day);
  int64_t microseconds = later.microseconds - earlier.microseconds;
  int64_t days = later.day.day() - earlier.day.day();
  int64_t months = absl::CivilMonth(later.day) - earlier_month;
  if (microseconds < 0) {
    microseconds += kMicrosecondsPerDay;
    --days;
  }
  for (; days < 0; --months) {
    days += absl::CivilDay(earlier_month + 1) - absl::CivilDay(earlier_month);
  }
  return BuildInterval(months * sign, days * sign, microseconds * sign);
}

// Implements make_date, make_timestamp and make_timestamptz. A negative year is BC.
template <TypeId kType>
Status CallMakeDateTime(EvaluationContext& context, Arguments fields, Value& result) {
  const int64_t year = fields[0].GetInteger();
  const int64_t month = fields[1].GetInteger();
  const int64_t day = fields[2].GetInteger();
  LocalTime time{absl::CivilDay(year < 0 ? year + 1 : year, month, day)};
  bool is_valid = year != 0 && time.day.month() == month && time.day.day() == day;
  if (kType != kDate) {
    const int64_t hour = fields[3].GetInteger();
    const int64_t minute = fields[4].GetInteger();
    const double second = fields[5].GetFloat();
    is_valid &= hour >= 0 && minute >= 0 && minute < 60 && second >= 0 && second <= 60;
    if (is_valid) {
      time.microseconds = (hour * 60 + minute) * kMicrosecondsPerMinute + std::llrint(second * 1e6);
    }
  }
  if (!is_valid || time.microseconds > kMicrosecondsPerDay) {
    return MakeError(StatusCode::kDatetimeFieldOverflow,
                     "date/time field value out of range: {}-{:02}-{:02}", year, month, day);
  }
  return StoreLocalTime(kType, time, context.time_zone, result);
}

// The fields are years, months, weeks, days, hours, minutes and seconds; missing ones are zero.
Result<Interval> MakeIntervalFromFields(Arguments fields) {
  const auto get_field = [fields](size_t index) -> __int128 {
    return index < fields.size() ? fields[index].GetInteger() : 0;
  };
  const double microseconds = fields.size() > 6 ? std::rint(fields[6].GetFloat() * 1e6) : 0;
  if (!(std::abs(microseconds) < 0x1p63)) return MakeOutOfRangeError(kInterval);
  return BuildInterval(get_field(0) * kMonthsPerYear + get_field(1),
                       get_field(2) * 7 + get_field(3),
                       (get_field(4) * 60 + get_field(5)) * kMicrosecondsPerMinute +
                           static_cast<int64_t>(microseconds));
}

Status ConvertUnixSeconds(double seconds, Value& result) {
  if (std::isinf(seconds)) {
    result = MakeInfiniteDateTime(kTimestampTz, seconds < 0 ? -1 : 1);
    return MakeOkStatus();
  }
  if (!(std::abs(seconds) < 0x1p63)) return MakeOutOfRangeError(kTimestampTz);
  return StoreDateTime(
      kTimestampTz, static_cast<__int128>(std::rint((seconds - kUnixSecondsAt2000) * 1e6)), result);
}

Status BinTimestamp(const Interval& stride, const Value& source, const Value& origin,
                    Value& result) {
  result = source;
  if (GetInfinitySign(source) != 0) return MakeOkStatus();
  if (stride.months != 0) {
    return {StatusCode::kFeatureNotSupported,
            "timestamps cannot be binned into intervals containing months or years"};
  }
  if (stride.GetSpan() <= 0 || stride.GetSpan() > INT64_MAX) {
    return {StatusCode::kDatetimeFieldOverflow, "stride must be greater than zero and in range"};
  }
  ASSIGN_OR_RETURN(const __int128 difference, SubtractFinite(source, origin));
  if (difference != static_cast<int64_t>(difference)) return MakeOutOfRangeError(kInterval);
  return StoreDateTime(
      source.GetType(),
      source.GetInteger() - GetFloorRemainder(difference, static_cast<int64_t>(stride.GetSpan())),
      result);
}

// Implements AT TIME ZONE, which turns each timestamp type into the other.
Status CallTimeZone(EvaluationContext& /*context*/, Arguments arguments, Value& result) {
  TimeZone zone;
  if (arguments[0].GetType() != kInterval) {
    ASSIGN_OR_RETURN(zone, ParseZoneSpecification(arguments[0].GetBytes()));
  } else if (const Interval offset = GetInterval(arguments[0]);
             offset.months == 0 && offset.days == 0 &&
             offset.microseconds / kMicrosecondsPerDay == 0) {
    zone = TimeZone::FromOffset(static_cast<int>(offset.microseconds / kMicrosecondsPerSecond));
  } else {
    return {StatusCode::kInvalidParameterValue, "an interval time zone must be less than a day"};
  }
  return ConvertDateTime(
      arguments[1], arguments[1].GetType() == kTimestamp ? kTimestampTz : kTimestamp, zone, result);
}

template <TypeId kType>
Status CallCurrentTime(EvaluationContext& context, Arguments precision, Value& result) {
  const Type type{
      kType, precision.empty() ? kNoTypeModifier : static_cast<int32_t>(precision[0].GetInteger())};
  return CastValue(context, Value::MakeInteger(kTimestampTz, context.transaction_timestamp), type,
                   CastContext::kExplicit, result);
}

template <TypeId kType>
void RegisterShifts(FunctionRegistry& registry) {
  constexpr TypeId kResultType = kType == kDate ? kTimestamp : kType;
  const auto add_operator = [&](std::string_view name, const FunctionRegistry::Types& types,
                                auto lambda) {
    registry.Add<kResultType>(name, types, lambda).SetVolatility(GetZoneVolatility(kType));
  };
  add_operator("+", {kType, kInterval},
               [](EvaluationContext& context, const Value& value, Interval interval,
                  Value& result) { return ShiftDateTime(context, value, interval, result); });
  add_operator("+", {kInterval, kType},
               [](EvaluationContext& context, Interval interval, const Value& value,
                  Value& result) { return ShiftDateTime(context, value, interval, result); });
  add_operator(
      "-", {kType, kInterval},
      [](EvaluationContext& context, const Value& value, Interval interval, Value& result) {
        ASSIGN_OR_RETURN(const Interval negated, SubtractIntervals({}, interval));
        return ShiftDateTime(context, value, negated, result);
      });
  registry.Add<kBool>("isfinite", {kType},
                      [](const Value& value) { return GetInfinitySign(value) == 0; });
}

template <TypeId kType>
void RegisterTimestampFunctions(FunctionRegistry& registry) {
  RegisterShifts<kType>(registry);
  registry.Add<kInterval>(
      "-", {kType, kType}, [](const Value& left, const Value& right) -> Result<Interval> {
        ASSIGN_OR_RETURN(const __int128 difference, SubtractFinite(left, right));
        RETURN_IF_ERROR(CheckMicrosecondRange(difference));
        return JustifyHours(0, difference);
      });
  registry
      .Add<kInterval>("age", {kType, kType},
                      [](EvaluationContext& context, const Value& left, const Value& right) {
                        return ComputeAge(left, right, context.time_zone);
                      })
      .SetVolatility(GetZoneVolatility(kType));
  registry
      .Add<kInterval>("age", {kType},
                      [](EvaluationContext& context, const Value& value) -> Result<Interval> {
                        Value today;
                        RETURN_IF_ERROR(CallCurrentTime<kDate>(context, {}, today));
                        RETURN_IF_ERROR(ConvertDateTime(today, kType, context.time_zone, today));
                        return ComputeAge(today, value, context.time_zone);
                      })
      .MarkStable();
  registry.Add<kType>("date_bin", {kInterval, kType, kType},
                      [](Interval stride, const Value& source, const Value& origin, Value& result) {
                        return BinTimestamp(stride, source, origin, result);
                      });
  for (const TypeId zone_type : {kText, kInterval}) {
    registry.AddScalar("timezone", {zone_type, kType},
                       kType == kTimestamp ? kTimestampTz : kTimestamp, CallTimeZone);
  }
  registry
      .AddScalar(kType == kTimestamp ? "make_timestamp" : "make_timestamptz",
                 {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8}, kType, CallMakeDateTime<kType>)
      .SetVolatility(GetZoneVolatility(kType));
  for (const FunctionRegistry::Types& types : {FunctionRegistry::Types(), {kInt4}}) {
    registry
        .AddScalar(kType == kTimestamp ? "localtimestamp" : "current_timestamp", types, kType,
                   CallCurrentTime<kType>)
        .MarkStable();
  }
}

Result<int64_t> WrapTime(__int128 microseconds) {
  RETURN_IF_ERROR(CheckMicrosecondRange(microseconds));
  return static_cast<int64_t>(GetFloorRemainder(microseconds, kMicrosecondsPerDay));
}

Status CallMakeTime(EvaluationContext& context, Arguments fields, Value& result) {
  constexpr Value kOne = Value::MakeInt4(1);
  const Value all_fields[] = {kOne, kOne, kOne, fields[0], fields[1], fields[2]};
  return CallMakeDateTime<kTime>(context, all_fields, result);
}

void RegisterTimeFunctions(FunctionRegistry& registry) {
  registry.Add<kTime>("+", {kTime, kInterval}, [](int64_t time, Interval interval) {
    return WrapTime(__int128{time} + interval.microseconds);
  });
  registry.Add<kTime>("+", {kInterval, kTime}, [](Interval interval, int64_t time) {
    return WrapTime(__int128{time} + interval.microseconds);
  });
  registry.Add<kTime>("-", {kTime, kInterval}, [](int64_t time, Interval interval) {
    return WrapTime(__int128{time} - interval.microseconds);
  });
  registry.Add<kInterval>("-", {kTime, kTime}, [](int64_t left, int64_t right) {
    return BuildInterval(0, 0, left - right);
  });
  registry.Add<kTimestamp>(
      "+", {kDate, kTime},
      [](EvaluationContext& context, const Value& date, int64_t time, Value& result) {
        return ShiftDateTime(context, date, {time}, result);
      });
  registry.Add<kTimestamp>(
      "+", {kTime, kDate},
      [](EvaluationContext& context, int64_t time, const Value& date, Value& result) {
        return ShiftDateTime(context, date, {time}, result);
      });
  registry.AddScalar("make_time", {kInt4, kInt4, kFloat8}, kTime, CallMakeTime);
  for (const FunctionRegistry::Types& types : {FunctionRegistry::Types(), {kInt4}})
    registry.AddScalar("localtime", types, kTime, CallCurrentTime<kTime>).MarkStable();
}

void RegisterIntervalFunctions(FunctionRegistry& registry) {
  registry.Add<kInterval>("+", {kInterval, kInterval},
                          [](Interval left, Interval right) { return AddIntervals(left, right); });
  registry.Add<kInterval>("-", {kInterval, kInterval}, [](Interval left, Interval right) {
    return SubtractIntervals(left, right);
  });
  registry.Add<kInterval>("-", {kInterval},
                          [](Interval interval) { return SubtractIntervals({}, interval); });
  registry.Add<kInterval>("*", {kInterval, kFloat8}, [](Interval interval, double factor) {
    return ScaleInterval(interval, factor, 1);
  });
  registry.Add<kInterval>("*", {kFloat8, kInterval}, [](double factor, Interval interval) {
    return ScaleInterval(interval, factor, 1);
  });
  registry.Add<kInterval>("/", {kInterval, kFloat8}, [](Interval interval, double divisor) {
    return ScaleInterval(interval, 1, divisor);
  });
  registry.Add<kInterval>("justify_hours", {kInterval}, [](Interval interval) {
    return JustifyHours(interval.months, Interval{interval.microseconds, interval.days}.GetSpan());
  });
  registry.Add<kInterval>("justify_days", {kInterval}, [](Interval interval) {
    const int64_t days = int64_t{interval.months} * kDaysPerMonth + interval.days;
    return BuildInterval(days / kDaysPerMonth, days % kDaysPerMonth, interval.microseconds);
  });
  registry.Add<kInterval>("justify_interval", {kInterval}, [](Interval interval) {
    const __int128 days = interval.GetSpan() / kMicrosecondsPerDay;
    return BuildInterval(days / kDaysPerMonth, days % kDaysPerMonth,
                         interval.GetSpan() % kMicrosecondsPerDay);
  });
  constexpr Value kZero = Value::MakeInt4(0);
  static constexpr NamedParameter kFields[] = {{"years", kZero},
                                               {"months", kZero},
                                               {"weeks", kZero},
                                               {"days", kZero},
                                               {"hours", kZero},
                                               {"mins", kZero},
                                               {"secs", Value::MakeFloat8(0)}};
  const auto make_interval = [](Arguments fields) { return MakeIntervalFromFields(fields); };
  FunctionRegistry::Types types;
  for (const NamedParameter& field : kFields) {
    registry.Add<kInterval>("make_interval", types, make_interval);
    types.push_back(field.default_value.GetType());
  }
  registry.Add<kInterval>("make_interval", types, make_interval).named_parameters = kFields;
}

// Each pair of arguments is a half-open period: two ends in any order, or a start and a length.
Status TestOverlap(EvaluationContext& context, Arguments arguments, Value& result) {
  std::pair<Value, Value> periods[] = {{arguments[0], arguments[1]}, {arguments[2], arguments[3]}};
  for (auto& [start, end] : periods) {
    if (end.GetType() == kInterval) {
      const Interval length = GetInterval(std::exchange(end, Value()));
      if (!start.IsNull()) RETURN_IF_ERROR(AddInterval(start, length, context.time_zone, end));
    }
    if (start.IsNull() || (!end.IsNull() && CompareValues(start, end) > 0)) std::swap(start, end);
  }
  result = Value();
  auto& [earlier, later] = periods;
  if (earlier.first.IsNull() || later.first.IsNull()) return MakeOkStatus();
  const int order = CompareValues(earlier.first, later.first);
  if (order > 0) std::swap(earlier, later);
  if (earlier.second.IsNull()) return MakeOkStatus();
  if (order != 0 && CompareValues(later.first, earlier.second) < 0) {
    result = Value::MakeBool(true);
  } else if (!later.second.IsNull()) {
    result = Value::MakeBool(order == 0);
  }
  return MakeOkStatus();
}

}  // namespace

void RegisterDateTimeFunctions(FunctionRegistry& registry) {
  registry.AddScalar("overlaps", {kTime, kTime, kTime, kTime}, kBool, TestOverlap).AcceptNulls();
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    for (const auto& [first, second] :
         {std::pair(type, type), {type, kInterval}, {kInterval, type}, {kInterval, kInterval}}) {
      FunctionDefinition& definition =
          registry.AddScalar("overlaps", {type, first, type, second}, kBool, TestOverlap)
              .AcceptNulls();
      if (type == kTimestampTz && (first == kInterval || second == kInterval))
        definition.MarkStable();
    }
  }
  registry.Add<kBool>("isfinite", {kInterval}, [] { return true; });
  RegisterTimestampFunctions<kTimestamp>(registry);
  RegisterTimestampFunctions<kTimestampTz>(registry);
  RegisterIntervalFunctions(registry);

  RegisterTimeFunctions(registry);
  RegisterShifts<kDate>(registry);
  registry.Add<kDate>("+", {kDate, kInt4}, [](const Value& date, int64_t count, Value& result) {
    return AddDays(date, count, result);
  });
  registry.Add<kDate>("+", {kInt4, kDate}, [](int64_t count, const Value& date, Value& result) {
    return AddDays(date, count, result);
  });
  registry.Add<kDate>("-", {kDate, kInt4}, [](const Value& date, int64_t count, Value& result) {
    return AddDays(date, -count, result);
  });
  registry.Add<kInt4>("-", {kDate, kDate}, [](const Value& left, const Value& right) {
    return SubtractFinite(left, right);
  });
  registry.AddScalar("make_date", {kInt4, kInt4, kInt4}, kDate, CallMakeDateTime<kDate>);
  registry.Add<kTimestampTz>("to_timestamp", {kFloat8}, [](double seconds, Value& result) {
    return ConvertUnixSeconds(seconds, result);
  });
  registry.AddScalar("current_date", {}, kDate, CallCurrentTime<kDate>).MarkStable();
  registry
      .Add<kTimestampTz>("now", {},
                         [](EvaluationContext& context) { return context.transaction_timestamp; })
      .MarkStable();
  registry.AddAlias("transaction_timestamp", "now");
  registry
      .Add<kTimestampTz>("statement_timestamp", {},
                         [](EvaluationContext& context) { return context.statement_timestamp; })
      .MarkStable();
  registry
      .Add<kTimestampTz>("clock_timestamp", {},
                         [] { return ConvertToTimestamp(GetSystemWallTime()); })
      .MarkVolatile();
}

}  // namespace tallydb::sql

// extract, date_part and date_trunc.

#include "sql/functions/registry.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"
#include "sql/types/strings.h"
#include "sql/types/time_zone.h"

namespace tallydb::sql {
namespace {

using enum TypeId;
using enum TimeUnit;

// The value of a field: count / 10^scale.
struct DateTimeField {
  __int128 count = 0;
  int scale = 0;
};

Status MakeUnsupportedUnitError(std::string_view name, TypeId type) {
  return MakeError(StatusCode::kFeatureNotSupported, "unit \"{}\" not supported for type {}", name,
                   FormatType(type));
}

Result<TimeUnit> ParseUnit(std::string_view name, TypeId type) {
  const std::string lowercase_name = ConvertToLowercase(name);
  if (const std::optional<TimeUnit> unit = FindTimeUnit(lowercase_name)) return *unit;
  for (const std::string_view unsupported_name :
       {"j", "jd", "julian", "timezone_h", "timezone_m"}) {
    if (lowercase_name == unsupported_name) return MakeUnsupportedUnitError(name, type);
  }
  return MakeError(StatusCode::kInvalidParameterValue, "unit \"{}\" not recognized for type {}",
                   name, FormatType(type));
}

// Requires unit <= kHour.
DateTimeField GetClockField(TimeUnit unit, int64_t microseconds) {
  if (unit == kHour) return {microseconds / kMicrosecondsPerHour};
  if (unit == kMinute) return {microseconds / kMicrosecondsPerMinute % 60};
  return {microseconds % kMicrosecondsPerMinute, unit == kSecond        ? 6
                                                 : unit == kMillisecond ? 3
                                                                        : 0};
}

std::optional<DateTimeField> GetIntervalField(TimeUnit unit, const Interval& interval) {
  if (unit <= kHour) return GetClockField(unit, interval.microseconds);
  if (unit == kDay) return DateTimeField{interval.days};
  if (unit == kMonth) return DateTimeField{interval.months % kMonthsPerYear};
  if (unit == kQuarter) return DateTimeField{interval.months % kMonthsPerYear / 3 + 1};
  if (unit >= kYear && unit <= kMillennium) {
    return DateTimeField{interval.months / GetUnitLength(unit).months};
  }
  if (unit != kEpoch) return std::nullopt;
  // A whole year counts as 365.25 days instead of 360.
  constexpr __int128 kExtraMicrosecondsPerYear = kMicrosecondsPerDay * 21 / 4;
  return DateTimeField{
      interval.GetSpan() + interval.months / kMonthsPerYear * kExtraMicrosecondsPerYear, 6};
}

// Numbers the periods of `year_count` years from 1 AD; there is no period 0.
int64_t GetPeriodNumber(int64_t year, int64_t year_count) {
  const int64_t index = DivideFloor(year - 1, year_count);
  return index >= 0 ? index + 1 : index;
}

std::optional<DateTimeField> GetDateTimeField(TimeUnit unit, TypeId type, const LocalTime& time) {
  const int iso_weekday = static_cast<int>(absl::GetWeekday(time.day)) + 1;
  if (unit <= kHour) {
    return type == kDate ? std::nullopt : std::optional(GetClockField(unit, time.microseconds));
  }
  if (unit >= kTimeZone && type != kTimestampTz) return std::nullopt;
  switch (unit) {
    case kDay:
      return DateTimeField{time.day.day()};
    case kWeek:
      return DateTimeField{GetIsoWeek(time.day).week};
    case kMonth:
      return DateTimeField{time.day.month()};
    case kQuarter:
      return DateTimeField{(time.day.month() + 2) / 3};
    case kDecade:
      return DateTimeField{DivideFloor(time.day.year(), 10)};
    case kDayOfWeek:
      return DateTimeField{iso_weekday % 7};
    case kIsoDayOfWeek:
      return DateTimeField{iso_weekday};
    case kDayOfYear:
      return DateTimeField{absl::GetYearDay(time.day)};
    case kIsoYear:
      return DateTimeField{GetPeriodNumber(GetIsoWeek(time.day).year, 1)};
    case kTimeZone:
      return DateTimeField{time.utc_offset_seconds};
    case kTimeZoneHour:
      return DateTimeField{time.utc_offset_seconds / 3600};
    case kTimeZoneMinute:
      return DateTimeField{time.utc_offset_seconds / 60 % 60};
    case kEpoch: {
      const __int128 seconds =
          absl::CivilSecond(time.day) - absl::CivilSecond() - time.utc_offset_seconds;
      if (type == kDate) return DateTimeField{seconds};
      return DateTimeField{seconds * kMicrosecondsPerSecond + time.microseconds, 6};
    }
    default:
      return DateTimeField{
          GetPeriodNumber(time.day.year(), GetUnitLength(unit).months / kMonthsPerYear)};
  }
}

Status CallExtract(EvaluationContext& context, Arguments arguments, Value& result) {
  const Value& value = arguments[1];
  const TypeId type = value.GetType();
  ASSIGN_OR_RETURN(const TimeUnit unit, ParseUnit(arguments[0].GetBytes(), type));
  const int infinity_sign = type == kInterval ? 0 : GetInfinitySign(value);
  if (infinity_sign != 0 && type != kDate && unit >= kTimeZone) {
    result = Value();
    return MakeOkStatus();
  }
  const std::optional<DateTimeField> field =
      type == kInterval
          ? GetIntervalField(unit, GetInterval(value))
          : GetDateTimeField(
                unit, type,
                infinity_sign != 0 ? LocalTime() : GetLocalTime(value, context.time_zone));
  if (!field) return MakeUnsupportedUnitError(arguments[0].GetBytes(), type);
  if (infinity_sign == 0) {
    result = MakeNumericFromInteger(field->count, field->scale, *context.arena);
  } else if ((unit >= kYear && unit <= kMillennium) || unit == kIsoYear || unit == kEpoch) {
    result = MakeNonFiniteNumeric(infinity_sign > 0 ? NumericKind::kInfinity
                                                    : NumericKind::kNegativeInfinity);
  } else {
    result = Value();
  }
  return MakeOkStatus();
}

// date_part adds the parts of a fractional field as doubles, so it can differ from the nearest one.
double SumIntervalSeconds(const Interval& interval) {
  constexpr double kDaySeconds = 86'400;
  const int32_t year_count = interval.months / kMonthsPerYear;
  return static_cast<double>(interval.microseconds) / 1e6 + 365.25 * kDaySeconds * year_count +
         kDaysPerMonth * kDaySeconds * (interval.months % kMonthsPerYear) +
         kDaySeconds * interval.days;
}

std::optional<double> ComputeFractionalField(TimeUnit unit, const Value& value,
                                             const TimeZone& zone) {
  const bool is_interval = value.GetType() == kInterval;
  if (!is_interval && GetInfinitySign(value) != 0) return std::nullopt;
  if (unit == kEpoch) {
    if (is_interval) return SumIntervalSeconds(GetInterval(value));
    constexpr int64_t kOffset = kUnixSecondsAt2000 * kMicrosecondsPerSecond;
    const int64_t timestamp = value.GetInteger();
    return (timestamp < INT64_MAX - kOffset ? static_cast<double>(timestamp + kOffset)
                                            : static_cast<double>(timestamp) + kOffset) /
           1e6;
  }
  if (unit != kSecond && unit != kMillisecond) return std::nullopt;
  const int64_t time =
      is_interval ? GetInterval(value).microseconds : GetLocalTime(value, zone).microseconds;
  const std::ldiv_t seconds = std::ldiv(time % kMicrosecondsPerMinute, kMicrosecondsPerSecond);
  const double units_per_second = unit == kSecond ? 1 : 1000;
  return static_cast<double>(seconds.quot) * units_per_second +
         static_cast<double>(seconds.rem) / (1e6 / units_per_second);
}

Status CallDatePart(EvaluationContext& context, Arguments arguments, Value& result) {
  Value converted[] = {arguments[0], arguments[1]};
  if (arguments[1].GetType() == kDate) {
    RETURN_IF_ERROR(ConvertDateTime(arguments[1], kTimestamp, context.time_zone, converted[1]));
  }
  ASSIGN_OR_RETURN(const TimeUnit unit, ParseUnit(arguments[0].GetBytes(), converted[1].GetType()));
  if (const std::optional<double> field =
          ComputeFractionalField(unit, converted[1], context.time_zone)) {
    result = Value::MakeFloat8(*field);
    return MakeOkStatus();
  }
  RETURN_IF_ERROR(CallExtract(context, converted, result));
  return CastValue(context, result, {kFloat8}, CastContext::kImplicit, result);
}

// The fields of a time are those of the interval since midnight.
template <auto kFunction>
Status CallWithTime(EvaluationContext& context, Arguments arguments, Value& result) {
  ASSIGN_OR_RETURN(const TimeUnit unit, ParseUnit(arguments[0].GetBytes(), kTime));
  if (unit > kHour && unit != kEpoch)
    return MakeUnsupportedUnitError(arguments[0].GetBytes(), kTime);
  const Value converted[] = {arguments[0],
                             MakeInterval({arguments[1].GetInteger()}, *context.arena)};
  return kFunction(context, Arguments(converted), result);
}

// Requires kDay <= unit <= kMillennium.
absl::CivilDay TruncateDay(absl::CivilDay day, TimeUnit unit) {
  if (unit == kDay) return day;
  if (unit == kWeek) return day - static_cast<int>(absl::GetWeekday(day));
  // A century or a millennium starts in a year that ends with 1.
  const absl::CivilMonth origin(unit > kDecade ? 1 : 0, 1);
  const absl::CivilMonth month(day);
  return absl::CivilDay(month - GetFloorRemainder(month - origin, GetUnitLength(unit).months));
}

Status CallDateTrunc(EvaluationContext& context, Arguments arguments, Value& result) {
  const Value& value = arguments[1];
  const TypeId type = value.GetType();
  result = value;
  if (type != kInterval && GetInfinitySign(value) != 0) return MakeOkStatus();
  ASSIGN_OR_RETURN(const TimeUnit unit, ParseUnit(arguments[0].GetBytes(), type));
  if (unit > kMillennium || (type == kInterval && unit == kWeek)) {
    return MakeUnsupportedUnitError(arguments[0].GetBytes(), type);
  }
  if (type == kInterval) {
    result = MakeInterval(TruncateInterval(GetInterval(value), unit), *context.arena);
    return MakeOkStatus();
  }
  TimeZone zone = context.time_zone;
  if (arguments.size() > 2) {
    ASSIGN_OR_RETURN(zone, ParseZoneSpecification(arguments[2].GetBytes()));
  }
  const LocalTime time = GetLocalTime(value, zone);
  if (unit >= kDay) return StoreLocalTime(type, {TruncateDay(time.day, unit)}, zone, result);
  return StoreDateTime(
      type, value.GetInteger() - time.microseconds % GetUnitLength(unit).microseconds, result);
}

}  // namespace

void RegisterDateTimeFieldFunctions(FunctionRegistry& registry) {
  for (const TypeId type : {kDate, kTimestamp, kTimestampTz, kInterval}) {
    const Volatility volatility =
        type == kTimestampTz ? Volatility::kStable : Volatility::kImmutable;
    registry.AddScalar("extract", {kText, type}, kNumeric, CallExtract).SetVolatility(volatility);
    registry.AddScalar("date_part", {kText, type}, kFloat8, CallDatePart).SetVolatility(volatility);
    if (type == kDate) continue;
    registry.AddScalar("date_trunc", {kText, type}, type, CallDateTrunc).SetVolatility(volatility);
  }
  registry.AddScalar("extract", {kText, kTime}, kNumeric, CallWithTime<CallExtract>);
  registry.AddScalar("date_part", {kText, kTime}, kFloat8, CallWithTime<CallDatePart>);

  registry.AddScalar("date_trunc", {kText, kTimestampTz, kText}, kTimestampTz, CallDateTrunc);
}

}  // namespace tallydb::sql

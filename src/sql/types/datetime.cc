#include "sql/types/datetime.h"

#include <algorithm>
#include <chrono>

#include "sql/types/errors.h"
#include "sql/types/integer.h"
#include "sql/types/strings.h"
#include "sql/types/time_zone.h"

namespace tallydb::sql {
namespace {

constexpr absl::CivilDay kEpochDay(2000, 1, 1);
// PostgreSQL's ranges, in days since kEpochDay. The ends are exclusive.
constexpr int64_t kFirstDay = absl::CivilDay(-4713, 11, 24) - kEpochDay;
constexpr int64_t kDateEndDay = absl::CivilDay(5874898, 1, 1) - kEpochDay;
constexpr int64_t kTimestampEndDay = absl::CivilDay(294277, 1, 1) - kEpochDay;

// Equals kEpochDay + day_count, which Abseil computes in a loop over years and months. std::chrono
// takes constant time but has 16-bit years, so it gets the day within the 400-year cycle.
absl::CivilDay ConvertToCivilDay(int64_t day_count) {
  constexpr int64_t kDaysPerCycle = 146'097;
  const std::chrono::year_month_day date(
      std::chrono::sys_days(std::chrono::year(2000) / 1 / 1) +
      std::chrono::days(GetFloorRemainder(day_count, kDaysPerCycle)));
  return absl::CivilDay(static_cast<int>(date.year()) + DivideFloor(day_count, kDaysPerCycle) * 400,
                        static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()));
}

void AppendUtcOffset(int offset_seconds, DateTimeStyle style, std::string& output) {
  const int magnitude = std::abs(offset_seconds);
  AppendZeroPadded(magnitude / 3600, 2, output += offset_seconds < 0 ? '-' : '+');
  if (magnitude % 3600 != 0 || style == DateTimeStyle::kJson) {
    AppendZeroPadded(magnitude / 60 % 60, 2, output += ':');
  }
  if (magnitude % 60 != 0) AppendZeroPadded(magnitude % 60, 2, output += ':');
}

}  // namespace

int GetInfinitySign(const Value& value) {
  if (value.GetInteger() == MakeInfiniteDateTime(value.GetType(), 1).GetInteger()) return 1;
  return value.GetInteger() == MakeInfiniteDateTime(value.GetType(), -1).GetInteger() ? -1 : 0;
}

Value MakeInfiniteDateTime(TypeId type, int sign) {
  if (type == TypeId::kDate) {
    return Value::MakeInteger(type, sign > 0 ? kDateInfinity : kDateNegativeInfinity);
  }
  return Value::MakeInteger(type, sign > 0 ? kTimestampInfinity : kTimestampNegativeInfinity);
}

LocalTime GetLocalTime(const Value& value, const TimeZone& zone) {
  if (value.GetType() == TypeId::kDate) return {ConvertToCivilDay(value.GetInteger())};
  int offset_seconds = 0;
  if (value.GetType() == TypeId::kTimestampTz) {
    const int64_t seconds =
        DivideFloor(value.GetInteger(), kMicrosecondsPerSecond) + kUnixSecondsAt2000;
    offset_seconds = zone.GetOffsetSeconds(seconds);
  }
  const int64_t local = value.GetInteger() + offset_seconds * kMicrosecondsPerSecond;
  return {ConvertToCivilDay(DivideFloor(local, kMicrosecondsPerDay)),
          GetFloorRemainder(local, kMicrosecondsPerDay), offset_seconds};
}

IsoWeek GetIsoWeek(absl::CivilDay day) {
  // A week belongs to the year of its Thursday.
  const absl::CivilDay thursday = day - static_cast<int>(absl::GetWeekday(day)) + 3;
  return {thursday.year(), (absl::GetYearDay(thursday) + 6) / 7};
}

Status StoreDateTime(TypeId type, __int128 count, Value& result) {
  const bool is_in_range = type == TypeId::kDate
                               ? count >= kFirstDay && count < kDateEndDay
                               : count >= __int128{kFirstDay} * kMicrosecondsPerDay &&
                                     count < __int128{kTimestampEndDay} * kMicrosecondsPerDay;
  if (!is_in_range) return MakeOutOfRangeError(type);
  result = Value::MakeInteger(type, static_cast<int64_t>(count));
  return MakeOkStatus();
}

Status StoreLocalTime(TypeId type, const LocalTime& time, const TimeZone& zone, Value& result) {
  if (type == TypeId::kTime) {
    if (time.microseconds < 0 || time.microseconds > kMicrosecondsPerDay)
      return {StatusCode::kDatetimeFieldOverflow, "time out of range"};
    result = Value::MakeInteger(type, time.microseconds);
    return MakeOkStatus();
  }
  const __int128 days = time.day - kEpochDay;
  if (type == TypeId::kDate) return StoreDateTime(type, days, result);
  if (type == TypeId::kTimestamp) {
    return StoreDateTime(type, days * kMicrosecondsPerDay + time.microseconds, result);
  }
  const absl::CivilSecond local =
      absl::CivilSecond(time.day) + DivideFloor(time.microseconds, kMicrosecondsPerSecond);
  const __int128 unix_seconds = zone.ConvertToUnixSeconds(local);
  return StoreDateTime(type,
                       (unix_seconds - kUnixSecondsAt2000) * kMicrosecondsPerSecond +
                           GetFloorRemainder(time.microseconds, kMicrosecondsPerSecond),
                       result);
}

Status ConvertDateTime(const Value& value, TypeId target, const TimeZone& zone, Value& result) {
  if (const int sign = GetInfinitySign(value); sign != 0) {
    result = MakeInfiniteDateTime(target, sign);
    return MakeOkStatus();
  }
  return StoreLocalTime(target, GetLocalTime(value, zone), zone, result);
}

Status AddInterval(const Value& timestamp, const Interval& interval, const TimeZone& zone,
                   Value& result) {
  const TypeId type = timestamp.GetType();
  result = timestamp;
  if (GetInfinitySign(result) != 0) return MakeOkStatus();
  if (interval.months != 0) {
    LocalTime time = GetLocalTime(result, zone);
    const absl::CivilMonth month = absl::CivilMonth(time.day) + interval.months;
    time.day =
        std::min(absl::CivilDay(month) + (time.day.day() - 1), absl::CivilDay(month + 1) - 1);
    RETURN_IF_ERROR(StoreLocalTime(type, time, zone, result));
  }
  if (interval.days != 0) {
    LocalTime time = GetLocalTime(result, zone);
    time.day += interval.days;
    RETURN_IF_ERROR(StoreLocalTime(type, time, zone, result));
  }
  return StoreDateTime(type, __int128{result.GetInteger()} + interval.microseconds, result);
}

void AppendDateTimeText(const Value& value, const TimeZone& zone, DateTimeStyle style,
                        std::string& output) {
  if (const int sign = GetInfinitySign(value); sign != 0) {
    output += sign > 0 ? "infinity" : "-infinity";
    return;
  }
  const LocalTime time = GetLocalTime(value, zone);
  const int64_t year = time.day.year();
  AppendZeroPadded(year > 0 ? year : 1 - year, 4, output);
  AppendZeroPadded(time.day.month(), 2, output += '-');
  AppendZeroPadded(time.day.day(), 2, output += '-');
  if (value.GetType() != TypeId::kDate) {
    output += style == DateTimeStyle::kJson ? 'T' : ' ';
    AppendClockTime(time.microseconds, output);
  }
  if (value.GetType() == TypeId::kTimestampTz) {
    AppendUtcOffset(time.utc_offset_seconds, style, output);
  }
  if (year <= 0) output += " BC";
}

}  // namespace tallydb::sql

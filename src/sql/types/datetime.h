#pragma once

// date, timestamp and timestamptz in the proleptic Gregorian calendar. Civil years are
// astronomical: year 0 is 1 BC.

#include <absl/time/civil_time.h>
#include <absl/time/time.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types/evaluation_context.h"
#include "sql/types/interval.h"
#include "sql/types/value.h"

namespace tallydb::sql {

inline constexpr int64_t kDateInfinity = INT32_MAX;
inline constexpr int64_t kDateNegativeInfinity = INT32_MIN;
inline constexpr int64_t kTimestampInfinity = INT64_MAX;
inline constexpr int64_t kTimestampNegativeInfinity = INT64_MIN;

inline constexpr std::string_view kMonthNames[] = {"January",   "February", "March",    "April",
                                                   "May",       "June",     "July",     "August",
                                                   "September", "October",  "November", "December"};
// In the order of absl::Weekday.
inline constexpr std::string_view kWeekdayNames[] = {"Monday", "Tuesday",  "Wednesday", "Thursday",
                                                     "Friday", "Saturday", "Sunday"};

// Returns 1 for infinity, -1 for -infinity and 0 for a finite date, timestamp or timestamptz.
int GetInfinitySign(const Value& value);
Value MakeInfiniteDateTime(TypeId type, int sign);

// A calendar date and a time of day.
struct LocalTime {
  absl::CivilDay day;
  int64_t microseconds = 0;    // Since midnight.
  int utc_offset_seconds = 0;  // East of Greenwich; 0 unless the source was a timestamptz.
};

// Requires a finite date, timestamp or timestamptz. Only a timestamptz depends on `zone`.
LocalTime GetLocalTime(const Value& value, const TimeZone& zone);

struct IsoWeek {
  int64_t year = 0;
  int week = 0;
};

IsoWeek GetIsoWeek(absl::CivilDay day);

// The inverse of GetLocalTime; ignores time.utc_offset_seconds. A local time that `zone` skips or
// repeats is resolved as in PostgreSQL. Fails with 22008 outside the range of `type`, which can
// also be time.
Status StoreLocalTime(TypeId type, const LocalTime& time, const TimeZone& zone, Value& result);

// Stores days (date) or microseconds since 2000-01-01. Fails with 22008 outside the finite range.
Status StoreDateTime(TypeId type, __int128 count, Value& result);

// Converts between date, timestamp and timestamptz.
Status ConvertDateTime(const Value& value, TypeId target, const TimeZone& zone, Value& result);

// Adds months, then days, in local time, and then microseconds, to a timestamp or timestamptz.
Status AddInterval(const Value& timestamp, const Interval& interval, const TimeZone& zone,
                   Value& result);

Status ParseDateTime(const EvaluationContext& context, TypeId type, std::string_view text,
                     Value& result);

enum class DateTimeStyle : uint8_t { kSql, kJson };

void AppendDateTimeText(const Value& value, const TimeZone& zone, DateTimeStyle style,
                        std::string& output);

}  // namespace tallydb::sql

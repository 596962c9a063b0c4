#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/value.h"

namespace tallydb::sql {

inline constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
inline constexpr int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
inline constexpr int64_t kMicrosecondsPerDay = 24 * kMicrosecondsPerHour;
inline constexpr int kDaysPerMonth = 30;  // Where an interval has no calendar to refer to.
inline constexpr int kMonthsPerYear = 12;

// The modifier of interval is a field mask shifted left by 16 bits, plus a precision.
inline constexpr int32_t kAllIntervalFields = 0x7FFF;
inline constexpr int32_t kFullIntervalPrecision = 0xFFFF;

struct Interval {
  int64_t microseconds = 0;
  int32_t days = 0;
  int32_t months = 0;

  // Returns the length in microseconds by which intervals are compared.
  __int128 GetSpan() const {
    return (__int128{months} * kDaysPerMonth + days) * kMicrosecondsPerDay + microseconds;
  }
};

// The bytes of the value are PostgreSQL's binary format: the three fields, big-endian.
Value MakeInterval(const Interval& interval, Arena& arena);
Interval GetInterval(const Value& value);

// Fails with 22008 if a field does not fit.
Result<Interval> BuildInterval(__int128 months, __int128 days, __int128 microseconds);

Result<Interval> AddIntervals(const Interval& left, const Interval& right);
Result<Interval> SubtractIntervals(const Interval& left, const Interval& right);
// Computes interval * multiplier / divisor. A fraction of a month or day moves to the next field.
Result<Interval> ScaleInterval(const Interval& interval, double multiplier, double divisor);

// The units of interval input, extract and date_trunc, from short to long and then the rest.
enum class TimeUnit : uint8_t {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium,
  kDayOfWeek,
  kIsoDayOfWeek,
  kDayOfYear,
  kIsoYear,
  kEpoch,
  kTimeZone,
  kTimeZoneHour,
  kTimeZoneMinute,
};

// `name` is lower case, and can be a plural or an abbreviation.
std::optional<TimeUnit> FindTimeUnit(std::string_view name);
// Returns the length of `unit` in the one field that counts it. Requires unit <= kMillennium.
Interval GetUnitLength(TimeUnit unit);

// Accepts PostgreSQL's, SQL's and ISO 8601's forms. `modifier` gives the unit of a bare number.
Result<Interval> ParseInterval(std::string_view text, int32_t modifier);
void AppendIntervalText(const Interval& interval, std::string& output);
void AppendIso8601Interval(const Interval& interval, std::string& output);

// Returns the fields that `modifier` names, from long to short; none for an unrestricted interval.
std::vector<TimeUnit> GetModifierUnits(int32_t modifier);
// Drops the fields below the modifier's last field and rounds to its precision.
Result<Interval> ApplyIntervalModifier(Interval interval, int32_t modifier);
std::string FormatIntervalType(int32_t modifier);

// Drops the parts of `interval` that are shorter than `unit`. Requires unit <= kMillennium.
Interval TruncateInterval(Interval interval, TimeUnit unit);

// Rounds to `precision` fractional digits of a second, a tie away from zero.
__int128 RoundMicroseconds(int64_t microseconds, int precision);
// Appends "HH:MM:SS" and the fraction of a second, if any.
void AppendClockTime(uint64_t microseconds, std::string& output);

}  // namespace tallydb::sql

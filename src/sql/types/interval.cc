#include "sql/types/interval.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/coding.h"
#include "sql/types/errors.h"
#include "sql/types/integer.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

using enum TimeUnit;

struct ModifierField {
  int mask_bit;
  TimeUnit unit;
  std::string_view name;
};

constexpr ModifierField kModifierFields[] = {{2, kYear, "year"},      {1, kMonth, "month"},
                                             {3, kDay, "day"},        {10, kHour, "hour"},
                                             {11, kMinute, "minute"}, {12, kSecond, "second"}};

std::vector<ModifierField> GetModifierFields(int32_t modifier) {
  std::vector<ModifierField> fields;
  if (modifier < 0 || modifier >> 16 == kAllIntervalFields) return fields;
  for (const ModifierField& field : kModifierFields) {
    if ((modifier >> (16 + field.mask_bit) & 1) != 0) fields.push_back(field);
  }
  return fields;
}

}  // namespace

Value MakeInterval(const Interval& interval, Arena& arena) {
  char* bytes = arena.AllocateBytes(sizeof(Interval));
  StoreBigEndian(bytes, interval.microseconds);
  StoreBigEndian(bytes + 8, interval.days);
  StoreBigEndian(bytes + 12, interval.months);
  return Value::MakeBytes(TypeId::kInterval, {bytes, sizeof(Interval)});
}

Interval GetInterval(const Value& value) {
  ByteReader reader(value.GetBytes());
  return {reader.ReadBigEndian<int64_t>(), reader.ReadBigEndian<int32_t>(),
          reader.ReadBigEndian<int32_t>()};
}

Result<Interval> BuildInterval(__int128 months, __int128 days, __int128 microseconds) {
  const Interval interval{static_cast<int64_t>(microseconds), static_cast<int32_t>(days),
                          static_cast<int32_t>(months)};
  if (interval.microseconds != microseconds || interval.days != days || interval.months != months) {
    return MakeOutOfRangeError(TypeId::kInterval);
  }
  return interval;
}

Result<Interval> AddIntervals(const Interval& left, const Interval& right) {
  return BuildInterval(__int128{left.months} + right.months, __int128{left.days} + right.days,
                       __int128{left.microseconds} + right.microseconds);
}

Result<Interval> SubtractIntervals(const Interval& left, const Interval& right) {
  return BuildInterval(__int128{left.months} - right.months, __int128{left.days} - right.days,
                       __int128{left.microseconds} - right.microseconds);
}

Result<Interval> ScaleInterval(const Interval& interval, double multiplier, double divisor) {
  if (divisor == 0) return MakeDivisionByZeroError();
  constexpr double kSecondsPerDay = 86400;
  const auto scale = [&](double count) { return count * multiplier / divisor; };
  // PostgreSQL rounds each remainder to six digits, so that a third of a month is ten days.
  const auto round_remainder = [](double remainder) { return std::rint(remainder * 1e6) / 1e6; };
  double months = 0;
  double days = 0;
  double carried_days = 0;
  const double month_remainder =
      round_remainder(std::modf(scale(interval.months), &months) * kDaysPerMonth);
  const double day_remainder = std::modf(scale(interval.days), &days);
  const double seconds = round_remainder(
      (day_remainder + month_remainder - std::trunc(month_remainder)) * kSecondsPerDay);
  std::modf(seconds / kSecondsPerDay, &carried_days);
  days += std::trunc(month_remainder) + carried_days;
  const double microseconds = std::rint(scale(static_cast<double>(interval.microseconds)) +
                                        (seconds - carried_days * kSecondsPerDay) * 1e6);
  if (!(std::abs(months) + std::abs(days) + std::abs(microseconds) < 0x1p100)) {
    return MakeOutOfRangeError(TypeId::kInterval);
  }
  return BuildInterval(static_cast<__int128>(months), static_cast<__int128>(days),
                       static_cast<__int128>(microseconds));
}

std::optional<TimeUnit> FindTimeUnit(std::string_view name) {
  static const auto kUnitByName = [] {
    // Indexed by TimeUnit.
    constexpr const char* kSpellings[] = {"microsecond microseconds usecond useconds usec usecs us",
                                          "millisecond milliseconds msecond mseconds msec msecs ms",
                                          "second seconds sec secs s",
                                          "minute minutes min mins m",
                                          "hour hours hr hrs h",
                                          "day days d",
                                          "week weeks w",
                                          "month months mon mons",
                                          "quarter qtr",
                                          "year years yr yrs y",
                                          "decade decades dec decs",
                                          "century centuries cent c",
                                          "millennium millennia mil mils",
                                          "dow",
                                          "isodow",
                                          "doy",
                                          "isoyear",
                                          "epoch",
                                          "timezone",
                                          "timezone_hour",
                                          "timezone_minute"};
    absl::flat_hash_map<std::string, TimeUnit> units;
    for (size_t index = 0; index < std::size(kSpellings); ++index) {
      for (const absl::string_view spelling : absl::StrSplit(kSpellings[index], ' ')) {
        units.emplace(spelling, static_cast<TimeUnit>(index));
      }
    }
    return units;
  }();
  const auto entry = kUnitByName.find(absl::string_view(name.data(), name.size()));
  return entry == kUnitByName.end() ? std::nullopt : std::optional(entry->second);
}

Interval GetUnitLength(TimeUnit unit) {
  constexpr Interval kLengths[] = {{1},
                                   {1000},
                                   {kMicrosecondsPerSecond},
                                   {kMicrosecondsPerMinute},
                                   {kMicrosecondsPerHour},
                                   {.days = 1},
                                   {.days = 7},
                                   {.months = 1},
                                   {.months = 3},
                                   {.months = 12},
                                   {.months = 120},
                                   {.months = 1200},
                                   {.months = 12000}};
  return kLengths[static_cast<int>(unit)];
}

void AppendClockTime(uint64_t microseconds, std::string& output) {
  const uint64_t seconds = microseconds / kMicrosecondsPerSecond;
  AppendZeroPadded(seconds / 3600, 2, output);
  AppendZeroPadded(seconds / 60 % 60, 2, output += ':');
  AppendZeroPadded(seconds % 60, 2, output += ':');
  if (const uint64_t fraction = microseconds % kMicrosecondsPerSecond; fraction != 0) {
    AppendZeroPadded(fraction, 6, output += '.');
    output.erase(output.find_last_not_of('0') + 1);
  }
}

void AppendIso8601Interval(const Interval& interval, std::string& output) {
  const auto append_field = [&](int64_t count, char unit) {
    if (count != 0) output += fmt::format("{}{}", count, unit);
  };
  output += 'P';
  append_field(interval.months / kMonthsPerYear, 'Y');
  append_field(interval.months % kMonthsPerYear, 'M');
  append_field(interval.days, 'D');
  if (interval.microseconds == 0) {
    if (output.back() == 'P') output += "T0S";
    return;
  }
  output += 'T';
  append_field(interval.microseconds / kMicrosecondsPerHour, 'H');
  append_field(interval.microseconds % kMicrosecondsPerHour / kMicrosecondsPerMinute, 'M');
  const int64_t microseconds = std::abs(interval.microseconds % kMicrosecondsPerMinute);
  if (microseconds == 0) return;
  output +=
      fmt::format("{}{}.{:06}", interval.microseconds < 0 ? "-" : "",
                  microseconds / kMicrosecondsPerSecond, microseconds % kMicrosecondsPerSecond);
  output.erase(output.find_last_not_of('0') + 1);
  if (output.back() == '.') output.pop_back();
  output += 'S';
}

void AppendIntervalText(const Interval& interval, std::string& output) {
  const size_t offset = output.size();
  bool is_previous_negative = false;
  const auto append_separator = [&](int64_t count) {
    if (output.size() > offset) output += ' ';
    if (std::exchange(is_previous_negative, count < 0) && count > 0) output += '+';
  };
  const auto append_field = [&](int count, std::string_view unit) {
    if (count == 0) return;
    append_separator(count);
    fmt::format_to(std::back_inserter(output), "{} {}{}", count, unit, count == 1 ? "" : "s");
  };
  append_field(interval.months / kMonthsPerYear, "year");
  append_field(interval.months % kMonthsPerYear, "mon");
  append_field(interval.days, "day");
  if (interval.microseconds == 0 && output.size() > offset) return;
  append_separator(interval.microseconds);
  const auto bits = static_cast<uint64_t>(interval.microseconds);
  if (interval.microseconds < 0) output += '-';
  AppendClockTime(interval.microseconds < 0 ? -bits : bits, output);
}

__int128 RoundMicroseconds(int64_t microseconds, int precision) {
  __int128 step = kMicrosecondsPerSecond;
  for (; precision > 0 && step > 1; --precision) step /= 10;
  return DivideRounded(__int128{microseconds}, step) * step;
}

Interval TruncateInterval(Interval interval, TimeUnit unit) {
  const Interval length = GetUnitLength(unit);
  if (length.months != 0) return {.months = interval.months / length.months * length.months};
  interval.microseconds =
      length.days != 0 ? 0 : interval.microseconds / length.microseconds * length.microseconds;
  return interval;
}

std::vector<TimeUnit> GetModifierUnits(int32_t modifier) {
  std::vector<TimeUnit> units;
  for (const ModifierField& field : GetModifierFields(modifier)) units.push_back(field.unit);
  return units;
}

Result<Interval> ApplyIntervalModifier(Interval interval, int32_t modifier) {
  const std::vector<ModifierField> fields = GetModifierFields(modifier);
  if (!fields.empty() && fields.back().unit != kSecond) {
    interval = TruncateInterval(interval, fields.back().unit);
  }
  return BuildInterval(interval.months, interval.days,
                       RoundMicroseconds(interval.microseconds, modifier & kFullIntervalPrecision));
}

std::string FormatIntervalType(int32_t modifier) {
  std::string name = "interval";
  const std::vector<ModifierField> fields = GetModifierFields(modifier);
  if (!fields.empty()) name.append(" ") += fields.front().name;
  if (fields.size() > 1) name.append(" to ") += fields.back().name;
  if (const int precision = modifier & kFullIntervalPrecision;
      precision != kFullIntervalPrecision) {
    name += fmt::format("({})", precision);
  }
  return name;
}

}  // namespace tallydb::sql

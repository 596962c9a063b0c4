#include "sql/types/interval.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>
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

// Returns the fields that `modifier` names, from long to short; none for an unrestricted interval.
std::vector<ModifierField> GetModifierFields(int32_t modifier) {
  std::vector<ModifierField> fields;
  if (modifier < 0 || modifier >> 16 == kAllIntervalFields) return fields;
  for (const ModifierField& field : kModifierFields) {
    if ((modifier >> (16 + field.mask_bit) & 1) != 0) fields.push_back(field);
  }
  return fields;
}

class IntervalParser {
 public:
  IntervalParser(std::string_view text, int32_t modifier)
      : text_(text), lowercase_text_(ConvertToLowercase(text)) {
    const std::vector<ModifierField> fields = GetModifierFields(modifier);
    if (!fields.empty()) default_unit_ = fields.back().unit;
    is_minute_to_second_ = fields.size() == 2 && fields.front().unit == kMinute;
  }

  Result<Interval> Parse() {
    remaining_ = lowercase_text_;
    const bool is_valid = ConsumeCharacter(remaining_, 'p') ? ParseIso8601() : ParseFields();
    if (!is_valid || (used_units_ == 0 && !has_overflow_)) {
      return MakeInputSyntaxError(TypeId::kInterval, text_);
    }
    Result<Interval> interval =
        BuildInterval(months_ * sign_, days_ * sign_, microseconds_ * sign_);
    if (has_overflow_ || !interval.IsOk()) {
      return MakeError(StatusCode::kIntervalFieldOverflow,
                       "interval field value out of range: \"{}\"", text_);
    }
    return interval;
  }

 private:
  struct Quantity {
    int sign = 1;
    int64_t whole = 0;
    double fraction = 0;
    bool has_fraction = false;
  };

  std::optional<Quantity> ReadQuantity(bool is_negative = false) {
    Quantity quantity{.sign = is_negative ? -1 : 1};
    const std::string_view whole = ConsumeWhile(remaining_, kDigitCharacters);
    has_overflow_ |= std::from_chars(whole.begin(), whole.end(), quantity.whole).ec ==
                     std::errc::result_out_of_range;
    const char* point = remaining_.data();
    quantity.has_fraction = ConsumeCharacter(remaining_, '.');
    if (quantity.has_fraction ? ConsumeWhile(remaining_, kDigitCharacters).empty() : whole.empty())
      return std::nullopt;
    std::from_chars(point, remaining_.data(), quantity.fraction);
    return quantity;
  }

  // A fraction of a year is rounded to months; any other fraction moves to the shorter fields.
  // Returns false if `unit` is repeated.
  bool AddQuantity(const Quantity& quantity, TimeUnit unit) {
    // Seconds with a fraction also give the two shorter units.
    const uint32_t unit_bits =
        unit == kSecond && quantity.has_fraction ? 0b111 : 1U << static_cast<int>(unit);
    if (unit > kMillennium || unit == kQuarter || (used_units_ & unit_bits) != 0) return false;
    used_units_ |= unit_bits;
    const Interval length = GetUnitLength(unit);
    const __int128 whole = __int128{quantity.whole} * quantity.sign;
    const double fraction = quantity.fraction * quantity.sign;
    months_ += whole * length.months;
    days_ += whole * length.days;
    microseconds_ += whole * length.microseconds;
    if (unit >= kYear) {
      months_ += std::llrint(fraction * length.months);
      return true;
    }
    double whole_days = 0;
    const double day_fraction =
        std::modf(fraction * (unit == kMonth ? kDaysPerMonth : length.days), &whole_days);
    days_ += static_cast<int64_t>(whole_days);
    microseconds_ += std::llrint(day_fraction * kMicrosecondsPerDay +
                                 fraction * static_cast<double>(length.microseconds));
    return true;
  }

  // Parses the rest of "h:m", "h:m:s" or "m:s.fraction" after the first colon.
  bool ParseClockTime(Quantity first) {
    if (remaining_.starts_with('.')) return false;
    std::optional<Quantity> second = ReadQuantity();
    if (!second || first.has_fraction) return false;
    std::optional<Quantity> third = Quantity();
    if (ConsumeCharacter(remaining_, ':')) {
      third = ReadQuantity();
      if (!third || second->has_fraction) return false;
    } else if (second->has_fraction || is_minute_to_second_) {
      third = std::exchange(second, first);
      first.whole = 0;
    }
    has_overflow_ |= second->whole > 59 || third->whole > 60;
    second->sign = third->sign = first.sign;
    return AddQuantity(first, kHour) && AddQuantity(*second, kMinute) &&
           AddQuantity(*third, kSecond);
  }

  bool ParseYearAndMonth(const Quantity& years) {
    std::optional<Quantity> months = ReadQuantity();
    if (!months || years.has_fraction || months->has_fraction || remaining_.starts_with('-'))
      return false;
    has_overflow_ |= months->whole >= kMonthsPerYear;
    months->sign = years.sign;
    return AddQuantity(years, kYear) && AddQuantity(*months, kMonth);
  }

  // A number without a unit counts days before a clock time, and default_unit_ at the end.
  bool ParseUnit(const Quantity& quantity) {
    ConsumeWhile(remaining_, kWhitespaceCharacters);
    const std::string_view name = ConsumeWhile(remaining_, kLowercaseLetters);
    if (name.empty()) {
      if (remaining_.empty()) return AddQuantity(quantity, default_unit_);
      const std::string_view next_field = remaining_.substr(0, remaining_.find(' '));
      return (next_field.find(':') != std::string_view::npos || default_unit_ == kHour) &&
             AddQuantity(quantity, kDay);
    }
    const std::optional<TimeUnit> unit = FindTimeUnit(name);
    // Only a one-letter unit can touch the next number, as in "1h30m".
    const bool is_delimited =
        remaining_.empty() || remaining_.find_first_of(", \t\r\n") == 0 ||
        (name.size() == 1 && unit != kWeek && remaining_.find_first_of(kDigitCharacters) == 0);
    return unit && is_delimited && AddQuantity(quantity, *unit);
  }

  bool ParseFields() {
    for (ConsumeWhile(remaining_, "@ \t\r\n"); !remaining_.empty();
         ConsumeWhile(remaining_, ", \t\r\n")) {
      if (TrimWhitespace(remaining_) == "ago") {
        sign_ = -1;
        return true;
      }
      const bool has_sign = remaining_.find_first_of("+-") == 0;
      const bool is_negative = ConsumeSign(remaining_);
      ConsumeWhile(remaining_, kWhitespaceCharacters);
      if (has_sign && remaining_.starts_with('.')) return false;
      const std::optional<Quantity> quantity = ReadQuantity(is_negative);
      if (!quantity) return false;
      const bool is_valid = ConsumeCharacter(remaining_, ':')   ? ParseClockTime(*quantity)
                            : ConsumeCharacter(remaining_, '-') ? ParseYearAndMonth(*quantity)
                                                                : ParseUnit(*quantity);
      if (!is_valid) return false;
    }
    return true;
  }

  bool ParseIso8601() {
    for (bool is_time_part = false; !remaining_.empty();) {
      if (ConsumeCharacter(remaining_, 't')) is_time_part = true;
      std::optional<Quantity> quantity = ReadQuantity(ConsumeCharacter(remaining_, '-'));
      if (!quantity || remaining_.empty()) return false;
      // In this form PostgreSQL takes the fraction from the whole number as a double.
      quantity->fraction = std::fmod(static_cast<double>(quantity->whole) + quantity->fraction, 1);
      std::optional<TimeUnit> unit = FindTimeUnit(remaining_.substr(0, 1));
      remaining_.remove_prefix(1);
      if (unit == kMinute && !is_time_part) unit = kMonth;
      if (!unit || (*unit <= kHour) != is_time_part || !AddQuantity(*quantity, *unit)) return false;
    }
    return true;
  }

  std::string_view text_;
  std::string lowercase_text_;
  std::string_view remaining_;
  TimeUnit default_unit_ = kSecond;
  bool is_minute_to_second_ = false;
  uint32_t used_units_ = 0;
  bool has_overflow_ = false;
  int sign_ = 1;
  __int128 months_ = 0;
  __int128 days_ = 0;
  __int128 microseconds_ = 0;
};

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

Result<Interval> ParseInterval(std::string_view text, int32_t modifier) {
  return IntervalParser(text, modifier).Parse();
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

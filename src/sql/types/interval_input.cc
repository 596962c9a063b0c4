// Text input of interval.

#include <re2/re2.h>

#include <charconv>
#include <cmath>

#include "sql/types/errors.h"
#include "sql/types/interval.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

using enum TimeUnit;

// Whitespace, and the punctuation that PostgreSQL ignores between fields.
constexpr std::string_view kFieldSeparators = " \t\r\n!\"#$%&'()*,;<=>?@[\\]^`{|}~";

class IntervalParser {
 public:
  IntervalParser(std::string_view text, const std::vector<TimeUnit>& units)
      : text_(text), lowercase_text_(ConvertToLowercase(text)) {
    if (!units.empty()) default_unit_ = units.back();
    is_minute_to_second_ = units == std::vector{kMinute, kSecond};
  }

  Result<Interval> Parse() {
    remaining_ = lowercase_text_;
    const bool is_valid = ConsumeCharacter(remaining_, 'p') ? ParseIso8601() : ParseFields();
    static const RE2 kAlternativeForm(R"(p(\d+(-\d+){0,2})?(t\d+(:[\d.]+){0,2})?)");
    if (!is_valid && text_.size() > 1 && text_[0] == 'P' &&
        RE2::FullMatch(lowercase_text_, kAlternativeForm)) {
      return MakeError(StatusCode::kFeatureNotSupported,
                       "the alternative ISO 8601 interval format is not supported: \"{}\"", text_);
    }
    if (!is_valid || (used_units_ == 0 && !has_overflow_)) {
      return MakeInputSyntaxError(TypeId::kInterval, text_);
    }
    Result<Interval> interval =
        BuildInterval(months_ * sign_, days_ * sign_, microseconds_ * sign_);
    // Only the sum of the years and the months is not a field.
    if (has_overflow_ || years_ > INT32_MAX || years_ * sign_ > INT32_MAX || years_ < INT32_MIN ||
        !BuildInterval((months_ - years_ * kMonthsPerYear) * sign_, days_ * sign_,
                       microseconds_ * sign_)
             .IsOk()) {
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
      years_ += whole * (length.months / kMonthsPerYear);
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
    third->has_fraction = true;  // A clock time also gives the units below a second.
    return AddQuantity(first, kHour) && AddQuantity(*second, kMinute) &&
           AddQuantity(*third, kSecond);
  }

  bool ParseYearAndMonth(const Quantity& years) {
    std::optional<Quantity> months = ReadQuantity();
    if (!months || years.has_fraction || months->has_fraction || remaining_.starts_with('-'))
      return false;
    has_overflow_ |= months->whole >= kMonthsPerYear;
    months->sign = years.sign;
    const __int128 other_years = years_;
    const bool is_valid = AddQuantity(years, kYear) && AddQuantity(*months, kMonth);
    years_ = other_years;  // This form is one field, which counts months.
    return is_valid;
  }

  // A number without a unit counts days before a clock time, and default_unit_ at the end.
  bool ParseUnit(const Quantity& quantity) {
    ConsumeWhile(remaining_, kWhitespaceCharacters);
    ConsumeWhile(remaining_, kFieldSeparators);
    const std::string_view name = ConsumeWhile(remaining_, kLowercaseLetters);
    if (name.empty()) {
      if (remaining_.empty()) return AddQuantity(quantity, default_unit_);
      const std::string_view next_field =
          remaining_.substr(0, remaining_.find_first_of(kFieldSeparators));
      return (next_field.find(':') != std::string_view::npos || default_unit_ == kHour) &&
             AddQuantity(quantity, kDay);
    }
    const std::optional<TimeUnit> unit = FindTimeUnit(name);
    // Only a one-letter unit can touch the next number, as in "1h30m".
    const bool is_delimited =
        remaining_.empty() || remaining_.find_first_of(kFieldSeparators) == 0 ||
        (name.size() == 1 && unit != kWeek && remaining_.find_first_of(kDigitCharacters) == 0);
    return unit && is_delimited && AddQuantity(quantity, *unit);
  }

  bool ParseFields() {
    for (ConsumeWhile(remaining_, kFieldSeparators); !remaining_.empty();
         ConsumeWhile(remaining_, kFieldSeparators)) {
      if (TrimWhitespace(remaining_) == "ago" ||
          remaining_.substr(0, remaining_.find_last_not_of(kFieldSeparators) + 1) == "ago") {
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
  __int128 years_ = 0;  // Also included in months_.
  __int128 months_ = 0;
  __int128 days_ = 0;
  __int128 microseconds_ = 0;
};

}  // namespace

Result<Interval> ParseInterval(std::string_view text, int32_t modifier) {
  return IntervalParser(text, GetModifierUnits(modifier)).Parse();
}

}  // namespace tallydb::sql

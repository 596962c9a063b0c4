// Text input of date, timestamp and timestamptz, as with DateStyle = 'ISO, MDY'.

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <charconv>
#include <cmath>
#include <optional>

#include "sql/types/datetime.h"
#include "sql/types/errors.h"
#include "sql/types/strings.h"
#include "sql/types/time_zone.h"

namespace tallydb::sql {
namespace {

constexpr std::string_view kDateSeparators = "-/.";

// Returns the 0-based index of the name that `word` spells in full or in its first three letters.
std::optional<int> FindName(std::span<const std::string_view> names, std::string_view word) {
  for (size_t index = 0; index < names.size(); ++index) {
    const std::string name = ConvertToLowercase(names[index]);
    if (word == name || word == name.substr(0, 3)) return index;
  }
  return std::nullopt;
}

std::optional<int> FindMonth(std::string_view word) {
  const std::optional<int> index = FindName(kMonthNames, word == "sept" ? "sep" : word);
  return index ? std::optional(*index + 1) : std::nullopt;
}

// Saturates, so that a long field fails its range check.
int32_t ConvertDigits(std::string_view digits) {
  int32_t number = digits.empty() ? 0 : INT32_MAX;
  std::from_chars(digits.begin(), digits.end(), number);
  return number;
}

class DateTimeParser {
 public:
  DateTimeParser(const EvaluationContext& context, TypeId type, std::string_view text)
      : context_(context),
        type_(type),
        text_(text),
        lowercase_text_(ConvertToLowercase(TrimWhitespace(text))),
        remaining_(lowercase_text_) {}

  Status Parse(Value& result) {
    const bool is_time = type_ == TypeId::kTime;
    if (!is_time && (remaining_ == "infinity" || remaining_ == "-infinity")) {
      result = MakeInfiniteDateTime(type_, remaining_.front() == '-' ? -1 : 1);
      return MakeOkStatus();
    }
    if (remaining_ == "now") {
      return StoreLocalTime(type_, GetCurrentTime(), GetCurrentZone(), result);
    }
    if (is_time && remaining_ == "allballs") remaining_ = "00:00";
    if (!is_time && remaining_ == "epoch") remaining_ = "1970-01-01 00:00+00";
    if (!is_time) ParseIsoPrefix();
    while (!remaining_.empty()) {
      // In the type time, only a clock time with a colon can follow a date.
      const bool needs_clock_time = is_time && HasCompleteDate() && !has_time_;
      if (needs_clock_time &&
          (remaining_.find(':') == std::string_view::npos ||
           remaining_.find(':') != remaining_.find_first_not_of(kDigitCharacters)))
        return MakeSyntaxError();
      RETURN_IF_ERROR(ParseField());
      ConsumeWhile(remaining_, ", \t\r\n");
    }
    if (is_time && (!has_time_ || relative_day_)) return MakeSyntaxError();
    ASSIGN_OR_RETURN(const absl::CivilDay day,
                     is_time&& date_numbers_.empty() && !month_ ? absl::CivilDay() : ResolveDay());
    if (meridiem_hours_) {
      if (hour_ > 12) return MakeFieldRangeError();
      hour_ = hour_ % 12 + *meridiem_hours_;
    }
    if (hour_ > 24 || minute_ > 59 || second_ > 60) return MakeFieldRangeError();
    LocalTime time{day, (hour_ * 3600 + minute_ * 60 + second_) * kMicrosecondsPerSecond +
                            fraction_microseconds_};
    if (time.microseconds > kMicrosecondsPerDay) return MakeFieldRangeError();
    if (utc_offset_seconds_ && type_ == TypeId::kTimestampTz) {
      time.microseconds -= *utc_offset_seconds_ * kMicrosecondsPerSecond;
      zone_ = TimeZone();
    }
    return StoreLocalTime(type_, time, zone_.value_or(context_.time_zone), result);
  }

 private:
  LocalTime GetCurrentTime() const {
    return GetLocalTime(Value::MakeInteger(TypeId::kTimestampTz, context_.transaction_timestamp),
                        context_.time_zone);
  }

  // A fixed offset, because the current local time can be ambiguous in the session's zone.
  TimeZone GetCurrentZone() const {
    return TimeZone::FromOffset(GetCurrentTime().utc_offset_seconds);
  }

  Status MakeSyntaxError() const {
    // A Julian day, labeled fields, a day of the year, or three numbers between spaces.
    static const RE2 kUnsupportedForm(
        R"(^(j\d|y\d+m\d+d\d|(\d{4}[-./ ]?\d{3}|\d+ +\d+ +\d+)($|[ t])))");
    if (!RE2::PartialMatch(lowercase_text_, kUnsupportedForm))
      return MakeInputSyntaxError(type_, text_);
    return MakeError(StatusCode::kFeatureNotSupported, "this date format is not supported: \"{}\"",
                     text_);
  }

  Status MakeFieldRangeError() const {
    return MakeError(StatusCode::kDatetimeFieldOverflow,
                     "date/time field value out of range: \"{}\"", text_)
        .WithHint(
            "A date is read as year-month-day or as month/day/year. For day/month/year, set "
            "DateStyle to DMY.");
  }

  bool HasCompleteDate() const {
    return relative_day_ || date_numbers_.size() + (month_ ? 1 : 0) >= 3;
  }

  // Has the effect of the first two ParseField calls on the form that dumps and drivers send.
  void ParseIsoPrefix() {
    constexpr std::string_view kPattern = "0000-00-00 00:00:00";
    const std::string_view text = remaining_;
    const auto matches = [](char expected, char actual) {
      return expected == '0' ? absl::ascii_isdigit(actual) : actual == expected;
    };
    if (!std::ranges::equal(kPattern, text.substr(0, kPattern.size()), matches) ||
        (text.size() > kPattern.size() && absl::ascii_isdigit(text[kPattern.size()])))
      return;
    remaining_.remove_prefix(kPattern.size());
    date_numbers_ = {text.substr(0, 4), text.substr(5, 2), text.substr(8, 2)};
    SetClockTime(text.substr(11, 2), text.substr(14, 2), text.substr(17, 2));
    ConsumeWhile(remaining_, ", \t\r\n");
  }

  Status ParseField() {
    const char first = remaining_.front();
    if (!HasCompleteDate() && StartsSeparatedDate()) return ParseSeparatedDate();
    if (absl::ascii_isalpha(first)) return ParseWord();
    if (first == '+' || first == '-') return ParseUtcOffset();
    const std::string_view digits = ConsumeWhile(remaining_, kDigitCharacters);
    if (digits.empty()) return MakeSyntaxError();
    if (ConsumeCharacter(remaining_, ':')) return ParseClockTime(digits);
    if (HasCompleteDate() || type_ == TypeId::kTime) {
      if (has_time_ || month_ || (digits.size() != 4 && digits.size() != 6))
        return MakeSyntaxError();
      if (remaining_ == ".") return MakeSyntaxError();
      SetClockTime(digits.substr(0, 2), digits.substr(2, 2), digits.substr(4));
    } else if (date_numbers_.empty() && !month_ && (digits.size() == 8 || digits.size() == 6)) {
      const size_t year_size = digits.size() - 4;
      date_numbers_ = {digits.substr(0, year_size), digits.substr(year_size, 2),
                       digits.substr(year_size + 2)};
      is_year_first_ = true;
    } else {
      // Only the name of a month can touch the number, as in 01JAN17.
      const std::string_view word =
          remaining_.substr(0, remaining_.find_first_not_of(kLowercaseLetters));
      if (digits.size() > 5 || (!word.empty() && !FindMonth(word))) return MakeSyntaxError();
      date_numbers_.push_back(digits);
      needs_month_name_ = true;
    }
    return MakeOkStatus();
  }

  static std::string_view ConsumeDatePart(std::string_view& text) {
    const std::string_view digits = ConsumeWhile(text, kDigitCharacters);
    return digits.empty() ? ConsumeWhile(text, kLowercaseLetters) : digits;
  }

  bool StartsSeparatedDate() const {
    std::string_view text = remaining_;
    return !ConsumeDatePart(text).empty() && text.find_first_of(kDateSeparators) == 0;
  }

  // Parses three numbers, or two and the name of a month, with one kind of separator between them.
  Status ParseSeparatedDate() {
    if (!date_numbers_.empty() || month_ || has_time_) return MakeSyntaxError();
    const char separator = remaining_[remaining_.find_first_of(kDateSeparators)];
    bool allows_adjacent_field = true;
    for (int index = 0; index < 3; ++index) {
      const size_t separator_count = ConsumeWhile(remaining_, {&separator, 1}).size();
      if (index > 0 && separator_count == 0) return MakeSyntaxError();
      if (separator_count > 1) allows_adjacent_field = false;
      const std::string_view part = ConsumeDatePart(remaining_);
      if (part.empty() || (index == 1 && part.size() > 2 && absl::ascii_isdigit(part.front())))
        return MakeSyntaxError();
      if (absl::ascii_isdigit(part.front())) {
        date_numbers_.push_back(part);
      } else if (!month_ && index < 2 && FindMonth(part)) {
        month_ = FindMonth(part);
        allows_adjacent_field = false;
      } else {
        return MakeSyntaxError();
      }
    }
    const bool is_delimited =
        remaining_.empty() ||
        remaining_.find_first_of(allows_adjacent_field ? ", \t\r\n+tz" : ", \t\r\n") == 0;
    return is_delimited ? MakeOkStatus() : MakeSyntaxError();
  }

  // Also consumes the fraction of a second.
  void SetClockTime(std::string_view hour, std::string_view minute, std::string_view second) {
    has_time_ = true;
    hour_ = ConvertDigits(hour);
    minute_ = ConvertDigits(minute);
    second_ = ConvertDigits(second);
    if (const char* point = remaining_.data();
        !second.empty() && ConsumeCharacter(remaining_, '.')) {
      ConsumeWhile(remaining_, kDigitCharacters);
      double fraction = 0;
      std::from_chars(point, remaining_.data(), fraction);
      fraction_microseconds_ = std::llrint(fraction * kMicrosecondsPerSecond);
    }
  }

  Status ParseClockTime(std::string_view hour) {
    const std::string_view minute = ConsumeWhile(remaining_, kDigitCharacters);
    if (has_time_ || minute.empty()) return MakeSyntaxError();
    if (remaining_.starts_with('.') && remaining_.find_first_of(kDigitCharacters) == 1) {
      SetClockTime("0", /*minute=*/hour,
                   /*second=*/minute);  // Two fields with a fraction have no hour.
      return MakeOkStatus();
    }
    SetClockTime(
        hour, minute,
        ConsumeCharacter(remaining_, ':') ? ConsumeWhile(remaining_, kDigitCharacters) : "");
    return MakeOkStatus();
  }

  Status ParseUtcOffset() {
    const int sign = ConsumeSign(remaining_) ? -1 : 1;
    ConsumeWhile(remaining_, kWhitespaceCharacters);
    const std::string_view digits = ConsumeWhile(remaining_, kDigitCharacters);
    if (digits.empty() || zone_ || utc_offset_seconds_) return MakeSyntaxError();
    int hours = ConvertDigits(digits);
    int minutes = 0;
    int seconds = 0;
    if (ConsumeCharacter(remaining_, ':')) {
      minutes = ConvertDigits(ConsumeWhile(remaining_, kDigitCharacters));
      if (ConsumeCharacter(remaining_, ':')) {
        seconds = ConvertDigits(ConsumeWhile(remaining_, kDigitCharacters));
      }
    } else if (digits.size() > 2) {
      minutes = std::exchange(hours, hours / 100) % 100;
    }
    if (hours > 15 || minutes > 59 || seconds > 59) {
      return MakeError(StatusCode::kInvalidTimeZoneDisplacementValue,
                       "time zone displacement out of range: \"{}\"", text_);
    }
    utc_offset_seconds_ = sign * (hours * 3600 + minutes * 60 + seconds);
    return MakeOkStatus();
  }

  Status ParseWord() {
    const std::string_view field = remaining_.substr(0, remaining_.find_first_of(", \t\r\n"));
    const std::string_view word = ConsumeWhile(remaining_, kLowercaseLetters);
    constexpr std::string_view kRelativeDays[] = {"yesterday", "today", "tomorrow"};
    if (word == "t" && HasCompleteDate() && !has_time_ &&
        remaining_.find_first_of(kDigitCharacters) == 0) {
      return MakeOkStatus();
    }
    // PostgreSQL reads a keyword with such a suffix, as in "pm-05", as a POSIX time zone.
    const bool is_keyword = word == "am" || word == "pm" || word == "bc" || word == "ad" ||
                            word == "allballs" || std::ranges::count(kRelativeDays, word) > 0 ||
                            FindName(kWeekdayNames, word);
    if (is_keyword && remaining_.find_first_of(kDateSeparators) == 0) return MakeSyntaxError();
    if (word == "am" || word == "pm") {
      if (meridiem_hours_) return MakeSyntaxError();
      meridiem_hours_ = word == "pm" ? 12 : 0;
    } else if (word == "allballs") {
      if (has_time_ || zone_ || utc_offset_seconds_) return MakeSyntaxError();
      has_time_ = true;
      utc_offset_seconds_ = 0;
    } else if (word == "bc" || word == "ad") {
      if (std::exchange(has_era_, true)) return MakeSyntaxError();
      is_before_christ_ = word == "bc";
    } else if (const std::optional<int> month = FindMonth(word)) {
      if (month_ || HasCompleteDate()) return MakeSyntaxError();
      month_ = month;
    } else if (const auto* day = std::ranges::find(kRelativeDays, word);
               day != std::end(kRelativeDays)) {
      relative_day_ = day - kRelativeDays - 1;
    } else if (!FindName(kWeekdayNames, word)) {
      remaining_.remove_prefix(field.size() - word.size());
      if (zone_ || utc_offset_seconds_) return MakeSyntaxError();
      Result<TimeZone> zone = ParseZoneSpecification(field);
      if (!zone.IsOk())
        return field.find('/') == std::string_view::npos &&
                       zone.GetStatus().GetCode() != StatusCode::kFeatureNotSupported
                   ? MakeSyntaxError()
                   : std::move(zone).GetStatus();
      zone_ = *zone;
    }
    return MakeOkStatus();
  }

  Result<absl::CivilDay> ResolveDay() const {
    const size_t field_count = date_numbers_.size() + (month_ ? 1 : 0);
    if (field_count != (relative_day_ ? 0 : 3) || (needs_month_name_ && !month_))
      return MakeSyntaxError();
    if (relative_day_) return GetCurrentTime().day + *relative_day_;
    const bool is_year_first = is_year_first_ || date_numbers_.front().size() > 2;
    const std::string_view year_digits =
        is_year_first ? date_numbers_.front() : date_numbers_.back();
    const size_t first_other_index = is_year_first ? 1 : 0;
    const bool is_day_next = month_ || (context_.styles.is_day_before_month && !is_year_first);
    const int month =
        month_ ? *month_ : ConvertDigits(date_numbers_[first_other_index + (is_day_next ? 1 : 0)]);
    const int day = ConvertDigits(date_numbers_[first_other_index + (is_day_next ? 0 : 1)]);
    int64_t year = ConvertDigits(year_digits);
    if (year_digits.size() <= 2 && !is_before_christ_) year += year < 70 ? 2000 : 1900;
    const absl::CivilDay civil_day(is_before_christ_ ? 1 - year : year, month, day);
    if (year == 0 || civil_day.month() != month || civil_day.day() != day) {
      return MakeFieldRangeError();
    }
    return civil_day;
  }

  const EvaluationContext& context_;
  TypeId type_;
  std::string_view text_;
  std::string lowercase_text_;
  std::string_view remaining_;

  absl::InlinedVector<std::string_view, 3> date_numbers_;
  std::optional<int> month_;  // Only if it was given by name.
  std::optional<int> relative_day_;
  bool needs_month_name_ = false;  // Some number of the date stands alone.
  bool is_year_first_ = false;
  bool has_era_ = false;
  bool is_before_christ_ = false;
  bool has_time_ = false;
  int64_t hour_ = 0;
  int64_t minute_ = 0;
  int64_t second_ = 0;
  int64_t fraction_microseconds_ = 0;
  std::optional<int> meridiem_hours_;
  std::optional<int> utc_offset_seconds_;
  std::optional<TimeZone> zone_;
};

}  // namespace

Status ParseDateTime(const EvaluationContext& context, TypeId type, std::string_view text,
                     Value& result) {
  return DateTimeParser(context, type, text).Parse(result);
}

}  // namespace tallydb::sql

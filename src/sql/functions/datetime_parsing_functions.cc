// to_date, and to_timestamp with a format.

#include <absl/strings/ascii.h>

#include <charconv>
#include <map>

#include "sql/functions/registry.h"
#include "sql/types/datetime.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

enum class InputField : uint8_t {
  kText,
  kSeparator,
  kYear,
  kMonth,
  kDay,
  kHour,
  kHour12,
  kMinute,
  kSecond,
  kFraction,
  kMeridiem,
  kZoneHour,
  kZoneMinute
};

struct InputPattern {
  std::string_view name;
  InputField field;
  size_t digit_count = 0;
  bool has_fill_mode = false;
};

// A name precedes its prefixes.
constexpr InputPattern kInputPatterns[] = {
    {"yyyy", InputField::kYear, 4},     {"yy", InputField::kYear, 2},
    {"mm", InputField::kMonth, 2},      {"month", InputField::kMonth},
    {"mon", InputField::kMonth},        {"dd", InputField::kDay, 2},
    {"hh24", InputField::kHour, 2},     {"hh12", InputField::kHour12, 2},
    {"hh", InputField::kHour12, 2},     {"mi", InputField::kMinute, 2},
    {"ss", InputField::kSecond, 2},     {"ms", InputField::kFraction, 3},
    {"us", InputField::kFraction, 6},   {"ff3", InputField::kFraction, 3},
    {"ff6", InputField::kFraction, 6},  {"am", InputField::kMeridiem},
    {"pm", InputField::kMeridiem},      {"tzh", InputField::kZoneHour, 2},
    {"tzm", InputField::kZoneMinute, 2}};

bool ConsumeIgnoringCase(std::string_view& text, std::string_view prefix) {
  if (!std::ranges::equal(text.substr(0, prefix.size()), prefix, {}, absl::ascii_tolower,
                          absl::ascii_tolower))
    return false;
  text.remove_prefix(prefix.size());
  return true;
}

Result<std::vector<InputPattern>> ParseInputFormat(std::string_view format) {
  constexpr size_t kMaximumFormatSizeBytes = 1000;
  if (format.size() > kMaximumFormatSizeBytes)
    return MakeError(StatusCode::kProgramLimitExceeded, "date format exceeds {} bytes",
                     kMaximumFormatSizeBytes);
  std::vector<InputPattern> patterns;
  for (bool is_quoted = false; !format.empty();) {
    if (ConsumeCharacter(format, '"')) {
      is_quoted = !is_quoted;
    } else if (format[0] != '\\' && (is_quoted || !absl::ascii_isalnum(format[0]))) {
      patterns.push_back({"", is_quoted || !absl::ascii_isascii(format[0])
                                  ? InputField::kText
                                  : InputField::kSeparator});
      format.remove_prefix(GetCharacterPrefix(format, 1).size());
    } else {
      const std::string_view remaining = format;
      const bool has_fill_mode = ConsumeIgnoringCase(format, "fm");
      const auto* pattern =
          std::ranges::find_if(kInputPatterns, [&](const InputPattern& candidate) {
            return ConsumeIgnoringCase(format, candidate.name);
          });
      if (pattern == std::end(kInputPatterns) ||
          std::ranges::count(patterns, pattern->field, &InputPattern::field) > 0)
        return MakeError(StatusCode::kFeatureNotSupported,
                         "the input pattern at \"{}\" is not supported", remaining);
      patterns.emplace_back(*pattern).has_fill_mode = has_fill_mode;
    }
  }
  return patterns;
}

// Matches as PostgreSQL does without FX: it skips spaces around fields, lets a separator match any
// separator or none, and ignores text after the last pattern.
class FormattedTimeReader {
 public:
  explicit FormattedTimeReader(std::string_view text) : text_(text), remaining_(text) {}

  Status ReadFields(std::string_view format) {
    ASSIGN_OR_RETURN(const std::vector<InputPattern> patterns, ParseInputFormat(format));
    for (size_t i = 0; i < patterns.size() && !remaining_.empty(); ++i) {
      const InputPattern& pattern = patterns[i];
      if (i == 0 || !pattern.name.empty()) skipped_count_ += SkipSpaces();
      if (pattern.name.empty()) {
        SkipLiteral(pattern.field == InputField::kSeparator);
        continue;
      }
      const bool precedes_digits = i + 1 < patterns.size() && patterns[i + 1].digit_count > 0 &&
                                   patterns[i + 1].field != InputField::kZoneHour;
      ASSIGN_OR_RETURN(fields_[pattern.field],
                       pattern.digit_count > 0
                           ? ReadNumber(pattern, precedes_digits && !pattern.has_fill_mode)
                           : ReadName(pattern));
      skipped_count_ = SkipSpaces();
    }
    return MakeOkStatus();
  }

  Status StoreValue(TypeId type, TimeZone zone, Value& result) {
    using enum InputField;
    const bool has_12_hour_clock = fields_.contains(kHour12) || fields_.contains(kMeridiem);
    if (fields_.contains(kZoneHour) || fields_.contains(kZoneMinute)) zone = TimeZone();
    int64_t hour = fields_[fields_.contains(kHour12) ? kHour12 : kHour];
    if (has_12_hour_clock) {
      if (hour < 1 || hour > 12)
        return MakeError(StatusCode::kInvalidDatetimeFormat,
                         "hour \"{}\" is invalid for the 12-hour clock", hour);
      hour = hour % 12 + fields_[kMeridiem];
    }
    const int64_t month = std::max<int64_t>(fields_[kMonth], 1);
    const int64_t day = std::max<int64_t>(fields_[kDay], 1);
    LocalTime time{absl::CivilDay(fields_[kYear], month, day)};
    if (time.day.month() != month || time.day.day() != day || hour > 23 || fields_[kMinute] > 59 ||
        fields_[kSecond] > 59)
      return MakeError(StatusCode::kDatetimeFieldOverflow,
                       "date/time field value out of range: \"{}\"", text_);
    if (fields_[kZoneHour] > 15 || fields_[kZoneMinute] > 59)
      return MakeError(StatusCode{PackSqlState("22009")},
                       "time zone displacement out of range: \"{}\"", text_);
    if (type != TypeId::kDate) {
      const int64_t minutes =
          hour * 60 + fields_[kMinute] -
          (is_zone_negative_ ? -1 : 1) * (fields_[kZoneHour] * 60 + fields_[kZoneMinute]);
      time.microseconds =
          (minutes * 60 + fields_[kSecond]) * kMicrosecondsPerSecond + fields_[kFraction];
    }
    return StoreLocalTime(type, time, zone, result);
  }

 private:
  int64_t SkipSpaces() { return std::ssize(ConsumeWhile(remaining_, kWhitespaceCharacters)); }

  void SkipLiteral(bool is_separator) {
    const bool matches = is_separator
                             ? !remaining_.empty() && (absl::ascii_isspace(remaining_[0]) ||
                                                       absl::ascii_ispunct(remaining_[0]))
                             : skipped_count_ <= 0;
    if (matches) {
      remaining_.remove_prefix(GetCharacterPrefix(remaining_, 1).size());
    } else {
      --skipped_count_;
    }
  }

  Status MakeFieldError(const InputPattern& pattern) const {
    return MakeError(StatusCode::kInvalidDatetimeFormat, R"(invalid value for "{}" in "{}")",
                     pattern.name, text_);
  }

  Result<int64_t> ReadName(const InputPattern& pattern) {
    if (pattern.field == InputField::kMeridiem) {
      if (ConsumeIgnoringCase(remaining_, "am")) return 0;
      if (ConsumeIgnoringCase(remaining_, "pm")) return 12;
      return MakeFieldError(pattern);
    }
    for (int64_t month = 1; month <= kMonthsPerYear; ++month) {
      if (ConsumeIgnoringCase(
              remaining_,
              kMonthNames[month - 1].substr(0, pattern.name == "mon" ? 3 : std::string_view::npos)))
        return month;
    }
    return MakeFieldError(pattern);
  }

  Result<int64_t> ReadNumber(const InputPattern& pattern, bool has_fixed_width) {
    if (pattern.field == InputField::kZoneHour) {  // A separator can have consumed the sign.
      is_zone_negative_ =
          remaining_.find_first_of("+-") == 0
              ? ConsumeSign(remaining_)
              : skipped_count_ > 0 && text_[text_.size() - remaining_.size() - 1] == '-';
    }
    const bool has_sign =
        remaining_.size() > 1 && IsOneOf(remaining_[0], "+-") && absl::ascii_isdigit(remaining_[1]);
    std::string_view field =
        remaining_.substr(0, has_fixed_width ? pattern.digit_count : std::string_view::npos);
    const std::string_view digits = ConsumeWhile(field, kDigitCharacters);
    const bool is_fraction = pattern.field == InputField::kFraction;
    if (has_sign || digits.size() > (is_fraction ? pattern.digit_count : 9))
      return MakeError(StatusCode::kFeatureNotSupported,
                       "a sign or excess digits in the field \"{}\" is not supported",
                       pattern.name);
    if (digits.size() < (has_fixed_width ? pattern.digit_count : 1)) return MakeFieldError(pattern);
    remaining_.remove_prefix(digits.size());
    int64_t number = 0;
    std::from_chars(digits.begin(), digits.end(), number);
    for (size_t size = digits.size(); is_fraction && size < 6; ++size) number *= 10;
    if (pattern.name != "yy" || digits.size() >= 4) return number;
    // The year with these last digits that is nearest to 2020.
    if (number < 100) return number + (number < 70 ? 2000 : 1900);
    return number + (number < 520 ? 2000 : 1000);
  }

  const std::string_view text_;
  std::string_view remaining_;
  int64_t skipped_count_ = 0;  // The characters skipped beyond those that the format has.
  std::map<InputField, int64_t> fields_;
  bool is_zone_negative_ = false;
};

template <TypeId kType>
Status ParseFormattedTime(EvaluationContext& context, Arguments arguments, Value& result) {
  FormattedTimeReader reader(arguments[0].GetBytes());
  RETURN_IF_ERROR(reader.ReadFields(arguments[1].GetBytes()));
  return reader.StoreValue(kType, context.time_zone, result);
}

}  // namespace

void RegisterDateTimeParsingFunctions(FunctionRegistry& registry) {
  using enum TypeId;
  registry.AddScalar("to_date", {kText, kText}, kDate, ParseFormattedTime<kDate>).MarkStable();
  registry.AddScalar("to_timestamp", {kText, kText}, kTimestampTz, ParseFormattedTime<kTimestampTz>)
      .MarkStable();
}

}  // namespace tallydb::sql

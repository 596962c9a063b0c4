// to_char for timestamps and numbers.

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <algorithm>
#include <cmath>
#include <optional>

#include "sql/functions/number_parser.h"
#include "sql/functions/registry.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

using enum TypeId;
using Text = std::string_view;

template <typename Convert>
bool StartsWithConverted(Text format, Text keyword, Convert convert) {
  return format.size() >= keyword.size() && (format.front() | 0x20) == (keyword.front() | 0x20) &&
         std::ranges::equal(format.substr(0, keyword.size()), keyword, {}, {}, convert);
}

// Removes the upper-case `keyword`, or its lower-case form, from the start of `format`.
bool ConsumeKeyword(Text& format, Text keyword) {
  if (!StartsWithConverted(format, keyword, absl::ascii_toupper) &&
      !StartsWithConverted(format, keyword, absl::ascii_tolower))
    return false;
  format.remove_prefix(keyword.size());
  return true;
}

// Removes one character, or a double-quoted string, from the non-empty `format`.
std::string ConsumeLiteral(Text& format) {
  std::string literal;
  const bool is_quoted = ConsumeCharacter(format, '"');
  while (!format.empty() && !(is_quoted && ConsumeCharacter(format, '"'))) {
    if (format.size() > 1 && (is_quoted || format[1] == '"')) ConsumeCharacter(format, '\\');
    literal += format.front();
    format.remove_prefix(1);
    if (!is_quoted) break;
  }
  return literal;
}

Status CheckSupportedPattern(Text format, std::initializer_list<Text> unsupported_keywords) {
  for (const Text keyword : unsupported_keywords) {
    if (!ConsumeKeyword(format, keyword)) continue;
    return MakeError(StatusCode::kFeatureNotSupported, "to_char pattern \"{}\" is not supported",
                     keyword);
  }
  return MakeOkStatus();
}

Text GetOrdinalSuffix(int64_t number) {
  constexpr Text kSuffixes[] = {"th", "st", "nd", "rd"};
  return kSuffixes[number % 100 / 10 == 1 || number % 10 > 3 ? 0 : number % 10];
}

class TimestampFormatter {
 public:
  TimestampFormatter(const LocalTime& time, Text format) : time_(time), format_(format) {}

  Result<std::string> Format() {
    while (!format_.empty()) {
      if (!absl::ascii_isalpha(format_.front())) {
        output_ += ConsumeLiteral(format_);
        continue;
      }
      is_compact_ = ConsumeKeyword(format_, "FM");
      if (format_.empty() || AppendName() || AppendZoneOffset()) continue;
      RETURN_IF_ERROR(CheckSupportedPattern(format_, {"A.D.", "A.M.", "B.C.", "P.M.", "CC", "FF",
                                                      "FX", "IDDD", "J", "RM", "TM", "Y,YYY"}));
      if (AppendNumber()) continue;
      RETURN_IF_ERROR(CheckSupportedPattern(format_, {"TZ"}));
      output_ += ConsumeLiteral(format_);
    }
    return output_;
  }

 private:
  struct NameField {
    Text keyword;
    Text name;
    size_t width = 0;
  };

  struct NumberField {
    Text keyword;
    int64_t number = 0;
    size_t width = 0;
  };

  // The letter case of the keyword selects that of the name.
  bool AppendName() {
    const Text month = kMonthNames[time_.day.month() - 1];
    const Text weekday = kWeekdayNames[static_cast<int>(absl::GetWeekday(time_.day))];
    const Text meridiem = time_.microseconds < 12 * kMicrosecondsPerHour ? "AM" : "PM";
    const Text era = time_.day.year() > 0 ? "AD" : "BC";
    const NameField fields[] = {{"Month", month, 9}, {"Mon", month.substr(0, 3)},
                                {"Day", weekday, 9}, {"Dy", weekday.substr(0, 3)},
                                {"AM", meridiem},    {"PM", meridiem},
                                {"AD", era},         {"BC", era}};
    for (const NameField& field : fields) {
      const bool is_uppercase = StartsWithConverted(format_, field.keyword, absl::ascii_toupper);
      const bool is_lowercase = StartsWithConverted(format_, field.keyword, absl::ascii_tolower);
      if (!is_uppercase && !is_lowercase && !format_.starts_with(field.keyword)) continue;
      std::string name = fmt::format("{:{}}", field.name, is_compact_ ? 0 : field.width);
      if (is_uppercase) absl::AsciiStrToUpper(&name);
      if (is_lowercase) absl::AsciiStrToLower(&name);
      format_.remove_prefix(field.keyword.size());
      output_ += name;
      return true;
    }
    return false;
  }

  bool AppendZoneOffset() {
    const bool includes_minutes = ConsumeKeyword(format_, "OF");
    if (!includes_minutes && !ConsumeKeyword(format_, "TZH")) return false;
    const int magnitude = std::abs(time_.utc_offset_seconds);
    AppendZeroPadded(magnitude / 3600, is_compact_ && includes_minutes ? 0 : 2,
                     output_ += time_.utc_offset_seconds < 0 ? '-' : '+');
    if (includes_minutes && magnitude % 3600 != 0)
      AppendZeroPadded(magnitude / 60 % 60, 2, output_ += ':');
    return true;
  }

  bool AppendNumber() {
    const auto count_in_era = [](int64_t year) { return year > 0 ? year : 1 - year; };
    const IsoWeek iso_week = GetIsoWeek(time_.day);
    const int64_t year = count_in_era(time_.day.year());
    const int64_t iso_year = count_in_era(iso_week.year);
    const int64_t seconds = time_.microseconds / kMicrosecondsPerSecond;
    const int64_t fraction = time_.microseconds % kMicrosecondsPerSecond;
    const int64_t twelve_hour = (seconds / 3600 + 11) % 12 + 1;
    const int iso_weekday = static_cast<int>(absl::GetWeekday(time_.day)) + 1;
    const int year_day = absl::GetYearDay(time_.day);
    // A keyword precedes its prefixes.
    const NumberField fields[] = {{"MS", fraction / 1000, 3},
                                  {"US", fraction, 6},
                                  {"TZM", std::abs(time_.utc_offset_seconds) / 60 % 60, 2},
                                  {"YYYY", year, 4},
                                  {"YYY", year % 1000, 3},
                                  {"YY", year % 100, 2},
                                  {"Y", year % 10},
                                  {"IYYY", iso_year, 4},
                                  {"IYY", iso_year % 1000, 3},
                                  {"IY", iso_year % 100, 2},
                                  {"IW", iso_week.week, 2},
                                  {"ID", iso_weekday},
                                  {"I", iso_year % 10},
                                  {"Q", (time_.day.month() + 2) / 3},
                                  {"MM", time_.day.month(), 2},
                                  {"WW", (year_day + 6) / 7, 2},
                                  {"W", (time_.day.day() + 6) / 7},
                                  {"DDD", year_day, 3},
                                  {"DD", time_.day.day(), 2},
                                  {"D", iso_weekday % 7 + 1},
                                  {"HH24", seconds / 3600, 2},
                                  {"HH12", twelve_hour, 2},
                                  {"HH", twelve_hour, 2},
                                  {"MI", seconds / 60 % 60, 2},
                                  {"SSSSS", seconds},
                                  {"SSSS", seconds},
                                  {"SS", seconds % 60, 2}};
    constexpr int kFixedWidthFieldCount = 3;  // FM does not apply to the first fields.
    for (const NumberField& field : fields) {
      if (!ConsumeKeyword(format_, field.keyword)) continue;
      const bool is_padded = !is_compact_ || &field - fields < kFixedWidthFieldCount;
      AppendZeroPadded(field.number, is_padded ? field.width : 0, output_);
      if (const bool is_uppercase = format_.starts_with('T'); ConsumeKeyword(format_, "TH")) {
        const std::string suffix(GetOrdinalSuffix(field.number));
        output_ += is_uppercase ? absl::AsciiStrToUpper(suffix) : suffix;
      }
      return true;
    }
    return false;
  }

  const LocalTime& time_;
  Text format_;
  bool is_compact_ = false;
  std::string output_;
};

// A number format: literal text, the digit pattern, and literal text again.
struct NumberFormat {
  enum class Sign : uint8_t { kLeadingMinus, kLeading, kTrailing, kTrailingMinus };

  bool is_compact = false;
  Sign sign = Sign::kLeadingMinus;
  std::string prefix;
  std::string integer_pattern;  // Of '9', '0' and ','.
  std::optional<std::string> fraction_pattern;
  std::string suffix;
};

Result<NumberFormat> ParseNumberFormat(Text text) {
  using enum NumberFormat::Sign;
  const Status unsupported = MakeError(StatusCode::kFeatureNotSupported,
                                       "to_char number format \"{}\" is not supported", text);
  NumberFormat format;
  const auto consume_literals = [&](std::string& literals) {
    constexpr Text kPatternCharacters = "09,.BCDEFGLMPRSTVbcdefglmprstv";
    while (!text.empty()) {
      if (ConsumeKeyword(text, "FM")) {
        format.is_compact = true;
      } else if (kPatternCharacters.find(text.front()) == Text::npos) {
        literals += ConsumeLiteral(text);
      } else {
        break;
      }
    }
  };
  consume_literals(format.prefix);
  if (!text.starts_with("SG") && ConsumeKeyword(text, "S")) format.sign = kLeading;
  format.integer_pattern = ConsumeWhile(text, "09,Gg");
  std::ranges::replace_if(format.integer_pattern, absl::ascii_isalpha, ',');
  if (ConsumeCharacter(text, '.') || ConsumeKeyword(text, "D")) {
    format.fraction_pattern = ConsumeWhile(text, "09");
  }
  if (format.sign == kLeadingMinus && ConsumeKeyword(text, "MI")) format.sign = kTrailingMinus;
  if (format.sign == kLeadingMinus && ConsumeKeyword(text, "S")) format.sign = kTrailing;
  consume_literals(format.suffix);
  const bool has_digits =
      !format.integer_pattern.empty() || !format.fraction_pattern.value_or("").empty();
  if (!text.empty() || !has_digits || format.integer_pattern.starts_with(',') ||
      format.fraction_pattern == "") {
    return unsupported;
  }
  return format;
}

// Fills `pattern` from the right. Leading positions are omitted unless a '0' precedes them.
std::string FillIntegerPattern(Text pattern, Text digits) {
  const size_t first_zero_index = pattern.find('0');
  std::string text;
  for (size_t index = pattern.size();
       index-- > 0 && (!digits.empty() || index >= first_zero_index);) {
    if (pattern[index] == ',' || digits.empty()) {
      text += pattern[index] == ',' ? ',' : '0';
    } else {
      text += digits.back();
      digits.remove_suffix(1);
    }
  }
  std::ranges::reverse(text);
  return text;
}

Result<std::string> FormatNumber(const Value& value, Text format_text, Arena& arena) {
  using enum NumberFormat::Sign;
  ASSIGN_OR_RETURN(const NumberFormat format, ParseNumberFormat(format_text));
  if (!IsFinite(GetNumericKind(value))) {
    return Status(StatusCode::kFeatureNotSupported,
                  "to_char of a non-finite number is not supported");
  }
  const std::string fraction_pattern = format.fraction_pattern.value_or("");
  const size_t scale = fraction_pattern.size();
  Value rounded;
  RETURN_IF_ERROR(RoundNumeric(value, static_cast<int64_t>(scale), RoundingMode::kHalfAwayFromZero,
                               arena, rounded));
  std::string digits = GetNumericDigits(rounded).digits;
  // An integer part of zero is shown only if no fraction digit is, or if the pattern asks for it.
  const bool shows_zero =
      scale == 0 || (format.is_compact && digits.empty() &&
                     fraction_pattern.find('0') == Text::npos && !format.integer_pattern.empty());
  const size_t minimum_size = scale + (shows_zero ? 1 : 0);
  digits.insert(0, minimum_size - std::min(minimum_size, digits.size()), '0');
  const size_t position_count =
      format.integer_pattern.size() - std::ranges::count(format.integer_pattern, ',');
  // PostgreSQL needs a position for the zero before the point, whether it is shown or not.
  if (std::max<size_t>(digits.size() - scale, 1) > position_count)
    digits.assign(position_count + scale, '#');

  std::string text =
      FillIntegerPattern(format.integer_pattern, Text(digits).substr(0, digits.size() - scale));
  const size_t padding_size = format.is_compact ? 0 : format.integer_pattern.size() - text.size();
  if (format.fraction_pattern) {
    std::string fraction = digits.substr(digits.size() - scale);
    if (format.is_compact) {
      fraction.resize(
          std::max(fraction.find_last_not_of('0') + 1, fraction_pattern.rfind('0') + 1));
    }
    text += '.' + fraction;
  }
  const bool is_negative = GetNumericKind(rounded) == NumericKind::kNegative;
  const bool shows_plus = format.sign == kLeading || format.sign == kTrailing;
  const char* sign = is_negative ? "-" : shows_plus ? "+" : format.is_compact ? "" : " ";
  text.insert(format.sign == kLeadingMinus || format.sign == kLeading ? 0 : text.size(), sign);
  return format.prefix + std::string(padding_size, ' ') + text + format.suffix;
}

int CountFractionPatterns(Text format) {
  const Text fraction = format.substr(std::min(format.find_first_of(".Dd"), format.size()));
  return static_cast<int>(std::ranges::count_if(fraction, absl::ascii_isdigit));
}

// A float is rounded in binary, so it is converted with exactly the digits of `format`.
Result<std::string> FormatFloat(double number, Text format, Arena& arena) {
  const int scale = CountFractionPatterns(format);
  Value rounded;
  if (std::abs(number) < std::pow(10.0, 14 - scale) && scale < 14)
    RETURN_IF_ERROR(ParseNumeric(fmt::format("{:.{}f}", number, scale), arena, rounded));
  if (rounded.IsNull() || (std::signbit(number) && GetNumericKind(rounded) == NumericKind::kZero)) {
    return Status(StatusCode::kFeatureNotSupported,
                  "to_char of a float with over 14 digits, or of a negative zero, is not supported")
        .WithHint("Cast the value to numeric.");
  }
  return FormatNumber(rounded, format, arena);
}

Result<std::optional<std::string>> FormatDuration(const Interval& interval,
                                                  std::string_view format) {
  if (format.empty()) return std::nullopt;
  const int64_t time = interval.microseconds;
  const std::tuple<std::string_view, int64_t, size_t> fields[] = {
      {"DD", interval.days, 2},
      {"HH24", time / kMicrosecondsPerHour, 2},
      {"MI", time / kMicrosecondsPerMinute % 60, 2},
      {"SS", time / kMicrosecondsPerSecond % 60, 2},
      {"MS", time / 1000 % 1000, 3},
      {"US", time % kMicrosecondsPerSecond, 6}};
  std::string output(ConsumeWhile(format, " :.,-"));
  while (!format.empty()) {
    const std::string_view pattern = format.substr(0, format.find_first_of(" :.,-"));
    const auto* field =
        std::ranges::find(fields, pattern, [](const auto& entry) { return std::get<0>(entry); });
    if (field == std::end(fields) || time < 0 || interval.days < 0)
      return MakeError(
          StatusCode::kFeatureNotSupported,
          "to_char of a negative interval, or of an interval with \"{}\", is not supported",
          pattern);
    AppendZeroPadded(std::get<1>(*field), std::get<2>(*field), output);
    format.remove_prefix(pattern.size());
    output += ConsumeWhile(format, " :.,-");
  }
  return output;
}

}  // namespace

void RegisterFormattingFunctions(FunctionRegistry& registry) {
  registry
      .Add<kText>("to_char", {kFloat8, kText},
                  [](EvaluationContext& context, double number, Text format) {
                    return FormatFloat(number, format, *context.arena);
                  })
      .MarkStable();
  // PostgreSQL limits a real to six digits, so it must not be converted to double precision.
  registry
      .Add<kText>("to_char", {kFloat4, kText},
                  []() -> Result<Text> {
                    return Status(StatusCode::kFeatureNotSupported,
                                  "to_char of a real is not supported");
                  })
      .MarkStable();
  registry
      .Add<kNumeric>("to_number", {kText, kText},
                     [](EvaluationContext& context, Text text, Text format) {
                       return ParseFormattedNumber(text, format, *context.arena);
                     })
      .MarkStable();
  registry
      .Add<kText>("to_char", {kInterval, kText},
                  [](Interval interval, Text format) { return FormatDuration(interval, format); })
      .MarkStable();
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    registry
        .Add<kText>(
            "to_char", {type, kText},
            [](EvaluationContext& context, const Value& value,
               Text format) -> std::optional<Result<std::string>> {
              if (format.empty() || GetInfinitySign(value) != 0) return std::nullopt;
              return TimestampFormatter(GetLocalTime(value, context.time_zone), format).Format();
            })
        .MarkStable();
  }
  for (const TypeId type : {kInt2, kInt4, kInt8, kNumeric}) {
    registry.Add<kText>(
        "to_char", {type, kText}, [](EvaluationContext& context, const Value& value, Text format) {
          return FormatNumber(
              value.GetType() == kNumeric ? value : Value::MakeNumeric(value.GetInteger()), format,
              *context.arena);
        });
  }
}

}  // namespace tallydb::sql

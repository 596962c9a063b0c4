#include "sql/functions/number_parser.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "sql/types/errors.h"
#include "sql/types/numeric.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

// A digit pattern consumes one byte, so `text` can start within a character.
void RemoveFirstCharacter(std::string_view& text) {
  const bool is_leading_byte = static_cast<uint8_t>(text[0]) >= 0xC0;
  do {
    text.remove_prefix(1);
  } while (is_leading_byte && !text.empty() && (static_cast<uint8_t>(text[0]) & 0xC0) == 0x80);
}

enum class NumberPattern : uint8_t {
  kDigit,
  kPoint,
  kSeparator,
  kCurrency,
  kSign,  // S
  kMinus,
  kPlus,
  kPlusOrMinus,  // SG
  kBrackets,
  kFillMode,
  kIgnored,
  kLiteral,  // One character.
};

// Removes and returns the first pattern of the non-empty `format`.
Result<NumberPattern> ConsumeNumberPattern(std::string_view& format) {
  using enum NumberPattern;
  constexpr std::pair<std::string_view, NumberPattern> kKeywords[] = {
      {"9", kDigit},     {"0", kDigit},     {".", kPoint},    {"D", kPoint},
      {",", kSeparator}, {"G", kSeparator}, {"L", kCurrency}, {"SG", kPlusOrMinus},
      {"SP", kIgnored},  {"S", kSign},      {"MI", kMinus},   {"PL", kPlus},
      {"PR", kBrackets}, {"FM", kFillMode}};
  for (const auto& [keyword, pattern] : kKeywords) {
    if (!format.starts_with(keyword) && !format.starts_with(ConvertToLowercase(keyword))) continue;
    format.remove_prefix(keyword.size());
    return pattern;
  }
  if (absl::ascii_isalpha(format[0]) || IsOneOf(format[0], "\"\\")) {
    return Status(StatusCode::kFeatureNotSupported,
                  "to_number supports only the patterns FM 9 0 , G . D L S MI PL SG PR, and no "
                  "letter or quote as a literal");
  }
  RemoveFirstCharacter(format);
  return kLiteral;
}

struct NumberTemplate {
  bool Has(NumberPattern pattern) const {
    return (pattern_set & (1U << static_cast<int>(pattern))) != 0;
  }
  bool HasFixedSign() const {
    return Has(NumberPattern::kMinus) || Has(NumberPattern::kPlus) ||
           Has(NumberPattern::kPlusOrMinus);
  }

  bool CanAppend(NumberPattern pattern) const {
    using enum NumberPattern;
    if (pattern == kDigit) return !Has(kBrackets);
    if (pattern == kPoint) return !Has(kPoint);
    if (pattern == kSign) return !Has(kSign) && !HasFixedSign() && !Has(kBrackets);
    if (pattern == kBrackets) return !Has(kSign) && !HasFixedSign();
    return !Has(kSign) || (pattern != kMinus && pattern != kPlus && pattern != kPlusOrMinus);
  }

  std::vector<NumberPattern> patterns;
  uint32_t pattern_set = 0;
  int integer_digit_count = 0;
  int scale = 0;
  bool has_sign_before_point = false;  // Of kSign.
};

Result<NumberTemplate> ParseNumberTemplate(std::string_view format) {
  NumberTemplate result;
  for (std::string_view remaining = format; !remaining.empty();) {
    ASSIGN_OR_RETURN(const NumberPattern pattern, ConsumeNumberPattern(remaining));
    if (!result.CanAppend(pattern))
      return MakeError(StatusCode::kSyntaxError, "number format \"{}\" has conflicting patterns",
                       format);
    const bool is_in_fraction = result.Has(NumberPattern::kPoint);
    if (pattern == NumberPattern::kDigit)
      ++(is_in_fraction ? result.scale : result.integer_digit_count);
    result.has_sign_before_point |= pattern == NumberPattern::kSign && !is_in_fraction;
    result.patterns.push_back(pattern);
    result.pattern_set |= 1U << static_cast<int>(pattern);
  }
  return result;
}

// As in PostgreSQL, most patterns consume one character, and ignore it unless it fits there.
class NumberParser {
 public:
  NumberParser(const NumberTemplate& format, std::string_view text)
      : format_(format), text_(text) {}

  // Returns the sign, the digits and the decimal point.
  std::string ExtractNumber() {
    for (const NumberPattern pattern : format_.patterns) {
      if (!text_.empty()) ApplyPattern(pattern);
    }
    if (digits_.ends_with('.')) digits_.pop_back();
    return sign_.value_or(' ') + digits_;
  }

 private:
  void ApplyPattern(NumberPattern pattern) {
    using enum NumberPattern;
    if (pattern == kDigit || pattern == kPoint) return ReadDigitOrPoint(pattern == kDigit);
    if (pattern == kLiteral) return RemoveFirstCharacter(text_);
    if (pattern == kSeparator && !format_.Has(kFillMode)) ConsumeCharacter(text_, ',');
    if (pattern != kCurrency && pattern != kMinus && pattern != kPlus && pattern != kPlusOrMinus)
      return;
    if (pattern != kCurrency && ReadSign(pattern == kMinus ? "-" : pattern == kPlus ? "+" : "+-"))
      return;
    if (!IsOneOf(text_[0], "0123456789.,+-")) RemoveFirstCharacter(text_);
  }

  bool ReadSign(std::string_view signs) {
    if (text_.empty() || !IsOneOf(text_[0], signs)) return false;
    sign_ = text_[0] == '+' ? '+' : '-';
    text_.remove_prefix(1);
    return true;
  }

  void ReadDigitOrPoint(bool accepts_leading_sign) {
    ConsumeCharacter(text_, ' ');
    if (accepts_leading_sign && !sign_ && !has_digit_)
      ReadSign(format_.Has(NumberPattern::kBrackets) && !format_.has_sign_before_point ? "+-<"
                                                                                       : "+-");
    if (text_.empty()) return;
    const char character = text_[0];
    text_.remove_prefix(1);
    const bool is_digit = absl::ascii_isdigit(character);
    if (is_digit && fraction_digit_count_ == format_.scale) return;
    const bool is_point =
        character == '.' && !fraction_digit_count_ && format_.Has(NumberPattern::kPoint);
    if (is_digit || is_point) digits_ += character;
    if (is_digit && fraction_digit_count_) ++*fraction_digit_count_;
    if (is_point) fraction_digit_count_ = 0;
    has_digit_ |= is_digit;
    if (sign_ || !has_digit_) return;
    if (format_.Has(NumberPattern::kSign) && (is_digit || is_point)) ReadSign("+-");
    if (format_.HasFixedSign() && IsOneOf(character, "+-")) sign_ = character;
  }

  const NumberTemplate& format_;
  std::string_view text_;
  std::optional<char> sign_;
  std::string digits_;
  bool has_digit_ = false;
  std::optional<int> fraction_digit_count_;  // Set at the decimal point.
};

}  // namespace

Result<Value> ParseFormattedNumber(std::string_view text, std::string_view format, Arena& arena) {
  if (format.empty()) return Value();
  ASSIGN_OR_RETURN(const NumberTemplate number_template, ParseNumberTemplate(format));
  Value number;
  RETURN_IF_ERROR(ParseNumeric(NumberParser(number_template, text).ExtractNumber(), arena, number));
  if (GetNumericKind(number) != NumericKind::kZero &&
      GetNumericDigits(number).GetIntegerDigitCount() > number_template.integer_digit_count)
    return MakeOutOfRangeError(TypeId::kNumeric);
  return number;
}

}  // namespace tallydb::sql

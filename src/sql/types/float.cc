#include "sql/types/float.h"

#include <absl/strings/ascii.h>

#include <array>
#include <charconv>
#include <cmath>
#include <limits>

#include "sql/types/errors.h"
#include "sql/types/numeric.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

template <typename Float>
Status ParseFloatAs(TypeId type, std::string_view text, Value& result) {
  std::string_view number_text = TrimWhitespace(text);
  if (!number_text.starts_with("+-")) ConsumeCharacter(number_text, '+');
  Float number = 0;
  const auto [end, error] = std::from_chars(number_text.begin(), number_text.end(), number);
  if (error == std::errc::result_out_of_range) {
    return MakeError(StatusCode::kNumericValueOutOfRange, "\"{}\" is out of range for type {}",
                     text, FormatType(type));
  }
  if (error != std::errc() || end != number_text.end()) return MakeInputSyntaxError(type, text);
  result = Value::MakeFloat(type, number);
  return MakeOkStatus();
}

// Returns true if the magnitude of `text` is halfway between `magnitude` and an adjacent float.
// Short decimal text has that property only where adjacent floats are integers.
template <typename Float>
bool IsMidpoint(Float magnitude, std::string_view text) {
  constexpr auto kFirstCandidate =
      static_cast<Float>(uint64_t{1} << std::numeric_limits<Float>::digits);
  if (magnitude < kFirstCandidate || magnitude > 1e37) return false;
  Arena arena;
  Value printed;
  if (!ParseNumeric(text.substr(text.starts_with('-') ? 1 : 0), arena, printed).IsOk())
    return false;
  return std::ranges::any_of(std::array<Float, 2>{0, INFINITY}, [&](Float direction) {
    const __int128 sum = static_cast<__int128>(magnitude) +
                         static_cast<__int128>(std::nextafter(magnitude, direction));
    return sum % 2 == 0 && CompareNumerics(printed, MakeNumericFromInteger(sum / 2, 0, arena)) == 0;
  });
}

template <typename Float>
void AppendFiniteFloat(Float number, int extra_digit_count, std::string& output) {
  constexpr int kDigitCount = std::numeric_limits<Float>::digits10;
  if (extra_digit_count <= 0) {
    fmt::format_to(std::back_inserter(output), "{:.{}g}", number,
                   std::max(kDigitCount + extra_digit_count, 1));
    return;
  }
  const Float magnitude = std::abs(number);
  const bool is_fixed = magnitude == 0 || (magnitude >= static_cast<Float>(1e-4) &&
                                           magnitude < std::pow(10.0, kDigitCount));
  char buffer[64];
  const auto format = is_fixed ? std::chars_format::fixed : std::chars_format::scientific;
  char* end = std::to_chars(buffer, std::end(buffer), number, format).ptr;
  // The shortest text can be exactly between two floats. PostgreSQL then prints more digits.
  while (IsMidpoint(magnitude, {buffer, end})) {
    const auto digit_count =
        std::count_if(buffer, std::find(buffer, end, 'e'), absl::ascii_isdigit);
    end =
        std::to_chars(buffer, std::end(buffer), number, format, static_cast<int>(digit_count)).ptr;
  }
  output.append(buffer, end);
}

}  // namespace

Status ParseFloat(TypeId type, std::string_view text, Value& result) {
  return type == TypeId::kFloat4 ? ParseFloatAs<float>(type, text, result)
                                 : ParseFloatAs<double>(type, text, result);
}

void AppendFloatText(const Value& value, int extra_digit_count, std::string& output) {
  const double number = value.GetFloat();
  if (!std::isfinite(number)) {
    output += std::isnan(number) ? "NaN" : number < 0 ? "-Infinity" : "Infinity";
  } else if (value.GetType() == TypeId::kFloat4) {
    AppendFiniteFloat(static_cast<float>(number), extra_digit_count, output);
  } else {
    AppendFiniteFloat(number, extra_digit_count, output);
  }
}

Status StoreFloat(TypeId type, double number, bool can_be_infinite, bool can_be_zero,
                  Value& result) {
  if (type == TypeId::kFloat4) number = static_cast<float>(number);
  if ((std::isinf(number) && !can_be_infinite) || (number == 0 && !can_be_zero)) {
    return MakeError(StatusCode::kNumericValueOutOfRange, "value out of range: {}",
                     number == 0 ? "underflow" : "overflow");
  }
  result = Value::MakeFloat(type, number);
  return MakeOkStatus();
}

}  // namespace tallydb::sql

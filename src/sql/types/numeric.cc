// Representation and text form of numeric. The arithmetic is in numeric_arithmetic.cc.

#include "sql/types/numeric.h"

#include <array>
#include <bit>
#include <charconv>

#include "base/coding.h"
#include "sql/types/big_decimal.h"
#include "sql/types/errors.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

constexpr size_t kHeaderSizeBytes = 3;
constexpr int kMostSignificantFirst = 1;  // The `order` of mpz_import and mpz_export.
constexpr size_t kMaximumInlineDigitCount = 18;

// Sets `result` to a new value with bytes, and returns its uninitialized magnitude.
std::span<char> AllocateMagnitude(bool is_negative, int scale, size_t bit_count, Arena& arena,
                                  Value& result) {
  const size_t size_bytes = kHeaderSizeBytes + (bit_count + 7) / 8;
  char* bytes = arena.AllocateBytes(size_bytes);
  bytes[0] = static_cast<char>(is_negative ? NumericKind::kNegative : NumericKind::kPositive);
  StoreBigEndian(bytes + 1, static_cast<uint16_t>(scale));
  result = Value::MakeBytes(TypeId::kNumeric, {bytes, size_bytes});
  return {bytes + kHeaderSizeBytes, bytes + size_bytes};
}

}  // namespace

Status MakeNumericOverflowError() {
  return {StatusCode::kNumericValueOutOfRange, "value overflows numeric format"};
}

BigInteger GetBigPowerOfTen(int64_t exponent) {
  static const auto kSmallPowers = [] {
    std::array<BigInteger, 80> powers{1};
    for (size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * 10;
    return powers;
  }();
  if (exponent < std::ssize(kSmallPowers)) return kSmallPowers[exponent];
  return pow(BigInteger(10), static_cast<unsigned>(exponent));
}

BigDecimal LoadBigDecimal(const Value& value) {
  BigDecimal number{.scale = GetNumericScale(value)};
  if (!value.HasBytes()) {
    number.coefficient = value.GetInteger();
    return number;
  }
  const std::string_view magnitude = value.GetBytes().substr(kHeaderSizeBytes);
  mpz_import(number.coefficient.backend().data(), magnitude.size(), kMostSignificantFirst, 1, 0, 0,
             magnitude.data());
  if (GetNumericKind(value) == NumericKind::kNegative) number.coefficient.backend().negate();
  return number;
}

std::optional<__int128> LoadWideCoefficient(const Value& value) {
  const std::string_view bytes = value.GetBytes().substr(kHeaderSizeBytes);
  if (bytes.size() >= sizeof(__int128)) return std::nullopt;
  __int128 magnitude = 0;
  for (const char byte : bytes) magnitude = magnitude << 8 | static_cast<uint8_t>(byte);
  return GetNumericKind(value) == NumericKind::kNegative ? -magnitude : magnitude;
}

Status StoreBigDecimal(const BigDecimal& number, Arena& arena, Value& result) {
  if (mpz_fits_slong_p(number.coefficient.backend().data()) != 0) {
    result = Value::MakeNumeric(mpz_get_si(number.coefficient.backend().data()), number.scale);
    return MakeOkStatus();
  }
  const size_t bit_count = mpz_sizeinbase(number.coefficient.backend().data(), 2);
  // A decimal digit has more than three bits, so the power is computed only near the limit.
  if (bit_count > size_t{3} * kMaximumNumericIntegerDigitCount &&
      abs(number.coefficient) >=
          GetBigPowerOfTen(kMaximumNumericIntegerDigitCount + number.scale)) {
    return MakeNumericOverflowError();
  }
  mpz_export(
      AllocateMagnitude(number.coefficient < 0, number.scale, bit_count, arena, result).data(),
      nullptr, kMostSignificantFirst, 1, 0, 0, number.coefficient.backend().data());
  return MakeOkStatus();
}

NumericKind GetNumericKind(const Value& value) {
  if (value.HasBytes()) return static_cast<NumericKind>(value.GetBytes().front());
  if (value.GetInteger() == 0) return NumericKind::kZero;
  return value.GetInteger() < 0 ? NumericKind::kNegative : NumericKind::kPositive;
}

int GetNumericScale(const Value& value) {
  if (!value.HasBytes()) return static_cast<int>(value.GetInlineScale());
  return LoadBigEndian<uint16_t>(value.GetBytes().data() + 1);
}

NumericDigits GetNumericDigits(const Value& value) {
  NumericDigits number{.kind = GetNumericKind(value), .scale = GetNumericScale(value)};
  if (number.kind != NumericKind::kNegative && number.kind != NumericKind::kPositive) return number;
  number.digits = value.HasBytes() ? LoadBigDecimal(value).coefficient.str()
                                   : fmt::format_int(value.GetInteger()).str();
  if (number.kind == NumericKind::kNegative) number.digits.erase(0, 1);
  return number;
}

Status MakeNumericFromDigits(NumericDigits number, Arena& arena, Value& result) {
  if (!IsFinite(number.kind)) {
    result = MakeNonFiniteNumeric(number.kind);
    return MakeOkStatus();
  }
  std::string& digits = number.digits;
  digits.erase(0, digits.find_first_not_of('0'));
  if (digits.empty()) number.scale = std::max<int64_t>(number.scale, 0);
  if (number.scale > kMaximumNumericScale ||
      number.GetIntegerDigitCount() > kMaximumNumericIntegerDigitCount) {
    return MakeNumericOverflowError();
  }
  if (number.scale < 0) digits.append(-std::exchange(number.scale, 0), '0');
  const int sign = number.kind == NumericKind::kNegative ? -1 : 1;
  if (digits.size() > kMaximumInlineDigitCount) {
    return StoreBigDecimal({BigInteger(digits) * sign, static_cast<int>(number.scale)}, arena,
                           result);
  }
  int64_t coefficient = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), coefficient);
  result = Value::MakeNumeric(coefficient * sign, number.scale);
  return MakeOkStatus();
}

Value MakeNumericFromInteger(__int128 coefficient, int scale, Arena& arena) {
  if (coefficient == static_cast<int64_t>(coefficient)) {
    return Value::MakeNumeric(static_cast<int64_t>(coefficient), scale);
  }
  const auto bits = static_cast<unsigned __int128>(coefficient);
  unsigned __int128 magnitude = coefficient < 0 ? -bits : bits;
  Value result;
  const std::span<char> bytes =
      AllocateMagnitude(coefficient < 0, scale,
                        64 + std::bit_width(static_cast<uint64_t>(magnitude >> 64)), arena, result);
  for (size_t index = bytes.size(); index-- > 0; magnitude >>= 8)
    bytes[index] = static_cast<char>(magnitude);
  return result;
}

Value MakeNonFiniteNumeric(NumericKind kind) {
  static constexpr char kHeaders[][kHeaderSizeBytes] = {{0}, {1}, {2}, {3}, {4}, {5}, {6}};
  return Value::MakeBytes(TypeId::kNumeric, {kHeaders[static_cast<int>(kind)], kHeaderSizeBytes});
}

Status ParseNumeric(std::string_view text, Arena& arena, Value& result) {
  const std::string_view trimmed = TrimWhitespace(text);
  std::string_view remaining = trimmed;
  const bool is_negative = ConsumeSign(remaining);
  NumericDigits number{.kind = is_negative ? NumericKind::kNegative : NumericKind::kPositive};
  number.digits = ConsumeWhile(remaining, kDigitCharacters);
  if (ConsumeCharacter(remaining, '.')) {
    const std::string_view fraction = ConsumeWhile(remaining, kDigitCharacters);
    number.digits += fraction;
    number.scale = std::ssize(fraction);
  }
  if (number.digits.empty()) {
    const std::string word = ConvertToLowercase(trimmed);
    const std::string_view unsigned_word =
        std::string_view(word).substr(word.starts_with('+') || is_negative ? 1 : 0);
    if (word == "nan") {
      result = MakeNonFiniteNumeric(NumericKind::kNaN);
    } else if (unsigned_word == "inf" || unsigned_word == "infinity") {
      result = MakeNonFiniteNumeric(is_negative ? NumericKind::kNegativeInfinity
                                                : NumericKind::kInfinity);
    } else {
      return MakeInputSyntaxError(TypeId::kNumeric, text);
    }
    return MakeOkStatus();
  }
  if (ConsumeCharacter(remaining, 'e') || ConsumeCharacter(remaining, 'E')) {
    const bool is_exponent_negative = ConsumeSign(remaining);
    const std::string_view digits = ConsumeWhile(remaining, kDigitCharacters);
    if (digits.empty()) return MakeInputSyntaxError(TypeId::kNumeric, text);
    int32_t exponent = 0;
    if (std::from_chars(digits.begin(), digits.end(), exponent).ec != std::errc()) {
      return MakeNumericOverflowError();
    }
    number.scale += is_exponent_negative ? exponent : -exponent;
  }
  if (!remaining.empty()) return MakeInputSyntaxError(TypeId::kNumeric, text);
  return MakeNumericFromDigits(std::move(number), arena, result);
}

void AppendNumericText(const Value& value, std::string& output) {
  const NumericDigits number = GetNumericDigits(value);
  if (number.kind < NumericKind::kZero) output += '-';
  if (!IsFinite(number.kind)) {
    output += number.kind == NumericKind::kNaN ? "NaN" : "Infinity";
    return;
  }
  const int64_t integer_digit_count = number.GetIntegerDigitCount();
  if (integer_digit_count > 0) {
    output.append(number.digits, 0, integer_digit_count);
    if (number.scale > 0) output.append(".").append(number.digits, integer_digit_count);
  } else {
    output += '0';
    if (number.scale > 0) output.append(".").append(-integer_digit_count, '0') += number.digits;
  }
}

}  // namespace tallydb::sql

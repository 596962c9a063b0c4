#include "sql/types/numeric_math.h"

#include <algorithm>
#include <boost/multiprecision/cpp_bin_float.hpp>
#include <cmath>

#include "sql/types/big_decimal.h"
#include "sql/types/integer.h"

namespace tallydb::sql {
namespace {

using BigFloat = boost::multiprecision::cpp_bin_float_100;

constexpr int kMinimumSignificantDigitCount = 16;
constexpr int kMaximumInexactDigitCount = 80;  // Leaves 20 guard digits in a BigFloat.
constexpr int kMaximumResultScale = 1000;
constexpr int kMaximumExponentialArgument = 6000;
// An exact integer power is computed if it has at most about this many bits.
constexpr int64_t kMaximumExactPowerBitCount = 500'000;

int GetSign(const Value& value) {
  return CompareOrdered(GetNumericKind(value), NumericKind::kZero);
}

// `weight` estimates the decimal exponent of the result.
int SelectScale(int64_t weight, const Value& first, const Value& second) {
  return static_cast<int>(
      std::min<int64_t>(std::max<int64_t>({kMinimumSignificantDigitCount - weight,
                                           GetNumericScale(first), GetNumericScale(second)}),
                        kMaximumResultScale));
}

Result<BigFloat> LoadFloat(const Value& value) {
  if (!IsFinite(GetNumericKind(value))) {
    return Status(StatusCode::kFeatureNotSupported,
                  "powers and logarithms of a non-finite numeric are not supported");
  }
  const BigDecimal number = LoadBigDecimal(value);
  return BigFloat(number.coefficient) / BigFloat(GetBigPowerOfTen(number.scale));
}

Status StoreRounded(const BigFloat& number, int scale, Arena& arena, Value& result) {
  const BigFloat coefficient = round(number * BigFloat(GetBigPowerOfTen(scale)));
  if (abs(coefficient) >= BigFloat(GetBigPowerOfTen(kMaximumInexactDigitCount))) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "an inexact numeric result of more than {} digits is not supported",
                     kMaximumInexactDigitCount);
  }
  return StoreBigDecimal({static_cast<BigInteger>(coefficient), scale}, arena, result);
}

// Returns the estimate of the decimal exponent of ln(number) that determines the result scale.
int EstimateLogarithmWeight(const BigFloat& number) {
  if (number == 1) return 0;
  if (abs(number - 1) * 10 > 1 + BigFloat(1e-90)) {
    return static_cast<int>(std::log10(std::abs(static_cast<double>(log(number)))));
  }
  return static_cast<int>(floor(log10(abs(number - 1) + BigFloat(1e-97))));
}

// As in PostgreSQL, `estimated_argument` determines the scale.
Status StoreExponential(const BigFloat& argument, const BigFloat& estimated_argument, int sign,
                        const Value& first, const Value& second, Arena& arena, Value& result) {
  constexpr double kRoundedLog10OfE = 0.434294481903252;
  if (argument >= kMaximumExponentialArgument) return MakeNumericOverflowError();
  const BigFloat bounded = std::max(argument, BigFloat(-kMaximumExponentialArgument));
  const auto weight = static_cast<int>(
      static_cast<double>(std::clamp(estimated_argument, BigFloat(-kMaximumExponentialArgument),
                                     BigFloat(kMaximumExponentialArgument))) *
      kRoundedLog10OfE);
  return StoreRounded(exp(bounded) * sign, SelectScale(weight, first, second), arena, result);
}

Status RaiseToInteger(const Value& base, const BigFloat& base_float, int64_t exponent, Arena& arena,
                      Value& result) {
  const int scale = SelectScale(0, base, base);
  const BigDecimal number = LoadBigDecimal(base);
  const int64_t magnitude = std::abs(exponent);
  const int64_t bit_count = std::max<int64_t>(msb(abs(number.coefficient) + 1), number.scale * 3);
  if (bit_count * magnitude > kMaximumExactPowerBitCount) {
    const BigFloat power = pow(base_float, exponent);
    if (log10(abs(power)) > kMaximumNumericIntegerDigitCount) return MakeNumericOverflowError();
    return StoreRounded(power, scale, arena, result);
  }
  BigInteger dividend = pow(number.coefficient, static_cast<unsigned>(magnitude));
  BigInteger divisor = GetBigPowerOfTen(number.scale * magnitude);
  if (exponent < 0) std::swap(dividend, divisor);
  return StoreBigDecimal({DivideRounded(dividend * GetBigPowerOfTen(scale), divisor), scale}, arena,
                         result);
}

}  // namespace

Status CheckSquareRootDomain(int sign) {
  if (sign >= 0) return MakeOkStatus();
  return {StatusCode::kInvalidArgumentForPowerFunction,
          "cannot take square root of a negative number"};
}

Status CheckLogarithmDomain(int sign) {
  if (sign > 0) return MakeOkStatus();
  return MakeError(StatusCode::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
                   sign == 0 ? "zero" : "a negative number");
}

Status CheckPowerDomain(int base_sign, int exponent_sign, bool is_exponent_integer) {
  if (base_sign == 0 && exponent_sign < 0) {
    return {StatusCode::kInvalidArgumentForPowerFunction,
            "zero raised to a negative power is undefined"};
  }
  if (base_sign < 0 && !is_exponent_integer) {
    return {StatusCode::kInvalidArgumentForPowerFunction,
            "a negative number raised to a non-integer power yields a complex result"};
  }
  return MakeOkStatus();
}

Status GetNumericSquareRoot(const Value& value, Arena& arena, Value& result) {
  RETURN_IF_ERROR(CheckSquareRootDomain(GetSign(value)));
  const NumericDigits digits = GetNumericDigits(value);
  if (!IsFinite(digits.kind)) {
    result = value;
    return MakeOkStatus();
  }
  const int64_t group_weight =
      digits.digits.empty() ? 0 : DivideFloor(digits.GetIntegerDigitCount() - 1, 4);
  const int scale = SelectScale(group_weight * 2 + 1, value, value);
  // The integer root with one extra digit decides the rounding exactly.
  const BigDecimal number = LoadBigDecimal(value);
  const BigInteger root =
      sqrt(number.coefficient * GetBigPowerOfTen(2 * scale + 2) / GetBigPowerOfTen(number.scale));
  return StoreBigDecimal({(root + 5) / 10, scale}, arena, result);
}

Status RaiseNumeric(const Value& base, const Value& exponent, Arena& arena, Value& result) {
  ASSIGN_OR_RETURN(const BigFloat base_float, LoadFloat(base));
  ASSIGN_OR_RETURN(const BigFloat exponent_float, LoadFloat(exponent));
  Value trimmed;
  RETURN_IF_ERROR(TrimNumericScale(exponent, arena, trimmed));
  const bool is_integer = GetNumericScale(trimmed) == 0;
  RETURN_IF_ERROR(CheckPowerDomain(GetSign(base), GetSign(exponent), is_integer));
  if (is_integer && !trimmed.HasBytes() && std::in_range<int32_t>(trimmed.GetInteger())) {
    return RaiseToInteger(base, base_float, trimmed.GetInteger(), arena, result);
  }
  if (base_float == 0) return StoreRounded(0, kMinimumSignificantDigitCount, arena, result);
  const bool is_negative = base_float < 0 && LoadBigDecimal(trimmed).coefficient % 2 != 0;
  const BigFloat logarithm = log(abs(base_float));
  constexpr int kEstimateDigitCount = 8;
  const BigFloat factor =
      pow(BigFloat(10), kEstimateDigitCount - EstimateLogarithmWeight(abs(base_float)));
  const BigFloat estimate = round(round(logarithm * factor) * exponent_float) / factor;
  return StoreExponential(logarithm * exponent_float, estimate, is_negative ? -1 : 1, base,
                          exponent, arena, result);
}

Status GetNumericExponential(const Value& value, Arena& arena, Value& result) {
  ASSIGN_OR_RETURN(const BigFloat number, LoadFloat(value));
  return StoreExponential(number, number, 1, value, value, arena, result);
}

Status GetNumericNaturalLogarithm(const Value& value, Arena& arena, Value& result) {
  RETURN_IF_ERROR(CheckLogarithmDomain(GetSign(value)));
  ASSIGN_OR_RETURN(const BigFloat number, LoadFloat(value));
  return StoreRounded(log(number), SelectScale(EstimateLogarithmWeight(number), value, value),
                      arena, result);
}

Status GetNumericLogarithm(const Value& base, const Value& value, Arena& arena, Value& result) {
  RETURN_IF_ERROR(CheckLogarithmDomain(std::min(GetSign(base), GetSign(value))));
  ASSIGN_OR_RETURN(const BigFloat base_float, LoadFloat(base));
  ASSIGN_OR_RETURN(const BigFloat number, LoadFloat(value));
  if (base_float == 1) return MakeDivisionByZeroError();
  const int weight = EstimateLogarithmWeight(number) - EstimateLogarithmWeight(base_float);
  return StoreRounded(log(number) / log(base_float), SelectScale(weight, base, value), arena,
                      result);
}

}  // namespace tallydb::sql

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <limits>

#include "sql/types/big_decimal.h"
#include "sql/types/integer.h"
#include "sql/types/numeric.h"

// Each operation is written once, as a generic lambda over the coefficient type. ComputeExactly
// instantiates it for __int128 and for BigInteger.

namespace tallydb::sql {
namespace {

// Operands of at most this magnitude leave room for their sum in 128 bits.
constexpr __int128 kMaximumFastOperand = __int128{1} << 125;
constexpr int kMaximumFastExponent = 37;
constexpr int kMinimumQuotientDigitCount = 16;
constexpr int kMaximumQuotientScale = 1000;

constexpr auto kPowersOfTen = [] {
  std::array<__int128, kMaximumFastExponent + 1> powers{1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * 10;
  return powers;
}();

__int128 MultiplyByPowerOfTen(__int128 value, int64_t exponent) {
  return value * kPowersOfTen[exponent];
}
BigInteger MultiplyByPowerOfTen(const BigInteger& value, int64_t exponent) {
  return exponent == 0 ? value : value * GetBigPowerOfTen(exponent);
}

// Returns coefficient * 10^exponent if its magnitude is at most `limit`.
std::optional<__int128> LoadFastOperand(const Value& value, int64_t exponent, __int128 limit) {
  std::optional<__int128> operand =
      value.HasBytes() ? LoadWideCoefficient(value) : value.GetInteger();
  if (!operand || exponent > kMaximumFastExponent ||
      (exponent > 0 && __builtin_mul_overflow(*operand, kPowersOfTen[exponent], &*operand)) ||
      *operand > limit || *operand < -limit) {
    return std::nullopt;
  }
  return operand;
}

// Stores compute(left * 10^left_exponent, right * 10^right_exponent) with `result_scale`, where
// `left` and `right` are the coefficients of finite values.
template <typename Compute>
Status ComputeExactly(const Value& left, int64_t left_exponent, const Value& right,
                      int64_t right_exponent, int result_scale, Compute compute, Arena& arena,
                      Value& result) {
  // The usual case needs no overflow check: a 64-bit coefficient times 10^18 is a fast operand.
  if (!left.HasBytes() && !right.HasBytes() && std::max(left_exponent, right_exponent) <= 18) {
    result = MakeNumericFromInteger(compute(left.GetInteger() * kPowersOfTen[left_exponent],
                                            right.GetInteger() * kPowersOfTen[right_exponent]),
                                    result_scale, arena);
    return MakeOkStatus();
  }
  constexpr __int128 kLimit =
      std::is_same_v<Compute, std::multiplies<>> ? INT64_MAX : kMaximumFastOperand;
  const std::optional<__int128> fast_left = LoadFastOperand(left, left_exponent, kLimit);
  const std::optional<__int128> fast_right = LoadFastOperand(right, right_exponent, kLimit);
  if (fast_left && fast_right) {
    result = MakeNumericFromInteger(compute(*fast_left, *fast_right), result_scale, arena);
    return MakeOkStatus();
  }
  return StoreBigDecimal(
      {compute(MultiplyByPowerOfTen(LoadBigDecimal(left).coefficient, left_exponent),
               MultiplyByPowerOfTen(LoadBigDecimal(right).coefficient, right_exponent)),
       result_scale},
      arena, result);
}

// Brings both operands to the larger scale. The result has that scale if `keeps_scale`, else 0.
template <typename Compute>
Status ComputeAligned(const Value& left, const Value& right, bool keeps_scale, Compute compute,
                      Arena& arena, Value& result) {
  const int left_scale = GetNumericScale(left);
  const int right_scale = GetNumericScale(right);
  const int scale = std::max(left_scale, right_scale);
  return ComputeExactly(left, scale - left_scale, right, scale - right_scale,
                        keeps_scale ? scale : 0, compute, arena, result);
}

bool AreFinite(const Value& left, const Value& right) {
  return (!left.HasBytes() || IsFinite(GetNumericKind(left))) &&
         (!right.HasBytes() || IsFinite(GetNumericKind(right)));
}

// With a non-finite operand, the result is zero or non-finite and depends only on the operands'
// kinds, by the rules of IEEE 754.
template <typename Compute>
Status ComputeNonFinite(const Value& left, const Value& right, Compute compute, Value& result) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  constexpr double kByKind[] = {0, -kInfinity, -1, 0, 1, kInfinity, NAN};
  const double number = compute(kByKind[static_cast<int>(GetNumericKind(left))],
                                kByKind[static_cast<int>(GetNumericKind(right))]);
  result = number == 0 ? Value::MakeNumeric(0)
                       : MakeNonFiniteNumeric(std::isnan(number) ? NumericKind::kNaN
                                              : number < 0       ? NumericKind::kNegativeInfinity
                                                                 : NumericKind::kInfinity);
  return MakeOkStatus();
}

Status CheckDivisor(const Value& dividend, const Value& divisor) {
  if (GetNumericKind(divisor) == NumericKind::kZero &&
      GetNumericKind(dividend) != NumericKind::kNaN) {
    return MakeDivisionByZeroError();
  }
  return MakeOkStatus();
}

// PostgreSQL estimates the magnitude of a quotient from the leading base-10000 digits.
struct LeadingGroup {
  int64_t weight = 0;
  int digits = 0;
};

LeadingGroup GetLeadingGroup(const Value& value) {
  const NumericDigits number = GetNumericDigits(value);
  if (number.digits.empty()) return {};
  const int64_t exponent = number.GetIntegerDigitCount() - 1;
  LeadingGroup group{.weight = DivideFloor(exponent, 4)};
  for (int64_t index = 0; index <= GetFloorRemainder(exponent, 4); ++index) {
    group.digits =
        group.digits * 10 + (index < std::ssize(number.digits) ? number.digits[index] - '0' : 0);
  }
  return group;
}

int SelectQuotientScale(const Value& left, const Value& right) {
  const LeadingGroup dividend = GetLeadingGroup(left);
  const LeadingGroup divisor = GetLeadingGroup(right);
  const int64_t weight =
      dividend.weight - divisor.weight - (dividend.digits <= divisor.digits ? 1 : 0);
  return std::min(std::max({static_cast<int>(kMinimumQuotientDigitCount - weight * 4),
                            GetNumericScale(left), GetNumericScale(right)}),
                  kMaximumQuotientScale);
}

// Requires divisor > 0.
template <typename Integer>
Integer DivideWithMode(const Integer& dividend, const Integer& divisor, RoundingMode mode) {
  if (mode == RoundingMode::kHalfAwayFromZero) return DivideRounded(dividend, divisor);
  Integer quotient = dividend / divisor;
  if (mode == RoundingMode::kCeiling && quotient * divisor < dividend) ++quotient;
  if (mode == RoundingMode::kFloor && quotient * divisor > dividend) --quotient;
  return quotient;
}

// Returns true if the magnitude of the coefficient of the finite `value` is below 10^exponent.
bool HasCoefficientBelow(const Value& value, int exponent) {
  const std::optional<__int128> coefficient = LoadFastOperand(value, 0, kMaximumFastOperand);
  if (!coefficient) return abs(LoadBigDecimal(value).coefficient) < GetBigPowerOfTen(exponent);
  return exponent > kMaximumFastExponent ||
         (*coefficient < kPowersOfTen[exponent] && *coefficient > -kPowersOfTen[exponent]);
}

}  // namespace

int CompareNumerics(const Value& left, const Value& right) {
  if (!left.HasBytes() && !right.HasBytes() && left.GetInlineScale() == right.GetInlineScale()) {
    return CompareOrdered(left.GetInteger(), right.GetInteger());
  }
  const int kind_order = CompareOrdered(GetNumericKind(left), GetNumericKind(right));
  if (kind_order != 0 || !AreFinite(left, right)) return kind_order;
  Arena unused_arena;
  Value order;
  const Status status = ComputeAligned(
      left, right, /*keeps_scale=*/false,
      [](const auto& first, const auto& second) { return CompareOrdered(first, second); },
      unused_arena, order);
  CHECK(status.IsOk(), "numeric comparison failed: {}", status.ToString());
  return static_cast<int>(order.GetInteger());
}

Value NegateNumeric(const Value& value, Arena& arena) {
  Value result;
  const Status status = SubtractNumerics(Value::MakeNumeric(0), value, arena, result);
  CHECK(status.IsOk(), "numeric negation failed: {}", status.ToString());
  return result;
}

Status AddNumerics(const Value& left, const Value& right, Arena& arena, Value& result) {
  if (!AreFinite(left, right)) return ComputeNonFinite(left, right, std::plus(), result);
  return ComputeAligned(left, right, /*keeps_scale=*/true, std::plus(), arena, result);
}

Status SubtractNumerics(const Value& left, const Value& right, Arena& arena, Value& result) {
  if (!AreFinite(left, right)) return ComputeNonFinite(left, right, std::minus(), result);
  return ComputeAligned(left, right, /*keeps_scale=*/true, std::minus(), arena, result);
}

Status MultiplyNumerics(const Value& left, const Value& right, Arena& arena, Value& result) {
  if (!AreFinite(left, right)) return ComputeNonFinite(left, right, std::multiplies(), result);
  const int scale = GetNumericScale(left) + GetNumericScale(right);
  if (scale <= kMaximumNumericScale) {
    return ComputeExactly(left, 0, right, 0, scale, std::multiplies(), arena, result);
  }
  const BigInteger product = LoadBigDecimal(left).coefficient * LoadBigDecimal(right).coefficient;
  return StoreBigDecimal({DivideRounded(product, GetBigPowerOfTen(scale - kMaximumNumericScale)),
                          kMaximumNumericScale},
                         arena, result);
}

Status DivideNumerics(const Value& left, const Value& right, Arena& arena, Value& result) {
  RETURN_IF_ERROR(CheckDivisor(left, right));
  if (!AreFinite(left, right)) return ComputeNonFinite(left, right, std::divides(), result);
  const int scale = SelectQuotientScale(left, right);
  const int exponent = scale + GetNumericScale(right) - GetNumericScale(left);
  return ComputeExactly(
      left, std::max(exponent, 0), right, std::max(-exponent, 0), scale,
      [](const auto& dividend, const auto& divisor) { return DivideRounded(dividend, divisor); },
      arena, result);
}

Status DivideNumericsTruncated(const Value& left, const Value& right, Arena& arena, Value& result) {
  RETURN_IF_ERROR(CheckDivisor(left, right));
  if (!AreFinite(left, right)) return ComputeNonFinite(left, right, std::divides(), result);
  return ComputeAligned(left, right, /*keeps_scale=*/false, std::divides(), arena, result);
}

Status GetNumericRemainder(const Value& left, const Value& right, Arena& arena, Value& result) {
  RETURN_IF_ERROR(CheckDivisor(left, right));
  if (AreFinite(left, right)) {
    return ComputeAligned(left, right, /*keeps_scale=*/true, std::modulus(), arena, result);
  }
  const bool is_nan = !IsFinite(GetNumericKind(left)) || GetNumericKind(right) == NumericKind::kNaN;
  result = is_nan ? MakeNonFiniteNumeric(NumericKind::kNaN) : left;
  return MakeOkStatus();
}

Status RoundNumeric(const Value& value, int64_t scale, RoundingMode mode, Arena& arena,
                    Value& result) {
  const int current_scale = GetNumericScale(value);
  if (scale == current_scale || !IsFinite(GetNumericKind(value))) {
    result = value;
    return MakeOkStatus();
  }
  scale = std::clamp<int64_t>(scale, -kMaximumNumericIntegerDigitCount - 1, kMaximumNumericScale);
  return ComputeExactly(
      value, std::max<int64_t>(scale - current_scale, 0), Value::MakeNumeric(1),
      std::max<int64_t>(current_scale - scale, 0), static_cast<int>(std::max<int64_t>(scale, 0)),
      [&](const auto& dividend, const auto& divisor) {
        return MultiplyByPowerOfTen(DivideWithMode(dividend, divisor, mode),
                                    std::max<int64_t>(-scale, 0));
      },
      arena, result);
}

Status TrimNumericScale(const Value& value, Arena& arena, Value& result) {
  NumericDigits number = GetNumericDigits(value);
  if (number.digits.empty()) number.scale = 0;
  for (; number.scale > 0 && number.digits.back() == '0'; --number.scale) number.digits.pop_back();
  return MakeNumericFromDigits(std::move(number), arena, result);
}

Status ApplyNumericModifier(const Value& value, int32_t modifier, Arena& arena, Value& result) {
  const int precision = GetModifierPrecision(modifier);
  const int scale = GetModifierScale(modifier);
  Value rounded;
  RETURN_IF_ERROR(RoundNumeric(value, scale, RoundingMode::kHalfAwayFromZero, arena, rounded));
  const NumericKind kind = GetNumericKind(rounded);
  if (kind == NumericKind::kNaN ||
      (IsFinite(kind) && HasCoefficientBelow(rounded, precision - std::min(scale, 0)))) {
    result = rounded;
    return MakeOkStatus();
  }
  const std::string limit = precision == scale ? "1" : fmt::format("10^{}", precision - scale);
  return Status(StatusCode::kNumericValueOutOfRange, "numeric field overflow")
      .WithDetail(fmt::format("A field with precision {}, scale {} {}.", precision, scale,
                              IsFinite(kind) ? "must round to an absolute value less than " + limit
                                             : "cannot hold an infinite value"));
}

Status ConvertNumericToInteger(const Value& value, TypeId integer_type, Arena& arena,
                               Value& result) {
  if (const NumericKind kind = GetNumericKind(value); !IsFinite(kind)) {
    return MakeError(StatusCode::kFeatureNotSupported, "cannot convert {} to {}",
                     kind == NumericKind::kNaN ? "NaN" : "infinity", FormatType(integer_type));
  }
  Value rounded;
  RETURN_IF_ERROR(RoundNumeric(value, 0, RoundingMode::kHalfAwayFromZero, arena, rounded));
  if (rounded.HasBytes()) return MakeOutOfRangeError(integer_type);
  return StoreInteger(integer_type, rounded.GetInteger(), result);
}

}  // namespace tallydb::sql

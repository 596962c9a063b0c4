#pragma once

// Exact decimal numbers with PostgreSQL's result scales and rounding.
//
// A finite value is coefficient / 10^scale. A coefficient that fits 64 bits is inline in the Value.
// Any other value has bytes: a NumericKind, a 16-bit scale and the big-endian magnitude. Arithmetic
// uses 128-bit integers where they suffice, and GMP otherwise. `result` can alias an operand.

#include <string>
#include <string_view>

#include "sql/types/value.h"

namespace tallydb::sql {

inline constexpr int kMaximumNumericScale = 16383;
inline constexpr int kMaximumNumericIntegerDigitCount = 131072;

// In ascending order of value. The numbers are stored in rows and keys.
enum class NumericKind : uint8_t {
  kNegativeInfinity = 1,
  kNegative = 2,
  kZero = 3,
  kPositive = 4,
  kInfinity = 5,
  kNaN = 6,
};

constexpr bool IsFinite(NumericKind kind) {
  return kind >= NumericKind::kNegative && kind <= NumericKind::kPositive;
}

// The decimal form of a numeric: digits / 10^scale.
struct NumericDigits {
  NumericKind kind = NumericKind::kZero;
  std::string digits;  // ASCII, without leading zeros: empty for zero and for non-finite kinds.
  int64_t scale = 0;

  int64_t GetIntegerDigitCount() const { return static_cast<int64_t>(digits.size()) - scale; }
};

NumericKind GetNumericKind(const Value& value);
int GetNumericScale(const Value& value);
NumericDigits GetNumericDigits(const Value& value);

// Also accepts leading zeros and a negative scale. Fails with 22003 beyond the limits above.
Status MakeNumericFromDigits(NumericDigits number, Arena& arena, Value& result);
Value MakeNumericFromInteger(__int128 coefficient, int scale, Arena& arena);
// Requires !IsFinite(kind).
Value MakeNonFiniteNumeric(NumericKind kind);

Status ParseNumeric(std::string_view text, Arena& arena, Value& result);
void AppendNumericText(const Value& value, std::string& output);

int CompareNumerics(const Value& left, const Value& right);

Value NegateNumeric(const Value& value, Arena& arena);
Status AddNumerics(const Value& left, const Value& right, Arena& arena, Value& result);
Status SubtractNumerics(const Value& left, const Value& right, Arena& arena, Value& result);
Status MultiplyNumerics(const Value& left, const Value& right, Arena& arena, Value& result);
Status DivideNumerics(const Value& left, const Value& right, Arena& arena, Value& result);
Status DivideNumericsTruncated(const Value& left, const Value& right, Arena& arena, Value& result);
Status GetNumericRemainder(const Value& left, const Value& right, Arena& arena, Value& result);

enum class RoundingMode : uint8_t { kHalfAwayFromZero, kTowardZero, kCeiling, kFloor };

// Rounds to `scale` fractional digits; a negative `scale` rounds to a power of ten.
Status RoundNumeric(const Value& value, int64_t scale, RoundingMode mode, Arena& arena,
                    Value& result);

// Removes trailing fractional zeros.
Status TrimNumericScale(const Value& value, Arena& arena, Value& result);

// Rounds to the scale of numeric(precision, scale). Fails with 22003 if the precision is exceeded.
Status ApplyNumericModifier(const Value& value, int32_t modifier, Arena& arena, Value& result);

// Rounds to `integer_type`. Fails with 22003 on overflow and with 0A000 if `value` is not finite.
Status ConvertNumericToInteger(const Value& value, TypeId integer_type, Arena& arena,
                               Value& result);

}  // namespace tallydb::sql

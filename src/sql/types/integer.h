#pragma once

#include <cstdint>
#include <utility>

#include "sql/types/errors.h"
#include "sql/types/value.h"

namespace tallydb::sql {

// Stores `integer` as `type`, which is int2, int4 or int8. Fails with 22003 if it does not fit.
inline Status StoreInteger(TypeId type, __int128 integer, Value& result) {
  const bool fits = type == TypeId::kInt8   ? integer == static_cast<int64_t>(integer)
                    : type == TypeId::kInt4 ? integer == static_cast<int32_t>(integer)
                                            : integer == static_cast<int16_t>(integer);
  if (!fits) [[unlikely]] {
    return MakeOutOfRangeError(type);
  }
  result = Value::MakeInteger(type, static_cast<int64_t>(integer));
  return MakeOkStatus();
}

// These round toward negative infinity. They require divisor > 0.
template <typename Integer>
constexpr Integer DivideFloor(Integer dividend, int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}
template <typename Integer>
constexpr Integer GetFloorRemainder(Integer dividend, int64_t divisor) {
  const Integer remainder = dividend % divisor;
  return remainder < 0 ? remainder + divisor : remainder;
}

// Rounds a tie away from zero. Requires divisor != 0.
template <typename Integer>
Integer DivideRounded(const Integer& dividend, const Integer& divisor) {
  const auto get_magnitude = [](const Integer& value) { return value < 0 ? -value : value; };
  Integer quotient = dividend / divisor;
  const Integer remainder = get_magnitude(dividend - quotient * divisor);
  if (remainder >= get_magnitude(divisor) - remainder) {
    quotient += (dividend < 0) == (divisor < 0) ? 1 : -1;
  }
  return quotient;
}

template <typename T>
constexpr int CompareOrdered(const T& left, const T& right) {
  return (left > right ? 1 : 0) - (left < right ? 1 : 0);
}

}  // namespace tallydb::sql

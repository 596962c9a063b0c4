#pragma once

// The arbitrary-precision form of a finite numeric. Only the numeric*.cc files include this.

#include <boost/multiprecision/gmp.hpp>
#include <optional>

#include "sql/types/numeric.h"

namespace tallydb::sql {

using BigInteger =
    boost::multiprecision::number<boost::multiprecision::gmp_int, boost::multiprecision::et_off>;

struct BigDecimal {
  BigInteger coefficient;
  int scale = 0;
};

BigInteger GetBigPowerOfTen(int64_t exponent);

// Requires a finite `value`.
BigDecimal LoadBigDecimal(const Value& value);

// Returns the coefficient of the finite `value`, which has bytes, if it fits 120 bits.
std::optional<__int128> LoadWideCoefficient(const Value& value);

// Requires 0 <= number.scale <= kMaximumNumericScale. Fails with 22003 if `number` is too large.
Status StoreBigDecimal(const BigDecimal& number, Arena& arena, Value& result);

[[gnu::cold]] Status MakeNumericOverflowError();

}  // namespace tallydb::sql

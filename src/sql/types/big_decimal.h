#pragma once

// The arbitrary-precision form of a finite numeric. Only the numeric*.cc files include this.

#include <boost/multiprecision/cpp_int.hpp>

#include "sql/types/numeric.h"

namespace tallydb::sql {

using BigInteger = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>,
                                                 boost::multiprecision::et_off>;

struct BigDecimal {
  BigInteger coefficient;
  int scale = 0;
};

BigInteger GetBigPowerOfTen(int64_t exponent);

// Requires a finite `value`.
BigDecimal LoadBigDecimal(const Value& value);

// Requires 0 <= number.scale <= kMaximumNumericScale. Fails with 22003 if `number` is too large.
Status StoreBigDecimal(const BigDecimal& number, Arena& arena, Value& result);

[[gnu::cold]] Status MakeNumericOverflowError();

}  // namespace tallydb::sql

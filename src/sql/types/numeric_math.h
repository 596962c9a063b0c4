#pragma once

// Roots, powers and logarithms of numeric values, with the result scales of PostgreSQL 15.

#include "sql/types/value.h"

namespace tallydb::sql {

Status GetNumericSquareRoot(const Value& value, Arena& arena, Value& result);

// These fail with 0A000 for a non-finite operand, and if an inexact result needs more than 80
// significant digits.
Status RaiseNumeric(const Value& base, const Value& exponent, Arena& arena, Value& result);
Status GetNumericExponential(const Value& value, Arena& arena, Value& result);
Status GetNumericNaturalLogarithm(const Value& value, Arena& arena, Value& result);
Status GetNumericLogarithm(const Value& base, const Value& value, Arena& arena, Value& result);

// The domain checks, which double precision shares. Each takes -1, 0 or 1 for a sign.
Status CheckSquareRootDomain(int sign);
Status CheckLogarithmDomain(int sign);
Status CheckPowerDomain(int base_sign, int exponent_sign, bool is_exponent_integer);

}  // namespace tallydb::sql

#pragma once

// Conversions between SQL numbers and the amounts of reservations.

#include "sql/types/value.h"
#include "transaction/escrow/reservation.h"

namespace tallydb::sql {

struct RoundedAmount {
  Amount GetCeiling() const { return is_exact ? floor : floor + 1; }

  Amount floor =
      0;  // Just outside kMaximumAmount for a larger magnitude; NaN is the largest value.
  bool is_exact = false;
};

// `number` is an integer or a numeric.
RoundedAmount ConvertToAmount(const Value& number, int scale);

// These describe a column of an integer or numeric `type`.
int GetAmountScale(const Type& type);
AmountRange GetAmountRange(const Type& type);

// The codec of the rows of row_codec.h.
const ColumnCodec& GetColumnCodec();

}  // namespace tallydb::sql

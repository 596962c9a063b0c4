#pragma once

#include <absl/strings/numbers.h>

#include "transaction/escrow/reservation.h"

namespace tallydb {

// For rows of decimal integers, such as "7 -2". Each column but the first starts with a space.
class TextColumnCodec final : public ColumnCodec {
 public:
  std::string_view ReadColumn(std::string_view& row) const override {
    const std::string_view column = row.substr(0, row.find(' ', 1));
    row.remove_prefix(column.size());
    return column;
  }

  std::optional<Amount> DecodeAmount(std::string_view column, int /*scale*/) const override {
    int64_t number = 0;
    if (!absl::SimpleAtoi({column.data(), column.size()}, &number)) return std::nullopt;
    return number;
  }

  bool AppendSum(std::string_view column, const ColumnReservation& increment,
                 std::string& row) const override {
    const std::optional<Amount> amount = DecodeAmount(column, 0);
    if (amount) row += fmt::format("{}{}", row.empty() ? "" : " ", *amount + increment.delta);
    return amount.has_value();
  }

  size_t GetSizeBoundBytes(std::string_view column) const override {
    return std::max(column.size(), std::string_view(" -9223372036854775808").size());
  }

  size_t GetLargeSumSizeBytes(std::string_view /*column*/, int /*delta_scale*/) const override {
    return 0;
  }
};

// Adds `column += delta`, for a row whose column is in `matching_values`, with a constraint that
// the sum is in `valid_sums`.
inline void AddIncrement(ReservationRequest& request, uint16_t column_index, Amount delta,
                         AmountRange valid_sums = {INT64_MIN, INT64_MAX},
                         AmountRange matching_values = {}) {
  request.reservation.columns.push_back(
      {.position = StoredPosition{column_index},
       .uses = kColumnIncremented,
       .delta = delta,
       .partial_deltas = {std::min<Amount>(delta, 0), std::max<Amount>(delta, 0)},
       .valid_values = valid_sums.Shift(-delta)});
  request.matching_values.push_back(matching_values);
}

}  // namespace tallydb

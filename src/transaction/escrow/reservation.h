#pragma once

// The commutative writes of one transaction to one row. README.md has the rules.

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace tallydb {

// An exact number in units of 10^-scale.
using Amount = __int128;

// 10^37, so that a sum of up to 16 amounts cannot overflow.
inline constexpr Amount kMaximumAmount =
    Amount{10'000'000'000'000'000'000U} * 1'000'000'000'000'000'000;

// A sum takes the larger scale of its operands, and so enlarges the row for every holder.
// GetSizeBoundBytes covers the sums up to this scale. A larger sum counts as an assigned value.
inline constexpr int kMaximumUncountedScale = 36;
inline constexpr size_t kMaximumUncountedSumSizeBytes = 28;

// The amounts from `minimum` to `maximum`, both included. Can be empty.
struct AmountRange {
  bool IsEmpty() const { return minimum > maximum; }
  bool Contains(const AmountRange& other) const {
    return minimum <= other.minimum && other.maximum <= maximum;
  }
  AmountRange Intersect(const AmountRange& other) const {
    return {std::max(minimum, other.minimum), std::min(maximum, other.maximum)};
  }
  AmountRange Shift(Amount offset) const { return {minimum + offset, maximum + offset}; }

  Amount minimum = -kMaximumAmount;
  Amount maximum = kMaximumAmount;
};

// Bits that say how a reservation uses a column. Different uses by two transactions conflict.
using ColumnUses = uint8_t;
inline constexpr ColumnUses kColumnIncremented = 1;  // Also for a bound without a delta.
inline constexpr ColumnUses kColumnAssigned = 2;
inline constexpr ColumnUses kColumnRead = 4;  // By anything but a bound.
inline constexpr size_t kColumnUseCount = 3;

// The position of a value in a stored row. It can differ from the index of its column.
enum class StoredPosition : uint16_t {};

struct ColumnReservation {
  StoredPosition position{};
  ColumnUses uses = 0;

  // With kColumnIncremented.
  uint8_t scale = 0;        // Of every amount of the column.
  uint8_t delta_scale = 0;  // The fractional digits that the deltas display.
  Amount delta = 0;
  // The sums of the prefixes of the statements, any of which a savepoint can make final.
  AmountRange partial_deltas{0, 0};
  // The values before the first statement with which every statement succeeds.
  AmountRange valid_values;

  std::string assigned_value;  // With kColumnAssigned; encoded.
};

struct Reservation {
  const ColumnReservation* FindColumn(StoredPosition position) const;
  // Adds the statements of `later`, none of which increments a column that this one assigns.
  void Append(const Reservation& later);

  absl::InlinedVector<ColumnReservation, 2> columns;
  // An encoded row, which supplies the columns that a shorter stored row lacks.
  std::string default_row;
};

// One statement.
struct ReservationRequest {
  // Its valid_values cover the constraints and the type's range.
  Reservation reservation;
  // Parallel to its columns: the values that pass the bounds of the WHERE clause.
  absl::InlinedVector<AmountRange, 2> matching_values;
};

// Interprets a row, which is the concatenation of its encoded columns. Thread-safe.
class ColumnCodec {
 public:
  virtual ~ColumnCodec() = default;
  // Removes the first column from `row` and returns it. Returns nothing for an empty or malformed
  // row.
  virtual std::string_view ReadColumn(std::string_view& row) const = 0;
  // Returns nullopt unless `column` is a number that is exact at `scale` and within kMaximumAmount.
  virtual std::optional<Amount> DecodeAmount(std::string_view column, int scale) const = 0;
  // Appends `column` plus increment.delta to `row`. Returns false where DecodeAmount has no result.
  virtual bool AppendSum(std::string_view column, const ColumnReservation& increment,
                         std::string& row) const = 0;
  // Returns an upper bound of the size of `column` after any sums up to kMaximumUncountedScale,
  // which do not raise the result.
  virtual size_t GetSizeBoundBytes(std::string_view column) const = 0;
  // Returns an upper bound of the size of `column` after deltas with up to `delta_scale` fractional
  // digits, or 0 if such sums have at most kMaximumUncountedScale of them.
  virtual size_t GetLargeSumSizeBytes(std::string_view column, int delta_scale) const = 0;
};

// The sum of ColumnCodec::GetSizeBoundBytes over `row`, which `default_row` completes. It is at
// most 28/3 of their sizes.
size_t GetRowSizeBoundBytes(const ColumnCodec& codec, std::string_view row,
                            std::string_view default_row);

// Sets `result` to `row` after the writes of `reservation`.
Status ApplyReservation(const ColumnCodec& codec, const Reservation& reservation,
                        std::string_view row, std::string& result);
// The same in place, for a result of AppendReservation.
Status ApplyEncodedReservation(const ColumnCodec& codec, std::string_view encoded_reservation,
                               std::string& row);

void AppendReservation(std::string& output, const Reservation& reservation);
Result<Reservation> DecodeReservation(std::string_view bytes);

}  // namespace tallydb

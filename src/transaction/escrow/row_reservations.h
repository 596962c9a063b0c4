#pragma once

#include <absl/container/btree_set.h>

#include <array>

#include "transaction/escrow/reservation.h"

namespace tallydb {

enum class ReservationDecision : uint8_t {
  kGranted,
  kRefused,    // However the other holders end, the statement matches no row, or always fails.
  kUndecided,  // It depends on them, or would change the outcome of one of their statements.
  kNeedsExclusiveLock,
  kRowChanged,  // Only from RowTable: the caller must find the row again.
};

// The limits on the growth of a row that has holders. A commit record has three images of a
// published row, so its transaction has the full limit only for its first reservations.
inline constexpr size_t kRowGrowthLimitBytes = 3 << 10;
inline constexpr size_t kReducedRowGrowthLimitBytes = 1 << 10;
inline constexpr size_t kUnreducedReservationCount = 4096;

// The totals of the reservations on one row. Each step is logarithmic in the number of holders.
class RowReservations {
 public:
  void Add(const Reservation& reservation);
  // For a prepare of an earlier epoch, which has reserved `reserved_row_count` rows,
  // with `has_reduced_limit` some of them under kReducedRowGrowthLimitBytes.
  void AddRestored(const Reservation& reservation, size_t reserved_row_count,
                   bool has_reduced_limit);
  void Remove(const Reservation& reservation);
  // Requires that the row has no holder, whose savepoint could restore an earlier assignment.
  void ResetAssignedSizes();

  // Tests `request` on `row`, the newest version. `held` is the earlier reservation of the same
  // transaction, or null. With kGranted, `combined` has replaced it, and `growth_limit_bytes`
  // applies to all holders until ResetAssignedSizes.
  ReservationDecision TryReserve(const ColumnCodec& codec, std::string_view row,
                                 const Reservation* held, const ReservationRequest& request,
                                 size_t growth_limit_bytes, Reservation& combined);

 private:
  // Allocates no memory for one element.
  class AmountMultiset {
   public:
    void Insert(Amount amount);
    void Erase(Amount amount);
    bool HasElementAbove(Amount amount) const;

   private:
    std::optional<Amount> inline_element_;
    absl::btree_multiset<Amount> other_elements_;
  };

  struct ColumnTotals {
    ColumnUses GetUses() const;

    StoredPosition position{};
    std::array<uint32_t, kColumnUseCount> use_counts{};
    // These two are since ResetAssignedSizes. A sum with a large scale counts as assigned.
    size_t maximum_assigned_size_bytes = 0;
    uint8_t maximum_delta_scale = 0;
    AmountRange partial_deltas{0, 0};  // Summed over the holders.
    // Every holder keeps its outcomes while no floor exceeds the lowest value that the column can
    // reach, and no ceiling is below the highest.
    AmountMultiset floors;
    AmountMultiset negated_ceilings;
  };

  ColumnTotals& GetTotals(StoredPosition position);
  void UpdateTotals(const Reservation& reservation, int sign);
  bool HasSpaceForAssignments(const ColumnCodec& codec, std::string_view row,
                              const Reservation& reservation, size_t growth_limit_bytes);
  ReservationDecision Decide(const ColumnCodec& codec, std::string_view row,
                             const Reservation* held, const ReservationRequest& request,
                             size_t growth_limit_bytes);

  absl::InlinedVector<ColumnTotals, 2> columns_;
  size_t row_size_limit_bytes_ = SIZE_MAX;            // The lowest of the restored holders.
  size_t growth_limit_bytes_ = kRowGrowthLimitBytes;  // The lowest of the other holders.
};

}  // namespace tallydb

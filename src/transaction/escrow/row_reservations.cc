#include "transaction/escrow/row_reservations.h"

#include "base/ids.h"

namespace tallydb {
namespace {

// True if the `uses` of a column can change a result of `other_uses` that no range covers.
bool CanInvalidateUses(ColumnUses uses, const AmountRange& partial_deltas, ColumnUses other_uses) {
  if ((uses & kColumnAssigned) != 0 && (other_uses & ~kColumnAssigned) != 0) return true;
  return partial_deltas.minimum != partial_deltas.maximum && (other_uses & kColumnRead) != 0;
}

std::string_view FindColumnValue(const ColumnCodec& codec, std::string_view row,
                                 StoredPosition position) {
  for (uint16_t index = 0; index < ToInteger(position); ++index) codec.ReadColumn(row);
  return codec.ReadColumn(row);
}

}  // namespace

void RowReservations::AmountMultiset::Insert(Amount amount) {
  if (inline_element_) {
    other_elements_.insert(amount);
  } else {
    inline_element_ = amount;
  }
}

void RowReservations::AmountMultiset::Erase(Amount amount) {
  if (inline_element_ == amount) return inline_element_.reset();
  const auto element = other_elements_.find(amount);
  CHECK(element != other_elements_.end(), "a reservation is removed that was not added");
  other_elements_.erase(element);
}

bool RowReservations::AmountMultiset::HasElementAbove(Amount amount) const {
  return inline_element_ > amount ||
         (!other_elements_.empty() && *other_elements_.rbegin() > amount);
}

ColumnUses RowReservations::ColumnTotals::GetUses() const {
  ColumnUses uses = 0;
  for (size_t bit = 0; bit < kColumnUseCount; ++bit) uses |= use_counts[bit] > 0 ? 1U << bit : 0;
  return uses;
}

RowReservations::ColumnTotals& RowReservations::GetTotals(StoredPosition position) {
  auto* totals = std::ranges::find(columns_, position, &ColumnTotals::position);
  if (totals != columns_.end()) return *totals;
  columns_.emplace_back().position = position;
  return columns_.back();
}

void RowReservations::Add(const Reservation& reservation) { UpdateTotals(reservation, 1); }

void RowReservations::AddRestored(const Reservation& reservation, size_t reserved_row_count,
                                  bool has_reduced_limit) {
  // 16,384 rows then have 96 MiB, and the three images of published rows have 72 MiB. Rows that
  // were larger at their reservation add at most the 28 MiB that ReserveRow allows.
  constexpr size_t kMinimumRowSizeLimitBytes = 6 << 10;
  constexpr size_t kTotalSizeLimitBytes = 24 << 20;
  // The first kUnreducedReservationCount rows can already have grown by more than their share.
  constexpr size_t kReducedTotalSizeLimitBytes = 16 << 20;
  const size_t limit_bytes =
      has_reduced_limit
          ? kReducedTotalSizeLimitBytes / reserved_row_count
          : std::max(kMinimumRowSizeLimitBytes, kTotalSizeLimitBytes / reserved_row_count);
  row_size_limit_bytes_ = std::min(row_size_limit_bytes_, limit_bytes);
  Add(reservation);
  for (const ColumnReservation& column : reservation.columns) {
    if ((column.uses & kColumnAssigned) == 0) continue;
    size_t& size_bytes = GetTotals(column.position).maximum_assigned_size_bytes;
    size_bytes =
        std::max({size_bytes, column.assigned_value.size(), kMaximumUncountedSumSizeBytes});
  }
}

void RowReservations::Remove(const Reservation& reservation) { UpdateTotals(reservation, -1); }

void RowReservations::ResetAssignedSizes() {
  row_size_limit_bytes_ = SIZE_MAX;
  growth_limit_bytes_ = kRowGrowthLimitBytes;
  for (ColumnTotals& totals : columns_) {
    totals.maximum_assigned_size_bytes = 0;
    totals.maximum_delta_scale = 0;
  }
}

void RowReservations::UpdateTotals(const Reservation& reservation, int sign) {
  const auto update = sign > 0 ? &AmountMultiset::Insert : &AmountMultiset::Erase;
  for (const ColumnReservation& column : reservation.columns) {
    ColumnTotals& totals = GetTotals(column.position);
    for (size_t bit = 0; bit < kColumnUseCount; ++bit) {
      if (column.uses >> bit & 1U) totals.use_counts[bit] += sign;
    }
    if ((column.uses & kColumnIncremented) == 0) continue;
    totals.maximum_delta_scale = std::max(totals.maximum_delta_scale, column.delta_scale);
    totals.partial_deltas.minimum += sign * column.partial_deltas.minimum;
    totals.partial_deltas.maximum += sign * column.partial_deltas.maximum;
    // valid_values applies to the deltas of the other holders, but the totals include its own.
    (totals.floors.*update)(column.valid_values.minimum + column.partial_deltas.minimum);
    (totals.negated_ceilings.*update)(-column.valid_values.maximum - column.partial_deltas.maximum);
  }
}

ReservationDecision RowReservations::TryReserve(const ColumnCodec& codec, std::string_view row,
                                                const Reservation* held,
                                                const ReservationRequest& request,
                                                size_t growth_limit_bytes, Reservation& combined) {
  growth_limit_bytes = std::min(growth_limit_bytes, growth_limit_bytes_);
  if (held) Remove(*held);
  const ReservationDecision decision = Decide(codec, row, held, request, growth_limit_bytes);
  if (decision != ReservationDecision::kGranted) {
    if (held) Add(*held);
    return decision;
  }
  growth_limit_bytes_ = growth_limit_bytes;
  combined = request.reservation;
  for (size_t index = 0; index < combined.columns.size(); ++index) {
    AmountRange& valid_values = combined.columns[index].valid_values;
    valid_values = valid_values.Intersect(request.matching_values[index]);
  }
  if (held) {
    const Reservation statement = std::exchange(combined, *held);
    combined.Append(statement);
  }
  Add(combined);
  return decision;
}

// A commit cannot fail, and logs the images of up to 16,384 reserved rows in one record. So the
// GetRowSizeBoundBytes of a row grows by at most `growth_limit_bytes` while it has holders. A new
// primary does not know the earlier growth, and therefore also applies row_size_limit_bytes_.
bool RowReservations::HasSpaceForAssignments(const ColumnCodec& codec, std::string_view row,
                                             const Reservation& reservation,
                                             size_t growth_limit_bytes) {
  const auto find_value = [&](StoredPosition position) {
    const std::string_view value = FindColumnValue(codec, row, position);
    return value.empty() ? FindColumnValue(codec, reservation.default_row, position) : value;
  };
  const auto get_size_bytes = [&](const ColumnReservation& column) {
    if (column.uses & kColumnAssigned) return codec.GetSizeBoundBytes(column.assigned_value);
    return (column.uses & kColumnIncremented) != 0
               ? codec.GetLargeSumSizeBytes(find_value(column.position), column.delta_scale)
               : 0;
  };
  // A lower limit must also cover the assignments of the earlier holders.
  if (growth_limit_bytes == growth_limit_bytes_ &&
      std::ranges::none_of(reservation.columns, get_size_bytes))
    return true;

  for (ColumnTotals& totals : columns_) {
    if ((totals.GetUses() & kColumnIncremented) == 0) continue;
    totals.maximum_assigned_size_bytes = std::max(
        totals.maximum_assigned_size_bytes,
        codec.GetLargeSumSizeBytes(find_value(totals.position), totals.maximum_delta_scale));
  }
  size_t assigned_size_bytes = 0;
  for (const ColumnTotals& totals : columns_)
    assigned_size_bytes += totals.maximum_assigned_size_bytes;
  for (const ColumnReservation& column : reservation.columns) {
    const size_t size_bytes = get_size_bytes(column);
    assigned_size_bytes +=
        size_bytes - std::min(size_bytes, GetTotals(column.position).maximum_assigned_size_bytes);
  }
  if (assigned_size_bytes > growth_limit_bytes) return false;
  const auto raises_bound = [&](const ColumnReservation& column) {
    return get_size_bytes(column) > codec.GetSizeBoundBytes(find_value(column.position));
  };
  if (row_size_limit_bytes_ != SIZE_MAX && std::ranges::any_of(reservation.columns, raises_bound) &&
      GetRowSizeBoundBytes(codec, row, reservation.default_row) + assigned_size_bytes >
          row_size_limit_bytes_)
    return false;
  // A size must stay counted after its commit.
  for (const ColumnReservation& column : reservation.columns) {
    size_t& maximum_size_bytes = GetTotals(column.position).maximum_assigned_size_bytes;
    maximum_size_bytes = std::max(maximum_size_bytes, get_size_bytes(column));
  }
  return true;
}

// The totals exclude `held` here.
ReservationDecision RowReservations::Decide(const ColumnCodec& codec, std::string_view row,
                                            const Reservation* held,
                                            const ReservationRequest& request,
                                            size_t growth_limit_bytes) {
  bool has_conflict = false;
  bool always_matches = true;
  bool never_matches = false;
  bool is_always_valid = true;
  bool is_never_valid = false;
  bool keeps_other_outcomes = true;
  for (size_t index = 0; index < request.reservation.columns.size(); ++index) {
    const ColumnReservation& column = request.reservation.columns[index];
    const ColumnTotals& totals = GetTotals(column.position);
    if (CanInvalidateUses(column.uses, column.partial_deltas, totals.GetUses()) ||
        CanInvalidateUses(totals.GetUses(), totals.partial_deltas, column.uses)) {
      has_conflict = true;
      continue;
    }
    if ((column.uses & kColumnIncremented) == 0) continue;

    std::string_view encoded_value = FindColumnValue(codec, row, column.position);
    if (encoded_value.empty()) {
      encoded_value = FindColumnValue(codec, request.reservation.default_row, column.position);
    }
    const std::optional<Amount> value = codec.DecodeAmount(encoded_value, column.scale);
    const ColumnReservation* own = held ? held->FindColumn(column.position) : nullptr;
    const ColumnUses own_uses = own ? own->uses : 0;
    if (!value || (own_uses & kColumnAssigned) ||
        ((own_uses & kColumnIncremented) && own->scale != column.scale)) {
      return ReservationDecision::kNeedsExclusiveLock;
    }
    const AmountRange values = totals.partial_deltas.Shift(*value + (own ? own->delta : 0));
    always_matches &= request.matching_values[index].Contains(values);
    never_matches |= request.matching_values[index].Intersect(values).IsEmpty();
    is_always_valid &= column.valid_values.Contains(values);
    is_never_valid |= column.valid_values.Intersect(values).IsEmpty();
    const AmountRange new_values = values.Shift(column.delta);
    keeps_other_outcomes &= !totals.floors.HasElementAbove(new_values.minimum) &&
                            !totals.negated_ceilings.HasElementAbove(-new_values.maximum);
  }
  if (never_matches) return ReservationDecision::kRefused;
  if (has_conflict || !always_matches) return ReservationDecision::kUndecided;
  if (is_never_valid) return ReservationDecision::kRefused;
  if (!HasSpaceForAssignments(codec, row, request.reservation, growth_limit_bytes))
    return ReservationDecision::kNeedsExclusiveLock;
  return is_always_valid && keeps_other_outcomes ? ReservationDecision::kGranted
                                                 : ReservationDecision::kUndecided;
}

}  // namespace tallydb

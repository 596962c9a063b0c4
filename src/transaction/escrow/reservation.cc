#include "transaction/escrow/reservation.h"

#include "base/coding.h"
#include "base/ids.h"

namespace tallydb {
namespace {

// Zigzag encoding, then a varint for each half.
void AppendAmount(std::string& output, Amount amount) {
  const auto bits = static_cast<unsigned __int128>(amount) << 1 ^ (amount >> 127);
  char bytes[20];
  const char* end = WriteVarint(WriteVarint(bytes, static_cast<uint64_t>(bits)),
                                static_cast<uint64_t>(bits >> 64));
  output.append(bytes, end - bytes);
}

Amount ReadAmount(ByteReader& reader) {
  unsigned __int128 bits = reader.ReadVarint();
  bits |= static_cast<unsigned __int128>(reader.ReadVarint()) << 64;
  const auto amount = static_cast<Amount>(bits >> 1 ^ -(bits & 1));
  if (amount < -2 * kMaximumAmount || amount > 2 * kMaximumAmount) reader.MarkFailed();
  return amount;
}

}  // namespace

const ColumnReservation* Reservation::FindColumn(StoredPosition position) const {
  const auto* column = std::ranges::find(columns, position, &ColumnReservation::position);
  return column == columns.end() ? nullptr : column;
}

void Reservation::Append(const Reservation& later) {
  default_row = later.default_row;
  for (const ColumnReservation& next : later.columns) {
    auto* column = std::ranges::find(columns, next.position, &ColumnReservation::position);
    if (column == columns.end()) {
      columns.push_back(next);
      continue;
    }
    column->uses |= next.uses;
    if (next.uses & kColumnAssigned) column->assigned_value = next.assigned_value;
    if ((next.uses & kColumnIncremented) == 0) continue;
    column->scale = next.scale;
    column->delta_scale = std::max(column->delta_scale, next.delta_scale);
    column->valid_values = column->valid_values.Intersect(next.valid_values.Shift(-column->delta));
    const AmountRange sums = next.partial_deltas.Shift(column->delta);
    column->partial_deltas = {std::min(column->partial_deltas.minimum, sums.minimum),
                              std::max(column->partial_deltas.maximum, sums.maximum)};
    column->delta += next.delta;
  }
}

size_t GetRowSizeBoundBytes(const ColumnCodec& codec, std::string_view row,
                            std::string_view default_row) {
  for (size_t size_bytes = 0;;) {
    const std::string_view default_value = codec.ReadColumn(default_row);
    const std::string_view value = row.empty() ? default_value : codec.ReadColumn(row);
    if (value.empty()) return size_bytes;
    size_bytes += codec.GetSizeBoundBytes(value);
  }
}

Status ApplyReservation(const ColumnCodec& codec, const Reservation& reservation,
                        std::string_view row, std::string& result) {
  result.clear();
  std::string_view default_row = reservation.default_row;
  size_t remaining_count = reservation.columns.size();
  // The result has every column, because the change stream prints it.
  for (uint16_t column_index = 0; remaining_count > 0 || !default_row.empty(); ++column_index) {
    const std::string_view default_value = codec.ReadColumn(default_row);
    const bool is_stored = !row.empty();
    const std::string_view value = is_stored ? codec.ReadColumn(row) : default_value;
    const ColumnReservation* column = reservation.FindColumn(StoredPosition{column_index});
    const ColumnUses uses = column ? column->uses : 0;
    if (column) --remaining_count;
    bool is_valid = !value.empty();
    if (uses & kColumnAssigned) {
      result += column->assigned_value;
    } else if ((uses & kColumnIncremented) &&
               (is_stored || codec.DecodeAmount(value, column->scale))) {
      // A default that is no number belongs to a column that was dropped after its increment.
      is_valid = codec.AppendSum(value, *column, result);
    } else {
      result += value;
    }
    if (!is_valid) {
      return MakeError(StatusCode::kDataCorrupted,
                       "cannot apply a reservation: column {} of the row is malformed",
                       column_index);
    }
  }
  result += row;
  return {};
}

Status ApplyEncodedReservation(const ColumnCodec& codec, std::string_view encoded_reservation,
                               std::string& row) {
  ASSIGN_OR_RETURN(const Reservation reservation, DecodeReservation(encoded_reservation));
  const std::string old_row = row;
  return ApplyReservation(codec, reservation, old_row, row);
}

void AppendReservation(std::string& output, const Reservation& reservation) {
  AppendLengthPrefixed(output, reservation.default_row);
  for (const ColumnReservation& column : reservation.columns) {
    AppendVarint(output, ToInteger(column.position));
    output.push_back(static_cast<char>(column.uses));
    if (column.uses & kColumnAssigned) AppendLengthPrefixed(output, column.assigned_value);
    if ((column.uses & kColumnIncremented) == 0) continue;
    output.push_back(static_cast<char>(column.scale));
    output.push_back(static_cast<char>(column.delta_scale));
    for (const Amount amount :
         {column.delta, column.partial_deltas.minimum, column.partial_deltas.maximum,
          column.valid_values.minimum, column.valid_values.maximum}) {
      AppendAmount(output, amount);
    }
  }
}

Result<Reservation> DecodeReservation(std::string_view bytes) {
  ByteReader reader(bytes);
  Reservation reservation;
  reservation.default_row = reader.ReadLengthPrefixed();
  while (!reader.IsAtEnd()) {
    ColumnReservation& column = reservation.columns.emplace_back();
    column.position = static_cast<StoredPosition>(reader.ReadVarint());
    column.uses = reader.ReadBigEndian<ColumnUses>();
    if (column.uses & kColumnAssigned) column.assigned_value = reader.ReadLengthPrefixed();
    if ((column.uses & kColumnIncremented) == 0) continue;
    column.scale = reader.ReadBigEndian<uint8_t>();
    column.delta_scale = reader.ReadBigEndian<uint8_t>();
    column.delta = ReadAmount(reader);
    column.partial_deltas = {ReadAmount(reader), ReadAmount(reader)};
    column.valid_values = {ReadAmount(reader), ReadAmount(reader)};
  }
  if (!reader.HasFailed()) return reservation;
  return MakeError(StatusCode::kDataCorrupted, "malformed reservation of {} bytes", bytes.size());
}

}  // namespace tallydb

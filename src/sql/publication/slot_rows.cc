#include "sql/publication/slot_rows.h"

#include "base/format_version.h"
#include "transaction/engine_reads.h"

namespace tallydb::sql {
namespace {

constexpr uint8_t kSlotFormatVersion = 1;

Result<ReplicationSlot> DecodeStoredSlot(std::string_view value, uint64_t history_id) {
  ASSIGN_OR_RETURN(ReplicationSlot slot, DecodeSlot(value));
  slot.is_lost |= slot.history_id != history_id;
  if (slot.is_lost) slot.owner_process_id = 0;
  return slot;
}

}  // namespace

std::string MakeSlotKey(std::string_view name) {
  return MakeKey(kLogConsumerKeyspace, "s").append(name);
}

void AppendSlot(std::string& output, const ReplicationSlot& slot) {
  output.push_back(kSlotFormatVersion);
  AppendLengthPrefixed(output, slot.name);
  for (const uint64_t field :
       {slot.history_id, slot.confirmed_lsn, slot.sent_limit_lsn, slot.owner_token,
        slot.owner_process_id, slot.session_token, uint64_t{slot.is_lost}})
    AppendVarint(output, field);
}

Result<ReplicationSlot> DecodeSlot(std::string_view bytes) {
  ByteReader reader(bytes);
  RETURN_IF_ERROR(
      CheckFormatVersion("replication slot", reader.ReadBigEndian<uint8_t>(), kSlotFormatVersion));
  ReplicationSlot slot{std::string(reader.ReadLengthPrefixed())};
  for (uint64_t* field : {&slot.history_id, &slot.confirmed_lsn, &slot.sent_limit_lsn,
                          &slot.owner_token, &slot.owner_process_id, &slot.session_token})
    *field = reader.ReadVarint();
  slot.is_lost = reader.ReadVarint() != 0;
  if (!reader.HasFailed() && reader.IsAtEnd()) return slot;
  return MakeError(StatusCode::kDataCorrupted, "replication slot \"{}\" is malformed", slot.name);
}

Result<ReplicationSlot> ReadSlot(const EngineSnapshot& snapshot, uint64_t history_id,
                                 std::string_view name) {
  std::string value;
  ASSIGN_OR_RETURN(const bool is_found, ReadEngineRow(snapshot, MakeSlotKey(name), value));
  if (is_found) return DecodeStoredSlot(value, history_id);
  return MakeError(StatusCode::kUndefinedObject, "replication slot \"{}\" does not exist", name);
}

Result<std::vector<ReplicationSlot>> ListSlots(const EngineSnapshot& snapshot,
                                               uint64_t history_id) {
  const auto cursor =
      snapshot.OpenCursor(MakePrefixRange(MakeSlotKey("")), ScanDirection::kForward);
  for (std::vector<ReplicationSlot> slots;;) {
    ASSIGN_OR_RETURN(const bool has_row, AdvanceEngineCursor(*cursor));
    if (!has_row) return slots;
    ASSIGN_OR_RETURN(slots.emplace_back(), DecodeStoredSlot(cursor->GetValue(), history_id));
  }
}

Status MakeLostSlotError(std::string_view name) {
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "can no longer get changes from replication slot \"{}\"", name)
      .WithDetail(
          "The slot is invalidated: its changes exceeded the retention limits, or the group has "
          "returned to an earlier state.")
      .WithHint("Drop the slot, create it again and copy the tables.");
}

}  // namespace tallydb::sql

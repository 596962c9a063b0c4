#pragma once

// Positions in the stream, and the stored form of replication slots.

#include <vector>

#include "commit/commit_service.h"
#include "engine/snapshot.h"
#include "sql/types/lsn.h"

namespace tallydb::sql {

// An LSN is a log index followed by this many bits, which count the messages of that entry.
inline constexpr int kLsnOffsetBitCount = 20;

constexpr LogIndex GetLogIndex(Lsn lsn) { return LogIndex{lsn >> kLsnOffsetBitCount}; }
// Returns the position after every commit of the entry `index`.
constexpr Lsn GetEndLsn(LogIndex index) { return (ToInteger(index) + 1) << kLsnOffsetBitCount; }

// Returns a position that no change of a commit from `confirmed_lsn` precedes. The changes in the
// segments of an entry's first commit precede that entry.
constexpr Lsn GetRestartLsn(Lsn confirmed_lsn) {
  const bool starts_entry = confirmed_lsn == GetEndLsn(GetLogIndex(confirmed_lsn) - 1);
  return confirmed_lsn - (starts_entry ? kSegmentPositionsPerEntry : 0);
}

struct ReplicationSlot {
  std::string name;
  uint64_t history_id = 0;  // TransactionManagerOptions::history_id at its creation.
  Lsn confirmed_lsn = 0;    // The consumer has every commit before it.
  // Stored before a sender passes it, so a higher position is not from the history of this group.
  Lsn sent_limit_lsn = 0;
  uint64_t owner_token = 0;       // Identifies the session that acquired the slot last.
  uint64_t owner_process_id = 0;  // Zero if the slot is inactive.
  bool is_lost = false;           // Changes that the consumer needs can have been deleted.
  uint64_t session_token = 0;     // Not zero if the slot is temporary. Identifies its session.
};

std::string MakeSlotKey(std::string_view name);
void AppendSlot(std::string& output, const ReplicationSlot& slot);
Result<ReplicationSlot> DecodeSlot(std::string_view bytes);

// Both report a slot of another history than `history_id` as lost. ReadSlot fails with
// kUndefinedObject.
Result<ReplicationSlot> ReadSlot(const EngineSnapshot& snapshot, uint64_t history_id,
                                 std::string_view name);
Result<std::vector<ReplicationSlot>> ListSlots(const EngineSnapshot& snapshot, uint64_t history_id);

Status MakeLostSlotError(std::string_view name);

}  // namespace tallydb::sql

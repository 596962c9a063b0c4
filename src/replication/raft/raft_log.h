#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "replication/membership/quorum.h"
#include "replication/raft/log_offset_index.h"
#include "replication/raft/raft_types.h"

namespace tallydb {

// Fails unless `entries` are consecutive, follow `previous` and have no epoch after
// `current_epoch`.
Status ValidateEntries(LogPosition previous, const std::vector<LogEntry>& entries,
                       Epoch current_epoch);

// Raft's view of the local log: positions and memberships without payloads, and the writes that the
// driver has yet to complete.
class RaftLog {
 public:
  explicit RaftLog(RaftInitialState& initial_state);

  LogPosition GetBasePosition() const { return epoch_starts_.front(); }
  LogPosition GetLastPosition() const { return {epoch_starts_.back().epoch, last_index_}; }
  LogIndex GetLastIndex() const { return last_index_; }
  LogIndex GetDurableIndex() const { return durable_index_; }
  // Can exceed the durable index on a replica.
  LogIndex GetCommitIndex() const { return commit_index_; }
  const LogOffsetIndex& GetOffsets() const { return offsets_; }
  bool HasPendingWrites() const { return !pending_writes_.empty(); }

  // Requires `index` in [base index, last index].
  LogPosition GetPosition(LogIndex index) const;
  // True if the log holds `position`, or has purged its index, which was then committed.
  bool HasPosition(LogPosition position) const;
  // Returns zero if it is unknown, which it is only for an entry at or below the commit index.
  uint64_t FindChecksum(LogIndex index) const;
  // Also uses `known`. Requires `index` in [base index, last index].
  uint64_t FindChecksum(LogIndex index, EntryChecksum known) const {
    return known.position == GetPosition(index) ? known.checksum : FindChecksum(index);
  }
  uint64_t GetLastChecksum() const { return FindChecksum(last_index_); }
  // True if the log holds `position`, and both checksums are known and differ.
  bool HasOtherEntry(LogPosition position, uint64_t checksum) const;
  bool HasEntry(LogPosition position, uint64_t checksum) const {
    return HasPosition(position) && !HasOtherEntry(position, checksum);
  }
  // Returns the first position of `previous` and `entries` for which HasOtherEntry is true.
  std::optional<LogPosition> FindReusedPosition(LogPosition previous, uint64_t previous_checksum,
                                                const std::vector<LogEntry>& entries) const;
  // True if this object has truncated another entry at the position of `entry`.
  bool HasTruncatedOtherEntry(const LogEntry& entry) const;
  // Returns the last position whose index and epoch do not exceed those of `bound`, or nullopt if
  // it precedes the base. A log that holds `bound` shares no later entry up to bound.index.
  std::optional<LogPosition> FindLastPossibleMatch(LogPosition bound) const;

  const Membership& GetMembership() const { return memberships_.back().membership; }
  const Membership& GetCommittedMembership() const { return memberships_.front().membership; }
  LogIndex GetMembershipIndex() const { return memberships_.back().index; }
  const Quorum& GetQuorum() const { return quorum_; }
  // FindMember, ListMembers and CanBeVoter cover the committed membership and the later ones, and
  // prefer the newest.
  const Member* FindMember(NodeId id) const;
  std::vector<Member> ListMembers() const;
  bool CanBeVoter(NodeId id) const;
  // True if the settled or the newest membership has another address than `peer_address` for `id`.
  bool HasMoved(NodeId id, std::string_view peer_address) const;
  bool IsOnlyVoter(NodeId id) const {
    return quorum_.HasMajority([id](NodeId voter_id) { return voter_id == id; });
  }
  // The newest one that is certain to be committed: an entry follows only a committed membership.
  const Membership& GetSettledMembership() const {
    return memberships_.end()[HasUncommittedMembership() ? -2 : -1].membership;
  }
  bool HasUncommittedMembership() const { return memberships_.size() > 1; }

  // `entry` must follow the last position. Fails, and changes nothing, if it is a malformed
  // membership entry.
  Status AppendEntry(LogEntry entry);
  // Appends those of another node's `entries` that the log lacks, and truncates the ones that they
  // contradict; fails if one of these is at or below `fixed_index`, which is at least the commit
  // index. The log must hold the predecessor of the first entry.
  Status MergeEntries(std::vector<LogEntry> entries, LogIndex fixed_index);
  // Requires `index` in [commit index, last index).
  void TruncateAfter(LogIndex index);
  // Requires `index` <= last index. Ignores a lower value than the current one.
  void AdvanceCommitIndex(LogIndex index);
  void HandlePurge(LogIndex index);

  std::vector<LogWrite> TakeWrites();
  void HandleWritten(uint64_t write_id);

 private:
  struct PendingWrite {
    uint64_t id = 0;
    LogIndex last_index{};  // Lowered by a later truncation.
  };

  void BeginWrite();
  void UpdateQuorum();

  // The base position, then the first position of each later epoch.
  std::vector<LogPosition> epoch_starts_;
  LogIndex last_index_;
  LogIndex durable_index_;
  LogIndex commit_index_;
  std::deque<uint64_t> checksums_;  // Of the newest entries, ending at last_index_.
  uint64_t base_checksum_ = 0;
  LogOffsetIndex offsets_{GetBasePosition().index};
  std::map<LogPosition, uint64_t> truncated_checksums_;  // After the committed position.
  // The committed membership, then the uncommitted ones.
  std::deque<MembershipRecord> memberships_;
  Quorum quorum_;
  uint64_t last_write_id_ = 0;
  std::vector<LogWrite> untaken_writes_;
  std::deque<PendingWrite> pending_writes_;
};

}  // namespace tallydb

#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "replication/membership/quorum.h"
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
  bool HasPendingWrites() const { return !pending_writes_.empty(); }

  // Requires `index` in [base index, last index].
  LogPosition GetPosition(LogIndex index) const;
  // True if the log holds `position`, or has purged its index, which was then committed.
  bool HasPosition(LogPosition position) const;
  // Returns the last position whose index and epoch do not exceed those of `bound`, or nullopt if
  // it precedes the base. A log that holds `bound` shares no later entry up to bound.index.
  std::optional<LogPosition> FindLastPossibleMatch(LogPosition bound) const;

  const Membership& GetMembership() const { return memberships_.back().membership; }
  const Membership& GetCommittedMembership() const { return memberships_.front().membership; }
  LogIndex GetMembershipIndex() const { return memberships_.back().index; }
  const Quorum& GetQuorum() const { return quorum_; }
  // These three cover the committed membership and the later ones, and prefer the newest.
  const Member* FindMember(NodeId id) const;
  std::vector<Member> ListMembers() const;
  bool CanBeVoter(NodeId id) const;
  bool HasUncommittedMembership() const { return memberships_.size() > 1; }

  // `entry` must follow the last position. Fails, and changes nothing, if it is a malformed
  // membership entry.
  Status AppendEntry(LogEntry entry);
  // Appends those of another node's `entries` that the log lacks, and truncates the ones that they
  // contradict; fails if one of these is at or below `fixed_index`, which is at least the commit
  // index. The log must hold the predecessor of the first entry.
  Status MergeEntries(std::vector<LogEntry> entries, LogIndex fixed_index);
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

  // Requires `index` in [commit index, last index).
  void TruncateAfter(LogIndex index);
  void BeginWrite();
  void UpdateQuorum();

  // The base position, then the first position of each later epoch.
  std::vector<LogPosition> epoch_starts_;
  LogIndex last_index_;
  LogIndex durable_index_;
  LogIndex commit_index_;
  // The committed membership, then the uncommitted ones.
  std::deque<MembershipRecord> memberships_;
  Quorum quorum_;
  uint64_t last_write_id_ = 0;
  std::vector<LogWrite> untaken_writes_;
  std::deque<PendingWrite> pending_writes_;
};

}  // namespace tallydb

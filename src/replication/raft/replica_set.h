#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "replication/raft/raft_context.h"
#include "replication/raft/replica_progress.h"

namespace tallydb {

// What the primary of one epoch knows about the other members, and every count over them.
class ReplicaSet {
 public:
  explicit ReplicaSet(const RaftContext& context) : context_(context) { UpdateMembers(); }

  auto begin() { return replicas_.begin(); }
  auto end() { return replicas_.end(); }
  auto begin() const { return replicas_.begin(); }
  auto end() const { return replicas_.end(); }
  bool IsEmpty() const { return replicas_.empty(); }
  // Returns nullptr for this node, and for a node that is not a member.
  ReplicaProgress* FindReplica(NodeId id) { return FindIn(replicas_, id); }
  const ReplicaProgress* FindReplica(NodeId id) const { return FindIn(replicas_, id); }
  void UpdateMembers();

  LogIndex GetEpochStartIndex() const { return epoch_start_index_; }
  bool HasCommittedOwnEntry() const { return context_.log.GetCommitIndex() >= epoch_start_index_; }
  bool IsActive(const ReplicaProgress& replica) const {
    return replica.HasRespondedSince(context_.now - context_.options.election_timeout);
  }

  // Returns a function from a voter's id to its value, for Quorum.
  template <typename Value, typename Getter>
  auto MakeVoterGetter(Value own_value, Getter get_value) const {
    const auto get_voter_value = [this, own_value, get_value](NodeId id) -> Value {
      if (const ReplicaProgress* replica = FindReplica(id)) return std::invoke(get_value, *replica);
      CHECK(id == context_.GetSelfId(), "voter {} has no progress", id);
      return own_value;
    };
    const auto has_moved = [this](NodeId id) {
      const ReplicaProgress* replica = FindReplica(id);
      return replica != nullptr ? replica->has_moved : has_moved_;
    };
    return context_.log.GetQuorum().DiscountMovedVoters(get_voter_value, has_moved,
                                                        FindVoterWithLostEntries());
  }
  // Returns the highest value that a quorum has reached.
  template <typename Value, typename Getter>
  Value GetQuorumValue(Value own_value, Getter get_value) const {
    return context_.log.GetQuorum().GetQuorumValue(MakeVoterGetter(own_value, get_value),
                                                   [this](NodeId id) { return IsConfirmed(id); });
  }
  // No later epoch had a primary when this round started.
  uint64_t GetQuorumRound() const;
  // True if the members that respond would be a quorum of `membership`.
  bool HasActiveQuorumOf(const Membership& membership) const;
  // True if every other voter has answered a round that started after the process of `replica`.
  // A majority is not enough: a forgotten vote can still elect a voter that has not answered.
  bool HaveOtherVotersAnsweredSinceStart(const ReplicaProgress& replica) const;
  // True if every voter has answered in this epoch.
  bool HaveAllVotersAnswered() const;
  bool CanLostVoteBeDecisive(const ReplicaProgress& replica) const;

  // As in Raft.
  ReadWitnesses ListReadWitnesses() const;
  LogIndex GetRetainedIndex() const;
  DiskSpaceLevel GetReplicaDiskSpaceLevel() const;

  // The voters that answer this primary, but not `replica`.
  std::vector<NodeId> ListBrokenLinks(const ReplicaProgress& replica) const;

  void RecordHeartbeat();
  // The commit index of about one election timeout ago; zero during the first one of the epoch.
  LogIndex GetCommitIndexBeforeTimeout() const { return recent_commit_indexes_.front(); }
  // A voter below this index has a backlog. The age of the earlier epochs' entries is unknown.
  LogIndex GetBacklogLimit() const {
    return std::max(GetCommitIndexBeforeTimeout(), epoch_start_index_ - 1);
  }
  // The commit index of one to two heartbeat intervals ago, or the last index of the earlier
  // epochs.
  LogIndex GetCommitIndexBeforeHeartbeatInterval() const;

 private:
  template <typename Replicas>
  static auto FindIn(Replicas& replicas, NodeId id) -> decltype(replicas.data()) {
    for (auto& replica : replicas) {
      if (replica.member.id == id) return &replica;
    }
    return nullptr;
  }
  bool IsConfirmed(NodeId id) const;
  NodeId FindVoterWithLostEntries() const;  // Zero if there is none.

  const RaftContext& context_;
  const LogIndex epoch_start_index_ = context_.log.GetLastIndex() + 1;
  std::vector<ReplicaProgress> replicas_;
  // The commit indexes at the heartbeats of the last election timeout, oldest first.
  std::deque<LogIndex> recent_commit_indexes_{LogIndex{}};
  bool has_moved_ = false;  // RaftLog::HasMoved for this node.
};

}  // namespace tallydb

#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "replication/raft/handover_policy.h"
#include "replication/raft/raft_context.h"
#include "replication/raft/replica_progress.h"
#include "replication/raft/round_scheduler.h"

namespace tallydb {

// The primary of one epoch: entry streams, the commit decision, heartbeats and the lease.
class RaftPrimary {
 public:
  explicit RaftPrimary(RaftContext& context);

  void AppendEntry(LogEntry entry);
  Status HandleAppendResponse(const wire::Message& message);
  void HandleLogRead(const LogRead& read, std::vector<LogEntry> entries);
  void HandleTimer();
  void HandlePipelineStall() { has_pipeline_stalled_ = true; }
  // Commit stage 4. Call when the local durable index has advanced.
  void AdvanceCommitIndex();
  void RequestRound(uint64_t round) { rounds_.RequestRound(round); }
  // Starts a change to `target`, which is not joint.
  Status ProposeMembership(Membership target);
  void HandleMembershipQuery(const wire::Message& message);
  void SendResignation(NodeId successor_id);
  // Emits the messages and reads that the inputs since the last call have made possible.
  void Flush();

  // False if no majority has responded within the election timeout.
  bool HasQuorum() const;
  MonotonicTime GetDeadline() const {
    return std::min({heartbeat_time_, commit_notice_time_, rounds_.GetDeadline()});
  }
  MonotonicTime GetLeaseExpiry() const;
  uint64_t GetConfirmedRound() const;
  ReadWitnesses ListReadWitnesses() const;
  std::vector<ReplicaStatus> GetReplicaStatuses() const;
  LogIndex GetRetainedIndex() const;
  ApplyProgress GetMajorityApplyProgress() const;
  DiskSpaceLevel GetReplicaDiskSpaceLevel() const;
  Status CheckOldDiskTolerance() const;

 private:
  // Returns a function from a voter's id to its value, for Quorum.
  template <typename Value, typename Getter>
  auto MakeVoterGetter(Value own_value, Getter get_value) const;
  // Returns the highest value that a majority of the voters has reached.
  template <typename Value, typename Getter>
  Value GetMajorityValue(Value own_value, Getter get_value) const;
  void AppendAutomaticMembership();
  MonotonicTime GetQuorumContactTime() const;
  uint64_t GetMajorityRound() const;
  ReplicaProgress* FindReplica(NodeId id);
  bool IsActive(const ReplicaProgress& replica) const;
  bool HasCommittedOwnEntry() const;
  bool CanLostVoteBeDecisive(const ReplicaProgress& replica) const;
  bool CanAppendMembership() const;
  bool IsMembershipChanging() const;
  // No entry up to this index can be sent.
  LogIndex GetLastUnsendableIndex() const;

  void UpdateReplicaList();
  Status AppendNextMembership(Membership target);
  void HandleReplicaRestart(ReplicaProgress& replica, uint64_t boot_nonce);
  void HandleRejection(ReplicaProgress& replica, const wire::AppendResponse::Rejection& rejection);
  void StartRound(RoundKind kind);
  void CompleteRounds();
  void EvaluateHealth(MonotonicTime due_time);
  void FlushReplica(ReplicaProgress& replica);
  void SendHeartbeat(ReplicaProgress& replica, bool requests_response);
  // Sends a probe if `entries` is empty.
  void SendEntries(ReplicaProgress& replica, std::vector<LogEntry> entries);
  void FillRequest(ReplicaProgress& replica, wire::AppendRequest& request) const;
  void EvictCachedEntries();

  RaftContext& context_;
  const LogIndex epoch_start_index_;
  const MonotonicTime start_time_;
  std::vector<ReplicaProgress> replicas_;
  bool has_moved_ = false;  // RaftLog::HasMoved for this node.

  // The newest entries; always includes those that are not durable yet.
  std::deque<LogEntry> cached_entries_;
  size_t cache_size_bytes_ = 0;
  int failed_read_count_ = 0;
  // Entries up to this index failed to read repeatedly; a replica that needs them is seeded.
  LogIndex unreadable_index_{};

  RoundScheduler rounds_;
  MonotonicTime heartbeat_time_;
  // When to tell idle replicas the commit index, if no entry has carried it by then.
  MonotonicTime commit_notice_time_ = kNoDeadline;
  LogIndex commit_index_at_heartbeat_{};
  // The commit indexes at the heartbeats of the last election timeout, oldest first.
  std::deque<LogIndex> recent_commit_indexes_{LogIndex{}};
  bool has_unappended_membership_ = false;

  HandoverPolicy handover_policy_{context_};
  uint64_t measured_round_ = 0;        // The round that NodeHealth::quorum_round_trip times.
  bool has_pipeline_stalled_ = false;  // Since the last heartbeat.
  bool requests_commit_delays_ = false;
};

}  // namespace tallydb

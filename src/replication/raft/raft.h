#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/status.h"
#include "replication/raft/node_load.h"
#include "replication/raft/raft_types.h"

namespace tallydb {

namespace wire {
class GrowthNotice;
class Message;
}  // namespace wire
class RaftElection;
class RaftBootstrap;
class RaftPrimary;
class RaftRepair;
class RaftReplica;
class RaftContext;

// Elections, log replication and membership of one node, as a deterministic state machine without
// I/O. Not thread-safe. After one or more inputs, the driver
//   1. calls TakeOutput;
//   2. publishes GetLeaseExpiry, GetNextRound, GetEpoch and ListReadWitnesses, before it sends any
//      message of that output;
//   3. executes the output, and acts on changes of GetRole, GetEpoch and GetCommitIndex;
//   4. arranges a call of HandleTimer at GetNextDeadline (an early or extra call is harmless).
// When the role becomes kPrimary, the driver appends a no-op entry after GetLastPosition.
// After a disk error the driver calls ResignAsPrimary, sends the messages and destroys the object.
class Raft {
 public:
  Raft(RaftOptions options, RaftInitialState initial_state, MonotonicTime now);
  ~Raft();

  // Inputs in every role. `now` never decreases.

  void HandleTimer(MonotonicTime now);
  // Returns an error, for the driver to log, if `message` is malformed or contradicts a committed
  // entry; such a message is ignored.
  Status HandleMessage(PeerMessage message, MonotonicTime now);
  void HandleStatePersisted(MonotonicTime now);
  // No connection to `peer_address` can be opened. If the primary is there, an election starts
  // early.
  void HandlePeerUnreachable(std::string_view peer_address, MonotonicTime now);
  // Every LogWrite up to `write_id` is durable.
  void HandleLogWritten(uint64_t write_id, MonotonicTime now);
  // `entries` is empty if the read failed or the range was purged.
  void HandleLogRead(const LogRead& read, std::vector<LogEntry> entries, MonotonicTime now);
  // The entries up to `index`, which is committed and durable, are or will be purged.
  void HandleLogPurged(LogIndex index);
  void SetApplyProgress(ApplyProgress progress);
  void SetEngineDurableIndex(LogIndex index);  // Does nothing on a node without an engine.
  void HandleRetainedEngineDiscarded();
  // An ineligible node (hung disk, seeding, shutdown) votes but does not campaign.
  void SetEligible(bool is_eligible);
  void SetFitness(NodeFitness fitness);
  // Statements hang on this node. As an unfit primary, it then also accepts a marginal successor.
  void SetServiceBlocked(bool is_blocked);
  void SetLoad(const NodeLoad& load);
  void SetDiskSpaceLevel(DiskSpaceLevel level);
  void SetDiskStalled(bool is_stalled);  // As in ReplicaStatus.
  // Until the next call, a replica accepts entries only while they and its pending writes fit into
  // `size_bytes`. There is no limit before the first call.
  void SetAvailableLogSpace(uint64_t size_bytes);
  // An entry is overdue, perhaps in a stage that Raft does not see. A primary then compares its
  // disk with the replicas'.
  void HandlePipelineStall();
  // The operator asserts that the disk is not an older copy.
  void ConfirmDisk();

  // Inputs in kPrimary.

  // Appends `entry`, which has been prepared in the engine and follows GetLastPosition. Returns
  // false, and does nothing, unless this node is the primary of the entry's epoch.
  [[nodiscard]] bool AppendEntry(LogEntry entry, MonotonicTime now);
  // Makes GetConfirmedRound reach `round`, a result of GetNextRound. Requires kPrimary.
  void RequestRound(uint64_t round);
  // Revokes the lease and steps down; the other nodes elect a primary without waiting for a
  // timeout. `successor_id`, if not zero, campaigns at once. For a switchover, first stop
  // sequencing and wait until the successor's durable_index is the last index. Does nothing in
  // another role.
  void ResignAsPrimary(NodeId successor_id, MonotonicTime now);
  // Each starts a change that is complete when GetCommittedMembership shows it. kObjectInUse means
  // that another change is in progress: retry. SetMember adds a member or changes its addresses or
  // role. A new voter is kJoiningVoter until it has caught up; it then replaces its predecessor, or
  // an inactive member with its peer address. The primary cannot remove, replace or demote itself.
  Status SetMember(Member member, ToleranceCheck check = ToleranceCheck::kRequired);
  Status RemoveMember(NodeId id, ToleranceCheck check = ToleranceCheck::kRequired);
  Status SetZones(const ZoneAssignments& zones, ToleranceCheck check);
  // Starts a change, as above, to at least `format`. Every responding member must support it.
  Status RaiseGroupFormat(GroupFormat format);

  // Outputs.

  RaftOutput TakeOutput();
  MonotonicTime GetNextDeadline() const;

  RaftRole GetRole() const;
  Epoch GetEpoch() const;
  NodeId GetPrimaryId() const;  // Zero if unknown.
  // The voter from which this replica fetches entries that the primary lacks, or zero.
  NodeId GetLogDonorId() const;
  bool HasLostEntries() const;  // True until has_lost_entries is durably cleared.
  // True if this process is confirmed (quorum.h), and its log has reached the bound.
  bool IsConfirmed() const;
  std::optional<Confirmation> GetConfirmation() const;  // For RaftInitialState.
  // True if the group has no primary for lack of confirmed voters, and this one is unconfirmed.
  bool NeedsConfirmation() const;
  // Why this node's vote does not count, and what the operator can do; empty if it counts.
  std::string DescribeLogLoss() const;
  LogPosition GetLastPosition() const;
  LogIndex GetLogStartIndex() const;            // The log holds the entries after it.
  uint64_t FindChecksum(LogIndex index) const;  // As in RaftLog.
  // Entries up to this index are committed, and durable in the local log. Never decreases.
  LogIndex GetCommitIndex() const;
  // An index that covers every commit acknowledged before this object was constructed. Reads are
  // served only once it is known and applied.
  std::optional<LogIndex> GetCatchUpIndex() const;
  // The newest membership in the log, which is the one in effect; empty until a new node has one.
  const Membership& GetMembership() const;
  const Membership& GetCommittedMembership() const;
  // As GetMembership, but joint until the final entry is committed. A crash can discard that entry,
  // and the group then needs a majority of the former voters again.
  const Membership& GetReportedMembership() const;
  // False before the node's admission, and once it knows of its removal.
  bool IsMember() const;
  // True once this node knows that it has committed an entry that the group lacks.
  bool HasDiverged() const;
  // The newest knowledge of the group's commit index; on the primary, as of its last heartbeat.
  std::optional<CommitObservation> GetCommitObservation() const;
  // See old_disk_tolerance.h. Fails unless kPrimary.
  Status CheckOldDiskTolerance() const;

  // No other node can commit an entry of a later epoch before this time. MonotonicTime::min()
  // unless kPrimary; kNoDeadline for the only voter.
  MonotonicTime GetLeaseExpiry() const;
  // Every request to a replica belongs to a round. Returns the first that has not started.
  uint64_t GetNextRound() const;
  // No later epoch had committed an entry when this round started. Zero unless kPrimary.
  uint64_t GetConfirmedRound() const;
  // Empty unless kPrimary, and if a confirmation needs no replica, or more than a majority.
  ReadWitnesses ListReadWitnesses() const;
  uint64_t GetBootNonce() const;
  // Requires a member.
  std::string_view GetPeerAddress(NodeId id) const;
  MonotonicTime GetSaturatedNetworkProgressTime() const;  // As in NodeHealth.
  // Empty unless kPrimary.
  std::vector<ReplicaStatus> GetReplicaStatuses() const;
  // ReplicaStatus::has_apply_backlog for this node. False unless kPrimary.
  bool HasApplyBacklog() const;
  // The highest index that no member needs, whether it responds or not. A replica returns the last
  // value of a primary, and zero before the first.
  LogIndex GetRetainedIndex() const;
  // The limits of a purge. Unlimited while every voter has an engine. A replica returns the last
  // values of a primary; before the first, zero if the group has a log-only voter.
  EngineIndexes GetEngineIndexes() const;
  // Call once a purge with the limits of a primary precedes any further write. Until then, a
  // replica with little disk space accepts no entry if the group has a log-only voter.
  void MarkEngineIndexesUsed() { has_used_engine_indexes_ = true; }
  // For each field, the highest value that a majority of the voters has reached, with the value of
  // SetApplyProgress for this node. With log-only voters, all active engines but one replace the
  // majority (engine_progress.h). Zero unless kPrimary.
  ApplyProgress GetMajorityApplyProgress() const;
  // The most severe level of the replicas that a majority of responding voters needs. kSufficient
  // unless kPrimary.
  DiskSpaceLevel GetReplicaDiskSpaceLevel() const;

 private:
  Status DispatchMessage(const wire::Message& message, std::vector<LogEntry> entries);
  void HandleGrowthNotice(const wire::GrowthNotice& notice);
  Status HandleAppendResponse(const wire::Message& message);
  Status HandleJoinRequest(const wire::Message& message);
  Status ProposeRequestedMembership(Membership target, ToleranceCheck check);
  bool ReserveLogSpace(const std::vector<LogEntry>& entries);
  void AdvanceTime(MonotonicTime now);
  void AdoptEpoch(Epoch epoch);
  void BecomePrimaryIfElected();

  const std::unique_ptr<RaftContext> context_;
  const std::unique_ptr<RaftElection> election_;
  const std::unique_ptr<RaftReplica> replica_;
  const std::unique_ptr<RaftRepair> repair_;
  const std::unique_ptr<RaftBootstrap> bootstrap_;
  std::unique_ptr<RaftPrimary> primary_;  // Not null in kPrimary.
  MonotonicTime grace_end_;               // No election or step-down starts before this time.
  LogIndex received_retained_index_{};
  std::optional<EngineIndexes> received_engine_indexes_;
  bool has_used_engine_indexes_ = false;
  std::optional<uint64_t> available_log_space_bytes_;
};

}  // namespace tallydb

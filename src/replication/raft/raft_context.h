#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <random>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "replication/membership/address_book.h"
#include "replication/raft/log_only_catch_up.h"
#include "replication/raft/node_health.h"
#include "replication/raft/raft_log.h"
#include "replication/raft/raft_types.h"
#include "replication/wire_format.h"

namespace tallydb {

// The state that the roles of one Raft object share, and their path to the output.
class RaftContext {
 public:
  RaftContext(RaftOptions raft_options, RaftInitialState& initial_state, MonotonicTime start_time);

  NodeId GetSelfId() const { return options.self.id; }
  Epoch GetEpoch() const { return state_.epoch; }
  Duration GetHeartbeatInterval() const { return options.election_timeout / 10; }
  // A tenth of the vote suspension is the margin for clock drift.
  Duration GetLeaseDuration() const { return options.election_timeout - GetHeartbeatInterval(); }
  // Uniform in [0, limit).
  Duration DrawDuration(Duration limit);

  const RaftPersistentState& GetState() const { return state_; }
  // Every later message is withheld until this epoch and vote are durable.
  void SetVote(Epoch epoch, NodeId candidate_id, uint64_t candidate_boot_nonce);
  // True means that a primary has shown this node that its disk is an older copy.
  void SetHasLostEntries(bool has_lost_entries);
  // Call once the log holds every commit of the group. Clears has_lost_entries, unless the engine
  // has applied an entry that the log still lacks.
  void FinishRepair();
  // Fails if a log with `previous` and `entries` lacks an entry that the engine has applied.
  Status CheckAppliedEntry(LogPosition previous, const std::vector<LogEntry>& entries);
  // True if the log holds every commit from before the start of this process, whatever its disk
  // held.
  bool HasCaughtUp() const {
    return catch_up_index &&
           std::min(log.GetCommitIndex(), log.GetDurableIndex()) >= *catch_up_index;
  }
  // True if the vote of this process counts as confirmed for a log that ends at `last_position`.
  bool IsConfirmedFor(LogPosition last_position) const {
    return confirmation_bound && last_position >= *confirmation_bound;
  }
  std::optional<Confirmation> GetConfirmation() const;
  // Stays true until the cleared flag is durable, because a restart would bring it back.
  bool CanHaveLostEntriesFlag() const {
    return state_.has_lost_entries || durable_version_ < lost_entries_version_;
  }
  void MarkJoined();
  void RecordPrimaryEpoch();
  void SetRemovalPosition(LogPosition position);
  bool HasRemovalNotice() const { return !log.HasPosition(state_.removal_position); }
  bool IsMember() const {
    return !HasRemovalNotice() && log.GetMembership().FindMember(GetSelfId()) != nullptr;
  }
  // True if a peer's entry is of the last epoch in which this node was the primary, but is not in
  // the history that the node remembers.
  bool IsForgottenOwnEntry(LogPosition position, uint64_t checksum) const;
  // Call when a peer has shown that the memory of this process has returned to an earlier state.
  void HandleMemoryRollback();
  // The entry at `position` differs from the one that a later primary has there. Requires, if it is
  // committed, that the other is too.
  void DiscardConflictingEntry(LogPosition position);
  // Returns IsStopped. Requests a restart if the engine can hold a prepared transaction for another
  // entry at the position of one of `entries`. That entry is not in the log.
  bool RestartIfPositionWasPrepared(const std::vector<LogEntry>& entries);
  void RequestRestart(std::string reason) { restart_reason_ = std::move(reason); }
  // True if this object ignores messages and timers.
  bool IsStopped() const { return restart_reason_ || state_.diverged_position; }
  // Lets each former only voter find out whether it is a copy from that time. With `has_primary`,
  // omits the members, because the primary contacts them.
  void SendGrowthNotices(bool has_primary);
  bool IsVoteDurable() const { return durable_version_ >= vote_version_; }
  void HandleStatePersisted();
  // Rewrites the state if no recent write has measured the disk.
  void ProbeIdleDisk();

  void ObserveCommitIndex(LogIndex commit_index, MonotonicTime time);

  // Sets the sender's fields of `message` and queues it.
  void SendMessage(NodeId recipient_id, std::string_view peer_address, wire::Message& message,
                   PeerChannel channel = PeerChannel::kControl, std::vector<LogEntry> entries = {});
  void SendReply(const wire::Message& request, wire::Message& reply);
  void SendToVoters(wire::Message& message);

  RaftOutput TakeOutput();

  const RaftOptions options;
  MonotonicTime now;
  RaftLog log;
  AddressBook address_book{now, options.election_timeout};
  NodeHealth health;
  LogOnlyCatchUp log_only_catch_up{options.election_timeout};
  uint64_t last_round = options.first_round - 1;  // Started by this node as a primary.
  LogPosition last_own_position;  // This node has created no later entry in that epoch.
  ApplyProgress apply_progress;
  std::optional<LogIndex> engine_durable_index;  // Unset without an engine.
  bool has_retained_engine;
  std::optional<LogIndex> catch_up_index;
  // Set once this process is confirmed (quorum.h). It has forgotten no vote that can count, and no
  // commit after this position.
  std::optional<LogPosition> confirmation_bound;
  std::optional<CommitObservation> commit_observation;
  Duration primary_round_trip{};  // To the last primary; up to a heartbeat interval too low.
  Status applied_entry_conflict;  // The last error of CheckAppliedEntry.
  RaftOutput output;
  // Distinguishes this object from every earlier one of the same node, whatever its disk holds.
  uint64_t boot_nonce = 0;

 private:
  std::pair<Epoch, bool> GetVote() const { return {state_.epoch, state_.voted_for != NodeId{}}; }

  std::mt19937_64 random_;
  RaftPersistentState state_;
  std::pair<Epoch, bool> durable_vote_ = GetVote();  // The last one that a message can have shown.

  std::optional<std::string> restart_reason_;
  // Each change of state_ increments state_version_.
  uint64_t state_version_ = 0;
  uint64_t vote_version_ = 0;
  uint64_t lost_entries_version_ = 0;
  uint64_t written_version_ = 0;  // Passed to the driver.
  uint64_t durable_version_ = 0;
  std::deque<OutgoingMessage> withheld_messages_;
};

}  // namespace tallydb

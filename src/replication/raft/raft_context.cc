#include "replication/raft/raft_context.h"

#include <algorithm>
#include <iterator>
#include <string>
#include <utility>

namespace tallydb {
namespace {

// Bounds the queue while the disk hangs. Any message can be lost.
constexpr size_t kMaximumWithheldMessageCount = 64;
constexpr int kDiskProbeIntervalFactor = 3;

std::string DescribeReusedPosition(LogPosition position) {
  return fmt::format("the group has another entry {} of epoch {} than this node had",
                     position.index, position.epoch);
}

}  // namespace

RaftContext::RaftContext(RaftOptions raft_options, RaftInitialState& initial_state,
                         MonotonicTime start_time)
    : options(std::move(raft_options)),
      now(start_time),
      log(initial_state),
      engine_durable_index(initial_state.engine_durable_index),
      has_retained_engine(initial_state.has_retained_engine),
      random_(options.random_seed),
      state_(initial_state.persistent_state) {
  boot_nonce = random_() | 1;
  if (const std::optional<Confirmation>& earlier = initial_state.confirmation;
      earlier && !state_.has_lost_vote && durable_vote_ >= earlier->durable_vote &&
      log.GetLastPosition() >= earlier->durable_position)
    confirmation_bound = earlier->bound;
  // An earlier process can have sent entries that it never synced.
  if (state_.primary_epoch != Epoch{})
    last_own_position = {state_.primary_epoch, LogIndex{UINT64_MAX}};
  // Entries can reach the disk before the state that records their epoch.
  const Epoch last_epoch = log.GetLastPosition().epoch;
  if (last_epoch > state_.epoch) SetVote(last_epoch, NodeId{}, 0);
}

Duration RaftContext::DrawDuration(Duration limit) { return Duration(random_() % limit.count()); }

void RaftContext::SetVote(Epoch epoch, NodeId candidate_id, uint64_t candidate_boot_nonce) {
  state_.epoch = epoch;
  state_.voted_for = candidate_id;
  state_.voted_for_boot_nonce = candidate_boot_nonce;
  vote_version_ = ++state_version_;
}

void RaftContext::SetHasLostEntries(bool has_lost_entries) {
  if (std::exchange(state_.has_lost_entries, has_lost_entries) == has_lost_entries) return;
  state_.has_lost_vote &= has_lost_entries;
  state_.loss = {.excludes_other_old_disks = has_lost_entries};
  lost_entries_version_ = ++state_version_;
  if (!has_lost_entries) return;
  confirmation_bound.reset();
  withheld_messages_.clear();  // They can include a vote.
}

void RaftContext::FinishRepair() {
  const LogIndex applied_index = state_.loss.applied_entry.index;
  if (!state_.has_lost_entries || log.GetDurableIndex() < applied_index) return;
  log.AdvanceCommitIndex(applied_index);
  applied_entry_conflict = MakeOkStatus();
  SetHasLostEntries(false);
}

Status RaftContext::CheckAppliedEntry(LogPosition previous, const std::vector<LogEntry>& entries) {
  if (!state_.has_lost_entries) return MakeOkStatus();
  const AppliedEntry& applied = state_.loss.applied_entry;
  LogPosition position = previous;
  for (auto entry = entries.begin(); !applied.ConflictsWith(position); ++entry) {
    if (entry == entries.end()) return MakeOkStatus();
    position = entry->GetPosition();
  }
  applied_entry_conflict = MakeError(
      StatusCode::kDataCorrupted,
      "this node has applied commits that the group lacks: its entry {} of epochs {} to {} "
      "conflicts "
      "with entry {} of epoch {}. Keep a copy of its data directory, then replace the node",
      applied.index, applied.minimum_epoch, applied.maximum_epoch, position.index, position.epoch);
  return applied_entry_conflict;
}

std::optional<Confirmation> RaftContext::GetConfirmation() const {
  if (!confirmation_bound) return std::nullopt;
  return Confirmation{*confirmation_bound, durable_vote_, log.GetPosition(log.GetDurableIndex())};
}

void RaftContext::MarkJoined() {
  if (!std::exchange(state_.has_joined, true)) ++state_version_;
}

void RaftContext::RecordPrimaryEpoch() {
  last_own_position = {GetEpoch(), log.GetLastIndex()};
  state_.primary_epoch = GetEpoch();
  ++state_version_;
}

void RaftContext::SetRemovalPosition(LogPosition position) {
  state_.removal_position = position;
  ++state_version_;
}

bool RaftContext::IsForgottenOwnEntry(LogPosition position, uint64_t checksum) const {
  return position.epoch == last_own_position.epoch &&
         (position.index > last_own_position.index || log.HasOtherEntry(position, checksum));
}

void RaftContext::HandleMemoryRollback() {
  state_.primary_epoch = Epoch{};
  ++state_version_;
  // No other node could repair the only voter.
  if (!log.IsOnlyVoter(GetSelfId())) SetHasLostEntries(true);
  restart_reason_ =
      "this process has forgotten log entries, as after a return to a memory snapshot";
}

void RaftContext::DiscardConflictingEntry(LogPosition position) {
  if (position.index <= log.GetCommitIndex()) {
    state_.diverged_position = position;
    ++state_version_;
    return;
  }
  // Recovery rolls back the entry's prepared engine transaction, which is named by the position.
  log.TruncateAfter(position.index - 1);
  restart_reason_ = DescribeReusedPosition(position);
}

bool RaftContext::RestartIfPositionWasPrepared(const std::vector<LogEntry>& entries) {
  for (const LogEntry& entry : entries) {
    if (IsForgottenOwnEntry(entry.GetPosition(), entry.GetChecksum())) HandleMemoryRollback();
    if (log.HasTruncatedOtherEntry(entry))
      restart_reason_ = DescribeReusedPosition(entry.GetPosition());
  }
  return IsStopped();
}

void RaftContext::SendGrowthNotices(bool has_primary) {
  const Membership& membership = log.GetSettledMembership();
  const auto send_notice = [&](const Member& recorded) {
    if (recorded.only_voter_end_index == LogIndex{} || recorded.id == GetSelfId()) return;
    const Member* member = log.GetMembership().FindMember(recorded.id);
    if (member != nullptr && has_primary) return;
    wire::Message message;
    message.mutable_growth_notice()->set_only_voter_end_index(
        ToInteger(recorded.only_voter_end_index));
    const std::string& address = (member != nullptr ? *member : recorded).peer_address;
    if (address != options.self.peer_address) SendMessage(recorded.id, address, message);
  };
  std::ranges::for_each(membership.members, send_notice);
  std::ranges::for_each(membership.history.removed_only_voters, send_notice);
}

void RaftContext::ObserveCommitIndex(LogIndex commit_index, MonotonicTime time) {
  const CommitObservation previous =
      commit_observation.value_or(CommitObservation{commit_index, time});
  commit_observation = {std::max(previous.commit_index, commit_index),
                        std::max(previous.time, time)};
}

void RaftContext::ProbeIdleDisk() {
  const bool is_idle = !health.disk_write.IsRunning() &&
                       now >= health.disk_write.GetFinishTime() +
                                  kDiskProbeIntervalFactor * options.maximum_primary_delay;
  // On a full disk, the write would stop the node.
  if (is_idle && health.fitness != NodeFitness::kUnfit) ++state_version_;
}

void RaftContext::HandleStatePersisted() {
  health.disk_write.FinishOperation(now);
  durable_version_ = written_version_;
  if (!IsVoteDurable()) return;
  durable_vote_ = GetVote();
  std::ranges::move(withheld_messages_, std::back_inserter(output.messages));
  withheld_messages_.clear();
}

void RaftContext::SendMessage(NodeId recipient_id, std::string_view peer_address,
                              wire::Message& message, PeerChannel channel,
                              std::vector<LogEntry> entries) {
  message.set_format_version(kReplicationFormatVersion);
  message.set_sender_id(ToInteger(GetSelfId()));
  message.set_sender_address(options.self.peer_address);
  message.set_sender_boot_nonce(boot_nonce);
  message.set_recipient_id(ToInteger(recipient_id));
  message.set_epoch(ToInteger(GetEpoch()));
  message.set_supported_group_format(ToInteger(kLatestGroupFormat));
  OutgoingMessage outgoing{
      .peer_address = std::string(address_book.GetAddress(recipient_id, peer_address)),
      .channel = channel,
      .message = {message.SerializeAsString(), std::move(entries)}};
  if (IsVoteDurable()) {
    output.messages.push_back(std::move(outgoing));
    return;
  }
  if (withheld_messages_.size() == kMaximumWithheldMessageCount) withheld_messages_.pop_front();
  withheld_messages_.push_back(std::move(outgoing));
}

void RaftContext::SendReply(const wire::Message& request, wire::Message& reply) {
  SendMessage(NodeId{request.sender_id()}, request.sender_address(), reply);
}

void RaftContext::SendToVoters(wire::Message& message) {
  for (const Member& member : log.ListMembers()) {
    if (member.id != GetSelfId() && log.GetQuorum().IsVoter(member.id)) {
      SendMessage(member.id, member.peer_address, message);
    }
  }
}

RaftOutput RaftContext::TakeOutput() {
  if (written_version_ == durable_version_ && state_version_ > written_version_) {
    output.state_to_persist = state_;
    written_version_ = state_version_;
  }
  output.log_writes = log.TakeWrites();
  if (log.HasPendingWrites() || written_version_ > durable_version_)
    health.disk_write.StartOperation(now);
  else
    output.restart_reason = restart_reason_;
  return std::exchange(output, {});
}

}  // namespace tallydb

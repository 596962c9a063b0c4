#include "replication/raft/raft_primary.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "replication/membership/membership_change.h"
#include "replication/membership/old_disk_tolerance.h"

namespace tallydb {
namespace {

constexpr Duration kCommitNoticeDelay = std::chrono::milliseconds(2);
constexpr Duration kRoundTripTolerance = std::chrono::microseconds(200);
constexpr int kMaximumFailedReadCount = 10;

}  // namespace

RaftPrimary::RaftPrimary(RaftContext& context)
    : context_(context),
      epoch_start_index_(context.log.GetLastIndex() + 1),
      start_time_(context.now),
      heartbeat_time_(context.now) {
  context.health.quorum_round_trip = {};
  context.RecordPrimaryEpoch();
  UpdateReplicaList();
  HandleTimer();
}

template <typename Value, typename Getter>
auto RaftPrimary::MakeVoterGetter(Value own_value, Getter get_value) const {
  const auto get_voter_value = [this, own_value, get_value](NodeId id) -> Value {
    for (const ReplicaProgress& replica : replicas_) {
      if (replica.member.id == id) return std::invoke(get_value, replica);
    }
    CHECK(id == context_.GetSelfId(), "voter {} has no progress", id);
    return own_value;
  };
  const auto has_moved = [this](NodeId id) {
    for (const ReplicaProgress& replica : replicas_) {
      if (replica.member.id == id) return replica.has_moved;
    }
    return has_moved_;
  };
  const auto damaged = std::ranges::find_if(replicas_, [](const ReplicaProgress& replica) {
    return replica.has_lost_entries && replica.member.IsVoter();
  });
  return context_.log.GetQuorum().DiscountMovedVoters(
      get_voter_value, has_moved, damaged == replicas_.end() ? NodeId{} : damaged->member.id);
}

template <typename Value, typename Getter>
Value RaftPrimary::GetMajorityValue(Value own_value, Getter get_value) const {
  return context_.log.GetQuorum().GetMajorityValue(MakeVoterGetter(own_value, get_value));
}

void RaftPrimary::AppendEntry(LogEntry entry) {
  ++context_.last_round;  // Its acknowledgements confirm the reads that arrived before it.
  const bool is_membership = entry.GetType() == EntryType::kMembership;
  cache_size_bytes_ += entry.GetEncoded().size();
  cached_entries_.push_back(entry);
  const Status status = context_.log.AppendEntry(std::move(entry));
  CHECK(status.IsOk(), "the primary's own entry is malformed: {}", status.GetMessage());
  context_.last_own_position = context_.log.GetLastPosition();
  if (!is_membership) return;
  CHECK(has_unappended_membership_, "membership entry {} was not proposed",
        context_.log.GetLastIndex());
  has_unappended_membership_ = false;
  UpdateReplicaList();
}

// Tracks the members of the newest membership, and a removed one until its removal is committed.
void RaftPrimary::UpdateReplicaList() {
  const RaftLog& log = context_.log;
  std::erase_if(replicas_, [&](const ReplicaProgress& replica) {
    return log.FindMember(replica.member.id) == nullptr;
  });
  has_moved_ = log.HasMoved(context_.GetSelfId(), context_.options.self.peer_address);
  for (const Member& member : log.ListMembers()) {
    if (member.id == context_.GetSelfId()) continue;
    if (ReplicaProgress* replica = FindReplica(member.id)) {
      replica->member = member;
      replica->has_moved = log.HasMoved(member.id, replica->sender_address);
      continue;
    }
    replicas_.push_back({.member = member,
                         .last_response_time = context_.now,
                         .sender_address = member.peer_address,
                         .next_index = log.GetLastIndex() + 1,
                         .needs_probe = true});
  }
}

Status RaftPrimary::HandleAppendResponse(const wire::Message& message) {
  ReplicaProgress* replica = FindReplica(NodeId{message.sender_id()});
  if (replica == nullptr) return MakeOkStatus();
  const wire::AppendResponse& response = message.append_response();
  const LogPosition durable_position = DecodePosition(response.durable_position());
  const LogIndex received_index{response.received_index()};
  if (durable_position.epoch < context_.GetEpoch() &&
      !context_.log.HasEntry(durable_position, response.durable_checksum())) {
    // The first commit of this epoch decides every entry of the earlier ones.
    if (!HasCommittedOwnEntry()) return MakeOkStatus();
    wire::Message reply;
    EncodePosition(durable_position, *reply.mutable_conflict_notice()->mutable_position());
    reply.mutable_conflict_notice()->set_checksum(response.durable_checksum());
    context_.SendReply(message, reply);
    return MakeOkStatus();
  }
  if (!context_.log.HasPosition(durable_position) || durable_position.index > received_index ||
      received_index > context_.log.GetLastIndex() || response.round() > context_.last_round) {
    return MakeError(StatusCode::kProtocolViolation,
                     "node {} acknowledges what this primary did not send: durable_position=({}, "
                     "{}), received_index={}, round={}",
                     message.sender_id(), durable_position.epoch, durable_position.index,
                     received_index, response.round());
  }
  if (replica->boot_nonce != message.sender_boot_nonce()) {
    HandleReplicaRestart(*replica, message.sender_boot_nonce());
  }
  if (replica->sender_address != message.sender_address()) {
    // The process at the other address can still be running, and has made these promises alone.
    replica->sender_address = message.sender_address();
    replica->confirmed_round = 0;
    replica->lease_expiry = MonotonicTime::min();
  }
  replica->has_moved = context_.log.HasMoved(replica->member.id, replica->sender_address);
  replica->last_response_time = context_.now;
  if (response.response_time_nanoseconds() >= replica->response_time_nanoseconds) {
    replica->response_time_nanoseconds = response.response_time_nanoseconds();
    replica->has_lost_entries = response.has_lost_entries();
    replica->has_lost_vote = response.has_lost_vote();
    replica->apply_progress.is_rebuilding = response.is_rebuilding();
    replica->fitness = static_cast<NodeFitness>(response.fitness());
    replica->disk_space_level = static_cast<DiskSpaceLevel>(response.disk_space_level());
    replica->commit_delay = Duration(response.commit_delay_nanoseconds());
  }
  replica->supported_group_format = DecodeSupportedGroupFormat(message);
  replica->received_index = std::max(replica->received_index, received_index);
  replica->durable_position = std::max(replica->durable_position, durable_position);
  ApplyProgress& apply = replica->apply_progress;
  apply.applied_index = std::max(apply.applied_index, LogIndex{response.applied_index()});
  apply.staged_index = std::max(apply.staged_index, LogIndex{response.staged_index()});
  replica->confirmed_round = std::max(replica->confirmed_round, response.round());
  if (replica->timed_round != 0 && response.round() >= replica->timed_round) {
    replica->timed_round = 0;
    replica->RecordRoundTrip(context_.now - replica->timed_round_start);
  }
  replica->lease_expiry =
      std::max(replica->lease_expiry, MonotonicTime(Duration(response.lease_expiry_nanoseconds())));

  if (DelayMeter& round_trip = context_.health.quorum_round_trip;
      round_trip.IsRunning() && GetMajorityRound() >= measured_round_) {
    round_trip.FinishOperation(context_.now);
  }

  CompleteRounds();

  auto& in_flight = replica->in_flight_messages;
  while (!in_flight.empty() && in_flight.front().last_index <= replica->durable_position.index) {
    replica->in_flight_size_bytes -= in_flight.front().size_bytes;
    in_flight.pop_front();
  }
  if (response.has_rejection()) HandleRejection(*replica, response.rejection());
  if (replica->received_index >= GetLastUnsendableIndex()) replica->needs_seed = false;
  replica->next_index = std::max(replica->next_index, replica->received_index + 1);
  AdvanceCommitIndex();
  return MakeOkStatus();
}

// The new process can have an older disk, so nothing that an earlier one acknowledged counts.
void RaftPrimary::HandleReplicaRestart(ReplicaProgress& replica, uint64_t boot_nonce) {
  replica.boot_nonce = boot_nonce;
  replica.received_index = LogIndex{};
  replica.durable_position = {};
  replica.apply_progress = {};
  replica.response_time_nanoseconds = INT64_MIN;
  replica.catch_up_index = LogIndex{};
  replica.catch_up_round = context_.last_round + 1;
  rounds_.RequestFullRound(context_.now);
  replica.needs_probe = true;
}

void RaftPrimary::HandleRejection(ReplicaProgress& replica,
                                  const wire::AppendResponse::Rejection& rejection) {
  if (rejection.stream_id() != replica.stream_id || replica.needs_seed) return;
  const std::optional<LogPosition> match =
      context_.log.FindLastPossibleMatch(DecodePosition(rejection.hint_position()));
  replica.RestartStream(std::max(match ? match->index : LogIndex{}, replica.received_index) + 1);
}

void RaftPrimary::AdvanceCommitIndex() {
  RaftLog& log = context_.log;
  // A process with an old disk can have forgotten a later epoch. Its acknowledgement must not
  // complete those from before that epoch, so it counts only after a round that followed its start.
  const auto get_counted_index = [majority_round =
                                      GetMajorityRound()](const ReplicaProgress& replica) {
    return replica.catch_up_round <= majority_round ? replica.GetCountedIndex() : LogIndex{};
  };
  const LogIndex index =
      std::min(GetMajorityValue(log.GetDurableIndex(), get_counted_index), log.GetDurableIndex());
  // An entry of an earlier epoch can be replaced although a majority holds it.
  if (index < epoch_start_index_ || index <= log.GetCommitIndex()) return;
  const bool had_uncommitted_membership = log.HasUncommittedMembership();
  log.AdvanceCommitIndex(index);
  if (had_uncommitted_membership) UpdateReplicaList();
  if (!context_.catch_up_index) context_.catch_up_index = index;
  if (had_uncommitted_membership && log.GetMembership().has_address_change)
    AppendAutomaticMembership();
  // While commits follow each other closely, the next entries carry the commit index.
  if (!replicas_.empty()) commit_notice_time_ = context_.now + kCommitNoticeDelay;
}

void RaftPrimary::HandleLogRead(const LogRead& read, std::vector<LogEntry> entries) {
  ReplicaProgress* replica = FindReplica(read.replica_id);
  if (replica == nullptr) return;
  replica->has_pending_read = false;
  const bool has_previous_entry = read.first_index + 1 == replica->next_index;
  if ((read.first_index != replica->next_index && !has_previous_entry) ||
      read.first_index <= GetLastUnsendableIndex()) {
    return;
  }
  if (!entries.empty()) {
    failed_read_count_ = 0;
    if (has_previous_entry) {
      replica->last_sent_checksum = {entries.front().GetPosition(), entries.front().GetChecksum()};
      entries.erase(entries.begin());
    }
    if (!entries.empty()) SendEntries(*replica, std::move(entries));
    return;
  }
  replica->is_read_deferred = true;
  if (++failed_read_count_ >= kMaximumFailedReadCount) {
    unreadable_index_ =
        std::min({read.last_index, context_.log.GetCommitIndex(), context_.log.GetDurableIndex()});
  }
}

void RaftPrimary::HandleTimer() {
  if (context_.now >= heartbeat_time_) {
    if (!replicas_.empty()) EvaluateHealth(heartbeat_time_);
    heartbeat_time_ = context_.now + context_.GetHeartbeatInterval();
    for (ReplicaProgress& replica : replicas_) {
      // The last entries sent can have been lost; only a later request reveals that.
      if (replica.received_index == replica.received_index_at_heartbeat) replica.needs_probe = true;
      replica.received_index_at_heartbeat = replica.received_index;
      replica.is_read_deferred = false;
    }
    StartRound(RoundKind::kFull);
    if (HasCommittedOwnEntry()) {
      context_.ObserveCommitIndex(context_.log.GetCommitIndex(), GetQuorumContactTime());
    }
    AppendAutomaticMembership();
    commit_index_at_heartbeat_ = context_.log.GetCommitIndex();
    recent_commit_indexes_.push_back(commit_index_at_heartbeat_);
    if (std::ssize(recent_commit_indexes_) >
        context_.options.election_timeout / context_.GetHeartbeatInterval())
      recent_commit_indexes_.pop_front();
  }
  if (context_.now >= commit_notice_time_) {
    commit_notice_time_ = kNoDeadline;
    for (ReplicaProgress& replica : replicas_) {
      if (replica.sent_commit_index < context_.log.GetCommitIndex() && IsActive(replica)) {
        SendHeartbeat(replica, /*requests_response=*/false);
      }
    }
  }
}

// Precedes the round of the heartbeat that was due at `due_time`.
void RaftPrimary::EvaluateHealth(MonotonicTime due_time) {
  if (DelayMeter& round_trip = context_.health.quorum_round_trip; !round_trip.IsRunning()) {
    round_trip.StartOperation(due_time);
    measured_round_ = context_.last_round + 1;
  }
  requests_commit_delays_ =
      std::exchange(has_pipeline_stalled_, false) || handover_policy_.IsSlow();
  if (requests_commit_delays_) context_.ProbeIdleDisk();
  if (!HasCommittedOwnEntry()) return;
  context_.output.handover = handover_policy_.FindHandover(
      replicas_, commit_index_at_heartbeat_, GetMajorityApplyProgress().applied_index);
}

void RaftPrimary::StartRound(RoundKind kind) {
  rounds_.RecordStart(++context_.last_round, kind, context_.now);
  for (ReplicaProgress& replica : replicas_) {
    if (kind == RoundKind::kFull || replica.is_in_read_quorum)
      SendHeartbeat(replica, /*requests_response=*/true);
    if (kind == RoundKind::kFull && replica.timed_round == 0) {
      replica.timed_round = context_.last_round;
      replica.timed_round_start = context_.now;
    }
  }
  CompleteRounds();  // An only voter needs no response.
}

void RaftPrimary::CompleteRounds() {
  if (!rounds_.HasRoundInFlight()) return;
  const uint64_t full_round = rounds_.RecordConfirmation(GetConfirmedRound(), context_.now);
  if (full_round == 0) return;
  for (ReplicaProgress& replica : replicas_)
    replica.is_in_read_quorum = replica.confirmed_round >= full_round;
}

Status RaftPrimary::ProposeMembership(Membership target) {
  if (IsMembershipChanging()) {
    return MakeError(StatusCode::kObjectInUse, "another membership change is in progress");
  }
  if (target == context_.log.GetMembership()) return MakeOkStatus();
  return AppendNextMembership(std::move(target));
}

void RaftPrimary::AppendAutomaticMembership() {
  if (!CanAppendMembership()) return;
  std::optional<Membership> membership =
      FindAutomaticMembershipChange(context_, replicas_, recent_commit_indexes_.front());
  // A refused change is found again at a later heartbeat.
  if (membership) static_cast<void>(AppendNextMembership(*std::move(membership)));
}

Status RaftPrimary::AppendNextMembership(Membership target) {
  const auto is_active =
      MakeVoterGetter(true, [this](const auto& replica) { return IsActive(replica); });
  if (!Quorum(target).HasMajority(is_active)) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the change would leave {} responding voters of {}, which is not a majority",
                     std::ranges::count_if(target.ListVoterIds(), is_active),
                     target.GetVoterCount());
  }
  target.can_lack_voter_records &= IsVoterHistoryUnknown(context_.log);
  ASSIGN_OR_RETURN(context_.output.membership_to_append,
                   MakeNextMembership(context_.log.GetMembership(), std::move(target),
                                      context_.log.GetLastIndex() + 1));
  has_unappended_membership_ = true;
  return MakeOkStatus();
}

void RaftPrimary::HandleMembershipQuery(const wire::Message& message) {
  const RaftLog& log = context_.log;
  const Member sender{NodeId{message.sender_id()}, message.sender_address(),
                      message.membership_query().sql_address()};
  if (log.FindMember(sender.id) != nullptr) {
    // After a refusal, the sender repeats its query.
    return static_cast<void>(
        ProposeMembership(MakeMembershipWithAddresses(log.GetMembership(), sender)));
  }
  wire::Message reply;
  EncodePosition(log.GetPosition(log.GetCommitIndex()),
                 *reply.mutable_removal_notice()->mutable_position());
  context_.SendReply(message, reply);
}

void RaftPrimary::SendResignation(NodeId successor_id) {
  wire::Message message;
  message.mutable_resignation()->set_successor_id(ToInteger(successor_id));
  message.mutable_resignation()->set_commit_delay_nanoseconds(
      handover_policy_.GetHandoverDelay().count());
  message.mutable_resignation()->set_is_first_handover(!handover_policy_.HasInheritedDelay());
  for (const ReplicaProgress& replica : replicas_) {
    context_.SendMessage(replica.member.id, replica.member.peer_address, message);
  }
}

void RaftPrimary::Flush() {
  if (const RoundKind kind = rounds_.GetDueRound(context_.now); kind != RoundKind::kNone)
    StartRound(kind);
  for (ReplicaProgress& replica : replicas_) FlushReplica(replica);
  EvictCachedEntries();
}

void RaftPrimary::FlushReplica(ReplicaProgress& replica) {
  const RaftOptions& options = context_.options;
  const LogIndex last_index = context_.log.GetLastIndex();
  if (replica.catch_up_index == LogIndex{} && replica.boot_nonce != 0 && HasCommittedOwnEntry() &&
      GetMajorityRound() >= replica.catch_up_round && !CanLostVoteBeDecisive(replica)) {
    replica.catch_up_index = context_.log.GetCommitIndex();
    SendHeartbeat(replica, /*requests_response=*/false);
  }
  const LogIndex first_sendable_index = GetLastUnsendableIndex() + 1;
  if (replica.next_index < first_sendable_index) {
    replica.RestartStream(first_sendable_index);
    replica.needs_probe |= !std::exchange(replica.needs_seed, true);
  }
  const LogIndex first_cached_index = last_index + 1 - cached_entries_.size();
  while (!replica.needs_seed && replica.next_index <= last_index &&
         replica.in_flight_size_bytes < options.maximum_in_flight_size_bytes) {
    const LogIndex previous_index = replica.next_index - 1;
    const bool needs_previous_entry =
        previous_index >= first_sendable_index &&
        context_.log.FindChecksum(previous_index, replica.last_sent_checksum) == 0;
    if (replica.next_index < first_cached_index || needs_previous_entry) {
      if (!replica.has_pending_read && !replica.is_read_deferred && IsActive(replica)) {
        replica.has_pending_read = true;
        context_.output.log_reads.push_back(
            {.epoch = context_.GetEpoch(),
             .replica_id = replica.member.id,
             .first_index = needs_previous_entry ? previous_index : replica.next_index,
             .last_index = std::max(first_cached_index - 1, previous_index),
             .maximum_size_bytes = options.maximum_message_size_bytes});
      }
      break;
    }
    std::vector<LogEntry> entries;
    size_t size_bytes = 0;
    for (size_t offset = replica.next_index - first_cached_index;
         offset < cached_entries_.size() && size_bytes < options.maximum_message_size_bytes;
         ++offset) {
      size_bytes += entries.emplace_back(cached_entries_[offset]).GetEncoded().size();
    }
    SendEntries(replica, std::move(entries));
  }
  if (std::exchange(replica.needs_probe, false) &&
      replica.received_index + 1 < replica.next_index) {
    SendEntries(replica, {});
  }
}

void RaftPrimary::SendHeartbeat(ReplicaProgress& replica, bool requests_response) {
  wire::Message message;
  FillRequest(replica, *message.mutable_append_request());
  message.mutable_append_request()->set_requests_response(requests_response);
  message.mutable_append_request()->set_requests_commit_delay(requests_commit_delays_);
  context_.SendMessage(replica.member.id, replica.member.peer_address, message);
}

void RaftPrimary::SendEntries(ReplicaProgress& replica, std::vector<LogEntry> entries) {
  wire::Message message;
  wire::AppendRequest& request = *message.mutable_append_request();
  FillRequest(replica, request);
  EncodePosition(context_.log.GetPosition(replica.next_index - 1),
                 *request.mutable_previous_position());
  request.set_previous_checksum(
      context_.log.FindChecksum(replica.next_index - 1, replica.last_sent_checksum));
  request.set_is_log_start(replica.needs_seed);
  request.set_stream_id(replica.stream_id);
  request.set_requests_response(entries.empty());
  if (!entries.empty()) {
    size_t size_bytes = 0;
    for (const LogEntry& entry : entries) size_bytes += entry.GetEncoded().size();
    replica.next_index = replica.next_index + entries.size();
    replica.last_sent_checksum = {entries.back().GetPosition(), entries.back().GetChecksum()};
    replica.in_flight_messages.push_back({replica.next_index - 1, size_bytes});
    replica.in_flight_size_bytes += size_bytes;
    replica.needs_probe = false;
  }
  context_.SendMessage(replica.member.id, replica.member.peer_address, message,
                       PeerChannel::kEntries, std::move(entries));
}

void RaftPrimary::FillRequest(ReplicaProgress& replica, wire::AppendRequest& request) const {
  replica.sent_commit_index = context_.log.GetCommitIndex();
  request.set_commit_index(ToInteger(replica.sent_commit_index));
  request.set_commit_checksum(context_.log.FindChecksum(replica.sent_commit_index));
  EncodePosition(replica.durable_position, *request.mutable_acknowledged_position());
  request.set_round(context_.last_round);
  request.set_waives_lease(!context_.options.uses_lease);
  request.set_send_time_nanoseconds(context_.now.time_since_epoch().count());
  request.set_retained_index(ToInteger(GetRetainedIndex()));
  request.set_catch_up_index(ToInteger(replica.catch_up_index));
  request.set_recipient_boot_nonce(replica.boot_nonce);
  if (HasCommittedOwnEntry())
    request.set_response_time_nanoseconds(replica.response_time_nanoseconds);
}

void RaftPrimary::EvictCachedEntries() {
  LogIndex received_by_all_index = context_.log.GetLastIndex();
  for (const ReplicaProgress& replica : replicas_) {
    received_by_all_index = std::min(received_by_all_index, replica.received_index);
  }
  while (!cached_entries_.empty()) {
    const LogEntry& entry = cached_entries_.front();
    const bool is_needed = entry.GetIndex() > received_by_all_index &&
                           cache_size_bytes_ <= context_.options.entry_cache_size_bytes;
    if (is_needed || entry.GetIndex() > context_.log.GetDurableIndex()) break;
    cache_size_bytes_ -= entry.GetEncoded().size();
    cached_entries_.pop_front();
  }
}

// A voter with lost entries gets its catch-up index only after the first commit of the epoch. If
// that commit needs the voter, the primary must step down, and repair it as a donor.
MonotonicTime RaftPrimary::GetQuorumContactTime() const {
  return GetMajorityValue(context_.now, [this](const ReplicaProgress& replica) {
    return replica.has_lost_entries && !HasCommittedOwnEntry() ? start_time_
                                                               : replica.last_response_time;
  });
}

bool RaftPrimary::HasQuorum() const {
  return context_.now < GetQuorumContactTime() + context_.options.election_timeout;
}

MonotonicTime RaftPrimary::GetLeaseExpiry() const {
  return GetMajorityValue(kNoDeadline, &ReplicaProgress::lease_expiry);
}

uint64_t RaftPrimary::GetMajorityRound() const {
  return GetMajorityValue(context_.last_round, &ReplicaProgress::confirmed_round);
}

// Voters that intersect every majority exclude a commit of a later epoch. A process can have
// started with an old disk, so it counts only once a majority has confirmed the epoch after its
// start.
uint64_t RaftPrimary::GetConfirmedRound() const {
  const uint64_t majority_round = GetMajorityRound();
  // The other of two voters can elect a primary together with a running copy of this node.
  if (context_.log.GetQuorum().IntersectsEveryMajority(
          [this](NodeId id) { return id == context_.GetSelfId(); }))
    return majority_round;
  return context_.log.GetQuorum().GetIntersectingValue(
      MakeVoterGetter(context_.last_round, [majority_round](const ReplicaProgress& replica) {
        return majority_round >= replica.catch_up_round ? replica.confirmed_round : 0;
      }));
}

ReadWitnesses RaftPrimary::ListReadWitnesses() const {
  const auto is_read_quorum = [this](NodeId replica_id) {
    return context_.log.GetQuorum().IntersectsEveryMajority(
        [&](NodeId id) { return id == context_.GetSelfId() || id == replica_id; });
  };
  if (has_moved_ || is_read_quorum(NodeId{})) return {};
  const uint64_t majority_round = GetMajorityRound();
  absl::InlinedVector<const ReplicaProgress*, 3> candidates;
  Duration shortest_round_trip = Duration::max();
  for (const ReplicaProgress& replica : replicas_) {
    if (!IsActive(replica) || replica.has_moved || majority_round < replica.catch_up_round ||
        replica.supported_group_format < GroupFormat::kVersion3 ||
        !is_read_quorum(replica.member.id)) {
      continue;
    }
    candidates.push_back(&replica);
    shortest_round_trip = std::min(shortest_round_trip, replica.round_trip);
  }
  ReadWitnesses witnesses;
  for (const ReplicaProgress* replica : candidates) {
    witnesses.push_back({replica->member.id, replica->boot_nonce,
                         replica->round_trip <= shortest_round_trip * 5 / 4 + kRoundTripTolerance});
  }
  return witnesses;
}

std::vector<ReplicaStatus> RaftPrimary::GetReplicaStatuses() const {
  std::vector<ReplicaStatus> statuses;
  statuses.reserve(replicas_.size());
  for (const ReplicaProgress& replica : replicas_) {
    statuses.push_back(
        {.member = replica.member,
         .durable_index = replica.durable_position.index,
         .apply_progress = replica.apply_progress,
         .is_active = IsActive(replica),
         .needs_seed = replica.needs_seed,
         .has_acceptable_delay = handover_policy_.HasAcceptableDelay(replica, replicas_),
         .has_lost_entries = replica.has_lost_entries,
         .fitness = replica.fitness,
         .supported_group_format = replica.supported_group_format});
  }
  return statuses;
}

LogIndex RaftPrimary::GetRetainedIndex() const {
  LogIndex index{UINT64_MAX};
  for (const ReplicaProgress& replica : replicas_) {
    if (!replica.needs_seed) index = std::min(index, replica.durable_position.index);
  }
  return index;
}

ApplyProgress RaftPrimary::GetMajorityApplyProgress() const {
  // The log of one rebuilding voter counts as applied, if a majority still has two engines.
  const auto rebuilding_voter =
      std::ranges::find_if(replicas_, [&](const ReplicaProgress& replica) {
        return replica.apply_progress.is_rebuilding && replica.member.IsVoter() &&
               IsActive(replica) && context_.log.GetMembership().GetVoterCount() >= 4;
      });
  const NodeId exempt_id =
      rebuilding_voter == replicas_.end() ? NodeId{} : rebuilding_voter->member.id;
  const auto get_majority_index = [&](LogIndex ApplyProgress::*field) {
    return GetMajorityValue(context_.apply_progress.*field,
                            [field, exempt_id](const ReplicaProgress& replica) {
                              return replica.member.id == exempt_id ? replica.durable_position.index
                                                                    : replica.apply_progress.*field;
                            });
  };
  return {.applied_index = get_majority_index(&ApplyProgress::applied_index),
          .staged_index = get_majority_index(&ApplyProgress::staged_index)};
}

DiskSpaceLevel RaftPrimary::GetReplicaDiskSpaceLevel() const {
  const Quorum& quorum = context_.log.GetQuorum();
  // Unlike IsActive, this includes a replica whose first response in this epoch is not due yet.
  const auto is_responding = [&](const ReplicaProgress& replica) {
    return replica.last_response_time > context_.now - context_.options.election_timeout;
  };
  for (const DiskSpaceLevel level : {DiskSpaceLevel::kCritical, DiskSpaceLevel::kLow}) {
    const auto lacks_space = [&](const ReplicaProgress& replica) {
      return replica.disk_space_level >= level && is_responding(replica) &&
             quorum.IsVoter(replica.member.id);
    };
    const auto has_space = [&](const ReplicaProgress& replica) {
      return replica.disk_space_level < level && is_responding(replica);
    };
    if (std::ranges::any_of(replicas_, lacks_space) &&
        !quorum.HasMajority(MakeVoterGetter(true, has_space)))
      return level;
  }
  return DiskSpaceLevel::kSufficient;
}

Status RaftPrimary::CheckOldDiskTolerance() const {
  if (!IsMembershipChanging()) return CheckVotersTolerateOldDisk(context_, replicas_);
  return MakeError(StatusCode::kObjectInUse, "a membership change is in progress");
}

ReplicaProgress* RaftPrimary::FindReplica(NodeId id) {
  const auto iterator = std::ranges::find_if(
      replicas_, [id](const ReplicaProgress& replica) { return replica.member.id == id; });
  return iterator == replicas_.end() ? nullptr : &*iterator;
}

bool RaftPrimary::IsActive(const ReplicaProgress& replica) const {
  return replica.HasRespondedSince(context_.now - context_.options.election_timeout);
}

bool RaftPrimary::HasCommittedOwnEntry() const {
  return context_.log.GetCommitIndex() >= epoch_start_index_;
}

// Two majorities can share only `replica`, or only `replica` and an old disk. A vote that it has
// forgotten can then elect any voter that has not confirmed this epoch since. Several voters can
// have forgotten a whole election, unless the others form a majority.
bool RaftPrimary::CanLostVoteBeDecisive(const ReplicaProgress& replica) const {
  const Quorum& quorum = context_.log.GetQuorum();
  if (!replica.has_lost_vote || !quorum.IsVoter(replica.member.id)) return false;
  std::vector<NodeId> lost_vote_ids;
  uint64_t required_round = 0;
  uint64_t confirmed_round = UINT64_MAX;
  for (const ReplicaProgress& other : replicas_) {
    if (!quorum.IsVoter(other.member.id)) continue;
    if (other.has_lost_vote) lost_vote_ids.push_back(other.member.id);
    // The earlier process of `other` can have won an election after an earlier round.
    required_round = std::max(required_round, other.catch_up_round);
    confirmed_round = std::min(confirmed_round, other.confirmed_round);
  }
  if (confirmed_round < required_round) return true;
  return lost_vote_ids.size() > 1 &&
         !quorum.HasMajority([&](NodeId id) { return std::ranges::count(lost_vote_ids, id) == 0; });
}

bool RaftPrimary::IsMembershipChanging() const {
  return !CanAppendMembership() || context_.log.GetMembership().IsJoint();
}

bool RaftPrimary::CanAppendMembership() const {
  return HasCommittedOwnEntry() && !has_unappended_membership_ &&
         !context_.log.HasUncommittedMembership() && context_.log.CanBeVoter(context_.GetSelfId());
}

LogIndex RaftPrimary::GetLastUnsendableIndex() const {
  return std::max(context_.log.GetBasePosition().index, unreadable_index_);
}

}  // namespace tallydb

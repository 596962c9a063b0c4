#include "replication/raft/raft_primary.h"

#include <algorithm>
#include <utility>

#include "replication/membership/old_disk_tolerance.h"
#include "replication/raft/engine_progress.h"

namespace tallydb {
namespace {

constexpr Duration kCommitNoticeDelay = std::chrono::milliseconds(2);

}  // namespace

RaftPrimary::RaftPrimary(RaftContext& context) : context_(context) {
  context.RecordPrimaryEpoch();
  HandleTimer();
}

void RaftPrimary::AppendEntry(LogEntry entry) {
  ++context_.last_round;  // Its acknowledgements confirm the reads that arrived before it.
  const bool is_membership = entry.GetType() == EntryType::kMembership;
  sender_.CacheEntry(entry);
  const Status status = context_.log.AppendEntry(std::move(entry));
  CHECK(status.IsOk(), "the primary's own entry is malformed: {}", status.GetMessage());
  context_.last_own_position = context_.log.GetLastPosition();
  if (is_membership) proposer_.HandleMembershipAppended();
}

Status RaftPrimary::HandleAppendResponse(const wire::Message& message) {
  ReplicaProgress* replica = replicas_.FindReplica(NodeId{message.sender_id()});
  if (replica == nullptr) return MakeOkStatus();
  const wire::AppendResponse& response = message.append_response();
  const LogPosition durable_position = DecodePosition(response.durable_position());
  const LogIndex received_index{response.received_index()};
  if (durable_position.epoch < context_.GetEpoch() &&
      !context_.log.HasEntry(durable_position, response.durable_checksum())) {
    // The first commit of this epoch decides every entry of the earlier ones.
    if (!replicas_.HasCommittedOwnEntry()) return MakeOkStatus();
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
  RecordResponse(*replica, message);
  health_monitor_.HandleResponse();
  CompleteRounds();
  sender_.HandleResponse(*replica, response);
  AdvanceCommitIndex();
  return MakeOkStatus();
}

void RaftPrimary::RecordResponse(ReplicaProgress& replica, const wire::Message& message) {
  const wire::AppendResponse& response = message.append_response();
  if (replica.boot_nonce != message.sender_boot_nonce() || !replicas_.IsActive(replica))
    replica.contact_start_time = context_.now;
  if (replica.boot_nonce != message.sender_boot_nonce()) {
    HandleReplicaRestart(replica, message.sender_boot_nonce());
  }
  if (replica.sender_address != message.sender_address()) {
    // The process at the other address can still be running, and has made these promises alone.
    replica.sender_address = message.sender_address();
    replica.confirmed_round = 0;
    replica.lease_expiry = MonotonicTime::min();
  }
  replica.has_moved = context_.log.HasMoved(replica.member.id, replica.sender_address);
  replica.last_response_time = context_.now;
  replica.is_unreachable = false;
  if (response.response_time_nanoseconds() >= replica.response_time_nanoseconds) {
    replica.response_time_nanoseconds = response.response_time_nanoseconds();
    replica.has_lost_entries = response.has_lost_entries();
    replica.reports_confirmation = response.is_confirmed();
    replica.has_lost_vote = response.has_lost_vote();
    replica.apply_progress.is_rebuilding = response.is_rebuilding();
    replica.engine_durable_index.reset();
    if (response.has_engine_durable_index())
      replica.engine_durable_index = LogIndex{response.engine_durable_index()};
    replica.lacks_retained_engine = response.lacks_retained_engine();
    replica.log_start_index = LogIndex{response.log_start_index()};
    replica.fitness = static_cast<NodeFitness>(response.fitness());
    replica.disk_space_level = static_cast<DiskSpaceLevel>(response.disk_space_level());
    replica.is_disk_stalled = response.is_disk_stalled();
    replica.unreachable_voter_ids.clear();
    for (const uint64_t id : response.unreachable_voter_ids())
      replica.unreachable_voter_ids.push_back(NodeId{id});
    replica.commit_delay = Duration(response.commit_delay_nanoseconds());
    replica.load = {.core_count = response.core_count(),
                    .stolen_share = response.stolen_share(),
                    .runnable_share = response.runnable_share()};
    replica.transfer_duration = Duration(response.transfer_duration_nanoseconds());
  }
  replica.supported_group_format = DecodeSupportedGroupFormat(message);
  replica.received_index = std::max(replica.received_index, LogIndex{response.received_index()});
  replica.durable_position =
      std::max(replica.durable_position, DecodePosition(response.durable_position()));
  ApplyProgress& apply = replica.apply_progress;
  const bool has_advanced = LogIndex{response.applied_index()} > apply.applied_index;
  apply.applied_index = std::max(apply.applied_index, LogIndex{response.applied_index()});
  apply.staged_index = std::max(apply.staged_index, LogIndex{response.staged_index()});
  UpdateEngineActivity(context_, replicas_, replica, has_advanced);
  replica.confirmed_round = std::max(replica.confirmed_round, response.round());
  if (replica.timed_round != 0 && response.round() >= replica.timed_round) {
    replica.timed_round = 0;
    replica.RecordRoundTrip(context_.now - replica.timed_round_start);
  }
  replica.lease_expiry =
      std::max(replica.lease_expiry, MonotonicTime(Duration(response.lease_expiry_nanoseconds())));
  // The election has shown that the log of this node holds every commit.
  if (!context_.confirmation_bound && replicas_.HaveAllVotersAnswered())
    context_.confirmation_bound = LogPosition{};
}

// The new process can have an older disk, so nothing that an earlier one acknowledged counts.
void RaftPrimary::HandleReplicaRestart(ReplicaProgress& replica, uint64_t boot_nonce) {
  replica.boot_nonce = boot_nonce;
  replica.received_index = LogIndex{};
  replica.durable_position = {};
  replica.apply_progress = {};
  replica.engine_activity_time = MonotonicTime::min();
  replica.response_time_nanoseconds = INT64_MIN;
  replica.catch_up_index = LogIndex{};
  replica.is_confirmation_granted = false;
  replica.catch_up_round = context_.last_round + 1;
  rounds_.RequestFullRound(context_.now);
  replica.needs_probe = true;
}

void RaftPrimary::AdvanceConfirmation(ReplicaProgress& replica) {
  if (replica.is_confirmation_granted || replica.boot_nonce == 0) return;
  const bool had_catch_up_index = replica.catch_up_index != LogIndex{};
  if (!had_catch_up_index) {
    if (!replicas_.HasCommittedOwnEntry() || replicas_.GetQuorumRound() < replica.catch_up_round ||
        replicas_.CanLostVoteBeDecisive(replica))
      return;
    replica.catch_up_index = context_.log.GetCommitIndex();
  }
  replica.is_confirmation_granted = replicas_.HaveOtherVotersAnsweredSinceStart(replica);
  if (!had_catch_up_index || replica.is_confirmation_granted)
    SendHeartbeat(replica, /*requests_response=*/false);
}

void RaftPrimary::AdvanceCommitIndex() {
  RaftLog& log = context_.log;
  // A process with an old disk can have forgotten a later epoch. Its acknowledgement must not
  // complete those from before that epoch, so it counts only after a round that followed its start.
  const uint64_t quorum_round = replicas_.GetQuorumRound();
  const auto get_counted_index = [quorum_round](const ReplicaProgress& replica) {
    return replica.catch_up_round <= quorum_round ? replica.GetCountedIndex() : LogIndex{};
  };
  const LogIndex index = std::min(
      replicas_.GetQuorumValue(log.GetDurableIndex(), get_counted_index), log.GetDurableIndex());
  // An entry of an earlier epoch can be replaced although a majority holds it.
  if (index < replicas_.GetEpochStartIndex() || index <= log.GetCommitIndex()) return;
  const bool had_uncommitted_membership = log.HasUncommittedMembership();
  log.AdvanceCommitIndex(index);
  if (!context_.catch_up_index) context_.catch_up_index = index;
  if (had_uncommitted_membership) proposer_.HandleCommit();
  // While commits follow each other closely, the next entries carry the commit index.
  if (!replicas_.IsEmpty()) commit_notice_time_ = context_.now + kCommitNoticeDelay;
}

void RaftPrimary::HandleTimer() {
  if (context_.now >= heartbeat_time_) {
    health_monitor_.HandleHeartbeat(heartbeat_time_);
    heartbeat_time_ = context_.now + context_.GetHeartbeatInterval();
    sender_.RetryStalledStreams();
    StartRound(RoundKind::kFull);
    if (replicas_.HasCommittedOwnEntry()) {
      context_.ObserveCommitIndex(context_.log.GetCommitIndex(), GetQuorumContactTime());
    }
    proposer_.HandleHeartbeat();
    replicas_.RecordHeartbeat();
  }
  if (context_.now >= commit_notice_time_) {
    commit_notice_time_ = kNoDeadline;
    for (ReplicaProgress& replica : replicas_) {
      // A replica that waits for committed entries gets the commit index with them.
      if (replica.sent_commit_index < context_.log.GetCommitIndex() &&
          replica.next_index > context_.log.GetCommitIndex() && replicas_.IsActive(replica)) {
        SendHeartbeat(replica, /*requests_response=*/false);
      }
    }
  }
}

void RaftPrimary::HandlePeerUnreachable(std::string_view peer_address) {
  for (ReplicaProgress& replica : replicas_)
    replica.is_unreachable |= replica.sender_address == peer_address;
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
  const uint64_t full_round = rounds_.RecordConfirmation(replicas_.GetQuorumRound(), context_.now);
  if (full_round == 0) return;
  for (ReplicaProgress& replica : replicas_)
    replica.is_in_read_quorum = replica.confirmed_round >= full_round;
}

void RaftPrimary::SendResignation(NodeId successor_id) {
  const HandoverPolicy& policy = health_monitor_.GetHandoverPolicy();
  wire::Message message;
  message.mutable_resignation()->set_successor_id(ToInteger(successor_id));
  message.mutable_resignation()->set_commit_delay_nanoseconds(policy.GetHandoverDelay().count());
  message.mutable_resignation()->set_is_first_handover(!policy.HasInheritedDelay());
  for (const ReplicaProgress& replica : replicas_) {
    context_.SendMessage(replica.member.id, replica.member.peer_address, message);
  }
}

void RaftPrimary::Flush() {
  if (const RoundKind kind = rounds_.GetDueRound(context_.now); kind != RoundKind::kNone)
    StartRound(kind);
  for (ReplicaProgress& replica : replicas_) AdvanceConfirmation(replica);
  sender_.FlushStreams();
}

// A voter with lost entries gets its catch-up index only after the first commit of the epoch. If
// that commit needs the voter, the primary must step down, and repair it as a donor.
MonotonicTime RaftPrimary::GetQuorumContactTime() const {
  return replicas_.GetQuorumValue(context_.now, [this](const ReplicaProgress& replica) {
    return replica.has_lost_entries && !replicas_.HasCommittedOwnEntry()
               ? start_time_
               : replica.last_response_time;
  });
}

bool RaftPrimary::HasQuorum() const {
  return context_.now < GetQuorumContactTime() + context_.options.election_timeout;
}

MonotonicTime RaftPrimary::GetLeaseExpiry() const {
  return replicas_.GetQuorumValue(kNoDeadline, &ReplicaProgress::lease_expiry);
}

std::vector<ReplicaStatus> RaftPrimary::GetReplicaStatuses() const {
  const HandoverPolicy& policy = health_monitor_.GetHandoverPolicy();
  std::vector<ReplicaStatus> statuses;
  for (const ReplicaProgress& replica : replicas_) {
    statuses.push_back(
        {.member = replica.member,
         .durable_index = replica.durable_position.index,
         .apply_progress = replica.apply_progress,
         .is_active = replicas_.IsActive(replica),
         .is_unreachable = replica.is_unreachable,
         .needs_seed = replica.needs_seed,
         .has_acceptable_delay = policy.HasAcceptableDelay(replica, replicas_),
         .has_lost_entries = replica.has_lost_entries,
         .fitness = replica.fitness,
         .supported_group_format = replica.supported_group_format,
         .has_caught_up = replica.HasCaughtUp(),
         .is_confirmed = replica.IsConfirmed(),
         .has_moved = replica.has_moved,
         .engine_durable_index = replica.engine_durable_index,
         .log_start_index = replica.log_start_index,
         .has_apply_backlog = replica.apply_progress.applied_index < replicas_.GetBacklogLimit(),
         .has_log_backlog = replica.durable_position.index < replicas_.GetBacklogLimit(),
         .is_disk_stalled = replica.is_disk_stalled,
         .is_disk_space_low = replica.disk_space_level != DiskSpaceLevel::kSufficient,
         .unreachable_voter_ids = replicas_.ListBrokenLinks(replica)});
  }
  return statuses;
}

Status RaftPrimary::CheckOldDiskTolerance() const {
  if (!proposer_.IsMembershipChanging()) return CheckVotersTolerateOldDisk(context_, replicas_);
  return MakeError(StatusCode::kObjectInUse, "a membership change is in progress");
}

}  // namespace tallydb

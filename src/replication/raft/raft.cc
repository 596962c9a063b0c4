#include "replication/raft/raft.h"

#include <algorithm>
#include <utility>

#include "replication/membership/failure_tolerance.h"
#include "replication/membership/membership_change.h"
#include "replication/raft/engine_progress.h"
#include "replication/raft/raft_bootstrap.h"
#include "replication/raft/raft_context.h"
#include "replication/raft/raft_election.h"
#include "replication/raft/raft_primary.h"
#include "replication/raft/raft_repair.h"
#include "replication/raft/raft_replica.h"

namespace tallydb {
namespace {

// Keeps the increment of an epoch from overflowing.
constexpr uint64_t kMaximumEpoch = uint64_t{1} << 62;

Status MakeNotPrimaryError(NodeId id) {
  return MakeError(StatusCode::kConnectionFailure, "node {} is not the primary", id);
}

std::string DescribeNeededConfirmation(const RaftContext& context) {
  if (context.log.IsOnlyVoter(context.GetSelfId())) {
    return "this data directory is a copy, and names this node as the only voter. If the group has "
           "other voters now, start them. Otherwise run `tallydb member confirm --data-dir DIR` on "
           "this node, which loses every commit that was made after the copy";
  }
  return "this voter has restarted, and the responding voters cannot rule out that its disk is an "
         "older copy. Start a missing voter. If none can return, and this node's directory was not "
         "restored from a snapshot or another copy, run `tallydb member confirm --data-dir DIR` on "
         "this node. On an older copy, that command can lose acknowledged commits";
}

// `vote` is a VoteRequest or a VoteResponse.
bool NamesForgottenOwnEntry(const RaftContext& context, const auto& vote) {
  return context.IsForgottenOwnEntry(DecodePosition(vote.last_position()), vote.last_checksum());
}

}  // namespace

Raft::Raft(RaftOptions options, RaftInitialState initial_state, MonotonicTime now)
    : context_(std::make_unique<RaftContext>(std::move(options), initial_state, now)),
      election_(std::make_unique<RaftElection>(*context_, initial_state)),
      replica_(std::make_unique<RaftReplica>(*context_)),
      repair_(std::make_unique<RaftRepair>(*context_)),
      bootstrap_(std::make_unique<RaftBootstrap>(*context_)) {}

Raft::~Raft() = default;

void Raft::HandleTimer(MonotonicTime now) {
  AdvanceTime(now);
  if (context_->IsStopped()) return;
  // A late timer means that this process was not running. The other nodes' messages can be waiting
  // in its sockets, so their silence proves nothing until they have had time to arrive.
  const Duration interval = context_->GetHeartbeatInterval();
  if (now > GetNextDeadline() + interval && now > grace_end_ + interval) {
    grace_end_ = now + 2 * interval;
  }
  const bool can_time_out = now >= grace_end_;
  if (primary_ == nullptr) {
    replica_->HandleTimer();
    repair_->HandleTimer();
    bootstrap_->HandleTimer();
    if (can_time_out) election_->HandleTimer();
    BecomePrimaryIfElected();
  } else if ((can_time_out && !primary_->HasQuorum()) ||
             !context_->log.CanBeVoter(context_->GetSelfId())) {
    ResignAsPrimary(NodeId{}, now);
  } else {
    primary_->HandleTimer();
  }
}

Status Raft::HandleMessage(PeerMessage message, MonotonicTime now) {
  AdvanceTime(now);
  if (context_->IsStopped()) return MakeOkStatus();
  wire::Message header;
  RETURN_IF_ERROR(ParseVersionedMessage(message.header, "peer message", header));
  if (header.sender_id() == 0 || header.sender_boot_nonce() == 0 ||
      header.epoch() > kMaximumEpoch) {
    return MakeError(StatusCode::kProtocolViolation,
                     "malformed peer message: sender_id={}, sender_boot_nonce={}, epoch={}",
                     header.sender_id(), header.sender_boot_nonce(), header.epoch());
  }
  if (NodeId{header.sender_id()} == context_->GetSelfId()) return MakeOkStatus();
  if (DecodeSupportedGroupFormat(header) < kMinimumGroupFormat) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "the node at {} runs a release before 0.3.0, which cannot be a peer of this "
                     "release: stop it, and start it with this release",
                     header.sender_address());
  }
  if (const Membership& membership = GetCommittedMembership();
      !membership.members.empty() && DecodeSupportedGroupFormat(header) < membership.group_format) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "the node at {} must be upgraded: the replica group has format version {}",
                     header.sender_address(), ToInteger(membership.group_format));
  }
  if (const Member* sender = context_->log.FindMember(NodeId{header.sender_id()});
      sender != nullptr &&
      !context_->address_book.RecordSender(*sender, header.sender_address(), context_->now)) {
    return MakeError(StatusCode::kDuplicateObject,
                     "node {} sends from {}, but can still be running at {}", sender->id,
                     header.sender_address(),
                     context_->address_book.GetAddress(sender->id, sender->peer_address));
  }
  // The epoch of a removed node must not depose the primary.
  if (header.has_membership_query()) {
    if (primary_ != nullptr) {
      primary_->GetProposer().HandleMembershipQuery(header);
    } else if (GetPrimaryId() != NodeId{}) {
      replica_->RedirectMembershipQuery(header);
    }
    return MakeOkStatus();
  }
  if (header.has_join_request()) return HandleJoinRequest(header);
  if (header.has_bootstrap_request()) {
    bootstrap_->HandleRequest(header);
    return MakeOkStatus();
  }
  // After an erased disk, messages for the old identity still arrive at this address.
  if (NodeId{header.recipient_id()} != context_->GetSelfId()) {
    // The old disk can have returned after the new identity has replaced it.
    if (header.append_request().requests_response() && GetPrimaryId() == NodeId{}) {
      replica_->SendJoinRequest(header.sender_address());
    }
    return MakeOkStatus();
  }
  RETURN_IF_ERROR(DispatchMessage(header, std::move(message.entries)));
  BecomePrimaryIfElected();
  return MakeOkStatus();
}

Status Raft::HandleJoinRequest(const wire::Message& message) {
  if (primary_ == nullptr) {
    replica_->ForwardJoinRequest(message.join_request());
    return MakeOkStatus();
  }
  const wire::JoinRequest& request = message.join_request();
  ASSIGN_OR_RETURN(
      Member member,
      DecodeMember(request.has_log_only_member() ? request.log_only_member() : request.member()));
  const Membership& membership = GetMembership();
  Status status;
  if (const Member* known = membership.FindMember(member.id)) {
    // A node without a log reports its new addresses only in join requests.
    if (!known->HasAddressesOf(member) && !context_->log.CanBeVoter(member.id) &&
        context_->address_book.RecordSender(*known, member.peer_address, context_->now)) {
      status = primary_->GetProposer().ProposeMembership(
          MakeMembershipWithAddresses(membership, member));
    }
  } else if (!membership.history.IsRemoved(member.id)) {
    ASSIGN_OR_RETURN(Membership target,
                     MakeMembershipForJoin(membership, std::move(member), context_->GetSelfId()));
    status = primary_->GetProposer().ProposeMembership(std::move(target));
  }
  // The node repeats its request.
  return status.GetCode() == StatusCode::kObjectInUse ? MakeOkStatus() : status;
}

void Raft::HandleGrowthNotice(const wire::GrowthNotice& notice) {
  const RaftLog& log = context_->log;
  if (!log.IsOnlyVoter(context_->GetSelfId()) ||
      log.GetMembershipIndex() >= LogIndex{notice.only_voter_end_index()})
    return;
  context_->SetHasLostEntries(true);
  election_->ReturnToReplica();
  ResignAsPrimary(NodeId{}, context_->now);
  // It has elected itself, and would go on serving reads.
  if (context_->catch_up_index)
    context_->RequestRestart("this disk is a copy from when the node was the only voter");
}

Status Raft::HandleAppendResponse(const wire::Message& message) {
  const wire::AppendResponse& response = message.append_response();
  if (!response.has_conflicting_entry() &&
      !context_->IsForgottenOwnEntry(DecodePosition(response.durable_position()),
                                     response.durable_checksum())) {
    return primary_->HandleAppendResponse(message);
  }
  // A sender with an old disk can have created the entry itself, as an only voter. The next epoch
  // decides between the two entries.
  if (!response.has_lost_entries()) context_->HandleMemoryRollback();
  ResignAsPrimary(NodeId{}, context_->now);
  return MakeOkStatus();
}

Status Raft::DispatchMessage(const wire::Message& message, std::vector<LogEntry> entries) {
  if (message.has_ping()) {
    if (message.ping().is_response()) replica_->HandlePingResponse(NodeId{message.sender_id()});
    replica_->HandlePing(message);
    return MakeOkStatus();
  }
  if (message.has_removal_notice()) {
    if (primary_ == nullptr) replica_->HandleRemovalNotice(message.removal_notice());
    return MakeOkStatus();
  }
  if (message.has_primary_redirect()) {
    replica_->HandlePrimaryRedirect(message.primary_redirect());
    return MakeOkStatus();
  }
  if (message.has_growth_notice()) {
    HandleGrowthNotice(message.growth_notice());
    return MakeOkStatus();
  }
  if (NamesForgottenOwnEntry(*context_, message.vote_request()) ||
      NamesForgottenOwnEntry(*context_, message.vote_response())) {
    context_->HandleMemoryRollback();
    election_->ReturnToReplica();
    ResignAsPrimary(NodeId{}, context_->now);
    return MakeOkStatus();
  }
  const Epoch epoch{message.epoch()};
  if (message.has_vote_request()) {
    const Epoch resigned_epoch{message.vote_request().resigned_epoch()};
    if (primary_ == nullptr)
      election_->HandleResignation(std::min(resigned_epoch, epoch), NodeId{});
    if (primary_ != nullptr || election_->IsVotingSuspended()) return MakeOkStatus();
  }
  if (epoch > GetEpoch()) AdoptEpoch(epoch);
  if (message.has_vote_request()) {
    election_->HandleVoteRequest(
        message,
        repair_->GetDonorCondition(NodeId{message.sender_id()},
                                   DecodePosition(message.vote_request().last_position())));
    return MakeOkStatus();
  }
  if (message.has_bootstrap_response()) return bootstrap_->HandleResponse(message);
  if (epoch < GetEpoch()) {
    if (message.has_append_request() && message.append_request().requests_response()) {
      election_->HandleDeposedPrimaryContact(epoch);
      // Only tells the deposed primary the epoch. An AppendResponse could be taken for an
      // acknowledgement if that node has become the primary of this epoch meanwhile.
      wire::Message reply;
      context_->SendReply(message, reply);
    }
    return MakeOkStatus();
  }
  if (primary_ != nullptr) {
    return message.has_append_response() ? HandleAppendResponse(message) : MakeOkStatus();
  }
  if (message.has_vote_response()) {
    election_->HandleVoteResponse(message);
  } else if (message.has_conflict_notice()) {
    const LogPosition position = DecodePosition(message.conflict_notice().position());
    if (context_->log.HasEntry(position, message.conflict_notice().checksum()))
      context_->DiscardConflictingEntry(position);
  } else if (message.has_resignation()) {
    context_->health.handover_delay = Duration(message.resignation().commit_delay_nanoseconds());
    context_->health.handover_epoch = epoch;
    context_->health.handover_node_id = NodeId{message.sender_id()};
    context_->health.is_first_handover = message.resignation().is_first_handover();
    election_->HandleResignation(epoch, NodeId{message.resignation().successor_id()});
  } else if (message.has_append_request() && !election_->HasPrimaryResigned(epoch)) {
    election_->HandlePrimaryContact(/*grants_lease=*/!message.append_request().waives_lease());
    repair_->SetLogDonor(NodeId{message.append_request().log_donor_id()},
                         message.append_request().log_donor_address());
    received_retained_index_ = LogIndex{message.append_request().retained_index()};
    received_engine_indexes_.reset();
    if (const wire::AppendRequest& request = message.append_request();
        request.has_lowest_engine_index()) {
      received_engine_indexes_ = {LogIndex{request.lowest_engine_index()},
                                  LogIndex{request.redundant_engine_index()}};
    }
    // The primary repeats the entries. On a volume that they have filled, no log can be opened.
    if (!entries.empty() && !ReserveLogSpace(entries)) return MakeOkStatus();
    return replica_->HandleAppendRequest(message, std::move(entries));
  } else if (message.has_repair_offer() && replica_->GetPrimaryId() == NodeId{}) {
    repair_->HandleOffer(message);
  } else if (message.has_repair_request()) {
    repair_->HandleRequest(message);
  } else if (message.has_repair_response()) {
    if (GetLogDonorId() != NodeId{} && !ReserveLogSpace(entries)) return MakeOkStatus();
    RETURN_IF_ERROR(repair_->HandleResponse(message, std::move(entries)));
    if (GetLogDonorId() != NodeId{}) replica_->HandleFetchedEntries();
  }
  return MakeOkStatus();
}

bool Raft::ReserveLogSpace(const std::vector<LogEntry>& entries) {
  if (!has_used_engine_indexes_ && GetMembership().HasLogOnlyVoter() &&
      context_->health.disk_space_level != DiskSpaceLevel::kSufficient)
    return false;
  if (!available_log_space_bytes_) return true;
  constexpr uint64_t kMaximumBatchPaddingBytes = 4096;
  uint64_t size_bytes = kMaximumBatchPaddingBytes;
  for (const LogEntry& entry : entries) size_bytes += entry.GetEncoded().size();
  if (size_bytes > *available_log_space_bytes_) return false;
  *available_log_space_bytes_ -= size_bytes;
  return true;
}

void Raft::HandleStatePersisted(MonotonicTime now) {
  AdvanceTime(now);
  const bool was_vote_durable = context_->IsVoteDurable();
  context_->HandleStatePersisted();
  if (!was_vote_durable) election_->HandleVoteDurable();
  BecomePrimaryIfElected();
}

void Raft::HandlePeerUnreachable(std::string_view peer_address, MonotonicTime now) {
  AdvanceTime(now);
  if (primary_ != nullptr) primary_->HandlePeerUnreachable(peer_address);
  if (replica_->HasPrimaryAt(peer_address)) election_->HandlePrimaryUnreachable();
}

void Raft::HandleLogWritten(uint64_t write_id, MonotonicTime now) {
  AdvanceTime(now);
  context_->log.HandleWritten(write_id);
  context_->health.disk_write.FinishOperation(context_->now);
  if (primary_ != nullptr) primary_->AdvanceCommitIndex();
}

void Raft::HandleLogRead(const LogRead& read, std::vector<LogEntry> entries, MonotonicTime now) {
  AdvanceTime(now);
  if (read.epoch != GetEpoch()) return;
  if (primary_ != nullptr) {
    primary_->HandleLogRead(read, std::move(entries));
  } else {
    repair_->HandleLogRead(read, std::move(entries));
  }
}

void Raft::HandleLogPurged(LogIndex index) { context_->log.HandlePurge(index); }

void Raft::SetApplyProgress(ApplyProgress progress) { context_->apply_progress = progress; }

void Raft::SetEngineDurableIndex(LogIndex index) {
  if (context_->engine_durable_index) context_->engine_durable_index = index;
}

void Raft::HandleRetainedEngineDiscarded() { context_->has_retained_engine = false; }

void Raft::SetEligible(bool is_eligible) { election_->SetEligible(is_eligible); }

void Raft::SetFitness(NodeFitness fitness) { context_->health.fitness = fitness; }

void Raft::SetServiceBlocked(bool is_blocked) { context_->health.is_service_blocked = is_blocked; }

void Raft::SetLoad(const NodeLoad& load) { context_->health.load = load; }

MonotonicTime Raft::GetSaturatedNetworkProgressTime() const {
  return context_->health.saturated_network_progress_time;
}

void Raft::SetDiskSpaceLevel(DiskSpaceLevel level) { context_->health.disk_space_level = level; }

void Raft::SetDiskStalled(bool is_stalled) { context_->health.is_disk_stalled = is_stalled; }

void Raft::SetAvailableLogSpace(uint64_t size_bytes) {
  const RaftLog& log = context_->log;
  const uint64_t pending_size_bytes = log.GetOffsets().GetOffset(GetLastPosition().index) -
                                      log.GetOffsets().GetOffset(log.GetDurableIndex());
  available_log_space_bytes_ = size_bytes - std::min(size_bytes, pending_size_bytes);
}

void Raft::HandlePipelineStall() {
  if (primary_ != nullptr) primary_->HandlePipelineStall();
}

void Raft::ConfirmDisk() {
  // The bound of a primary names a commit, which no assertion can undo.
  if (!context_->confirmation_bound) context_->confirmation_bound = LogPosition{};
}

bool Raft::AppendEntry(LogEntry entry, MonotonicTime now) {
  AdvanceTime(now);
  if (primary_ == nullptr || entry.GetEpoch() != GetEpoch()) return false;
  primary_->AppendEntry(std::move(entry));
  return true;
}

void Raft::RequestRound(uint64_t round) {
  CHECK(primary_ != nullptr, "node {} is not the primary", context_->GetSelfId());
  primary_->RequestRound(round);
}

void Raft::ResignAsPrimary(NodeId successor_id, MonotonicTime now) {
  AdvanceTime(now);
  if (primary_ == nullptr) return;
  primary_->SendResignation(successor_id);
  primary_.reset();
  context_->output.membership_to_append.reset();
  election_->HandleOwnResignation();
}

Status Raft::SetMember(Member member, ToleranceCheck check) {
  if (primary_ == nullptr) return MakeNotPrimaryError(context_->GetSelfId());
  ASSIGN_OR_RETURN(Membership membership,
                   MakeMembershipWith(GetMembership(), std::move(member), context_->GetSelfId()));
  return ProposeRequestedMembership(std::move(membership), check);
}

Status Raft::RemoveMember(NodeId id, ToleranceCheck check) {
  if (primary_ == nullptr) return MakeNotPrimaryError(context_->GetSelfId());
  ASSIGN_OR_RETURN(Membership membership,
                   MakeMembershipWithout(GetMembership(), id, context_->GetSelfId()));
  return ProposeRequestedMembership(std::move(membership), check);
}

Status Raft::SetZones(const ZoneAssignments& zones, ToleranceCheck check) {
  if (primary_ == nullptr) return MakeNotPrimaryError(context_->GetSelfId());
  ASSIGN_OR_RETURN(Membership membership, MakeMembershipWithZones(GetMembership(), zones));
  return ProposeRequestedMembership(std::move(membership), check);
}

Status Raft::ProposeRequestedMembership(Membership target, ToleranceCheck check) {
  MembershipProposer& proposer = primary_->GetProposer();
  if (!proposer.IsMembershipChanging()) RETURN_IF_ERROR(CheckPlannedFullVoterCount(target));
  if (check == ToleranceCheck::kRequired && !proposer.IsMembershipChanging()) {
    Status status = CheckZoneLayoutChange(GetMembership(), target);
    if (status.IsOk()) status = CheckNoCopyLeavesDuringSeed(target, GetReplicaStatuses());
    if (!status.IsOk())
      return std::move(status).WithHint("To make this change, add --accept-reduced-tolerance.");
  }
  return proposer.ProposeMembership(std::move(target));
}

Status Raft::RaiseGroupFormat(GroupFormat format) {
  if (primary_ == nullptr) return MakeNotPrimaryError(context_->GetSelfId());
  for (const ReplicaStatus& replica : GetReplicaStatuses()) {
    if (replica.is_active && replica.supported_group_format < format) {
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "the node at {} runs an older release; upgrade it first",
                       replica.member.peer_address);
    }
  }
  Membership membership = GetMembership();
  membership.group_format = std::max(membership.group_format, format);
  return primary_->GetProposer().ProposeMembership(std::move(membership));
}

RaftOutput Raft::TakeOutput() {
  if (primary_ != nullptr) {
    primary_->Flush();
  } else if (!context_->IsStopped()) {
    replica_->Flush();
    repair_->Flush();
  }
  if (context_->HasCaughtUp() && !context_->IsStopped()) {
    context_->FinishRepair();
    if (GetCommittedMembership().FindMember(context_->GetSelfId()) != nullptr &&
        !context_->options.join_addresses.empty()) {
      context_->MarkJoined();
    }
  }
  return context_->TakeOutput();
}

MonotonicTime Raft::GetNextDeadline() const {
  if (context_->IsStopped()) return kNoDeadline;
  if (primary_ != nullptr) return primary_->GetDeadline();
  return std::min({std::max(election_->GetDeadline(), grace_end_), replica_->GetDeadline(),
                   repair_->GetDeadline(), bootstrap_->GetDeadline()});
}

RaftRole Raft::GetRole() const {
  return primary_ != nullptr ? RaftRole::kPrimary : election_->GetRole();
}

Epoch Raft::GetEpoch() const { return context_->GetEpoch(); }

bool Raft::HasLostEntries() const { return context_->CanHaveLostEntriesFlag(); }

bool Raft::IsConfirmed() const {
  return context_->confirmation_bound && GetCommitIndex() >= context_->confirmation_bound->index;
}

std::optional<Confirmation> Raft::GetConfirmation() const { return context_->GetConfirmation(); }

bool Raft::NeedsConfirmation() const {
  return primary_ == nullptr && election_->NeedsConfirmation();
}

bool Raft::HasDiverged() const { return context_->GetState().diverged_position.has_value(); }

std::string Raft::DescribeLogLoss() const {
  if (const std::optional<LogPosition> position = context_->GetState().diverged_position) {
    return fmt::format(
        "this node has applied commits that the group lacks: the group's log excludes its entry {} "
        "of epoch {}. Keep a copy of its data directory, then replace the node",
        position->index, position->epoch);
  }
  if (std::string refusal = bootstrap_->DescribeRefusal(); !refusal.empty()) return refusal;
  if (NeedsConfirmation()) return DescribeNeededConfirmation(*context_);
  if (!HasLostEntries() && GetPrimaryId() == NodeId{} &&
      context_->log.HasMoved(context_->GetSelfId(), context_->options.self.peer_address)) {
    return "the group has not recorded the new address of this node. Start every voter, or a "
           "majority at their recorded addresses";
  }
  return repair_->DescribeLoss();
}

NodeId Raft::GetPrimaryId() const {
  if (primary_ != nullptr) return context_->GetSelfId();
  return election_->IsVotingSuspended() ? replica_->GetPrimaryId() : NodeId{};
}

NodeId Raft::GetLogDonorId() const { return repair_->GetLogDonorId(); }

LogPosition Raft::GetLastPosition() const { return context_->log.GetLastPosition(); }

LogIndex Raft::GetLogStartIndex() const { return context_->log.GetBasePosition().index; }

uint64_t Raft::FindChecksum(LogIndex index) const { return context_->log.FindChecksum(index); }

LogIndex Raft::GetCommitIndex() const {
  return std::min(context_->log.GetCommitIndex(), context_->log.GetDurableIndex());
}

std::optional<LogIndex> Raft::GetCatchUpIndex() const { return context_->catch_up_index; }

const Membership& Raft::GetMembership() const { return context_->log.GetMembership(); }

const Membership& Raft::GetCommittedMembership() const {
  return context_->log.GetCommittedMembership();
}

const Membership& Raft::GetReportedMembership() const {
  const Membership& settled = context_->log.GetSettledMembership();
  return settled.IsJoint() ? settled : GetMembership();
}

bool Raft::IsMember() const { return primary_ != nullptr || context_->IsMember(); }

std::optional<CommitObservation> Raft::GetCommitObservation() const {
  return context_->commit_observation;
}

Status Raft::CheckOldDiskTolerance() const {
  if (primary_ == nullptr) return MakeNotPrimaryError(context_->GetSelfId());
  return primary_->CheckOldDiskTolerance();
}

MonotonicTime Raft::GetLeaseExpiry() const {
  return primary_ != nullptr ? primary_->GetLeaseExpiry() : MonotonicTime::min();
}

uint64_t Raft::GetNextRound() const { return context_->last_round + 1; }

uint64_t Raft::GetConfirmedRound() const {
  return primary_ != nullptr ? primary_->GetReplicas().GetQuorumRound() : 0;
}

ReadWitnesses Raft::ListReadWitnesses() const {
  return primary_ != nullptr ? primary_->GetReplicas().ListReadWitnesses() : ReadWitnesses();
}

uint64_t Raft::GetBootNonce() const { return context_->boot_nonce; }

std::string_view Raft::GetPeerAddress(NodeId id) const {
  return context_->address_book.GetAddress(id, context_->log.FindMember(id)->peer_address);
}

std::vector<ReplicaStatus> Raft::GetReplicaStatuses() const {
  return primary_ != nullptr ? primary_->GetReplicaStatuses() : std::vector<ReplicaStatus>();
}

bool Raft::HasApplyBacklog() const {
  return primary_ != nullptr &&
         context_->apply_progress.applied_index < primary_->GetReplicas().GetBacklogLimit();
}

LogIndex Raft::GetRetainedIndex() const {
  return primary_ != nullptr ? primary_->GetReplicas().GetRetainedIndex()
                             : received_retained_index_;
}

EngineIndexes Raft::GetEngineIndexes() const {
  const LogIndex default_index{GetMembership().HasLogOnlyVoter() ? 0 : UINT64_MAX};
  return (primary_ != nullptr ? ComputeEngineIndexes(*context_, primary_->GetReplicas())
                              : received_engine_indexes_)
      .value_or(EngineIndexes{default_index, default_index});
}

ApplyProgress Raft::GetMajorityApplyProgress() const {
  return primary_ != nullptr ? ComputeRequiredApplyProgress(*context_, primary_->GetReplicas())
                             : ApplyProgress();
}

DiskSpaceLevel Raft::GetReplicaDiskSpaceLevel() const {
  return primary_ != nullptr ? primary_->GetReplicas().GetReplicaDiskSpaceLevel()
                             : DiskSpaceLevel::kSufficient;
}

void Raft::AdvanceTime(MonotonicTime now) { context_->now = std::max(context_->now, now); }

void Raft::AdoptEpoch(Epoch epoch) {
  ResignAsPrimary(NodeId{}, context_->now);
  context_->SetVote(epoch, NodeId{}, 0);
  election_->ReturnToReplica();
}

void Raft::BecomePrimaryIfElected() {
  if (!election_->HasWon()) return;
  election_->ReturnToReplica();
  primary_ = std::make_unique<RaftPrimary>(*context_);
}

}  // namespace tallydb

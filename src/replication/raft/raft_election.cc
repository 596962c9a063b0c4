#include "replication/raft/raft_election.h"

#include <algorithm>

namespace tallydb {
namespace {

constexpr int kMaximumBackoffExponent = 6;
constexpr int kMaximumVoteDurationFactor = 20;  // A multiple of the retry delay.

}  // namespace

RaftElection::RaftElection(RaftContext& context, const RaftInitialState& initial_state)
    : context_(context),
      is_directory_copy_(initial_state.is_directory_copy),
      deadline_(context.now),
      suspension_end_(context.now),
      suspension_epoch_(context.GetEpoch()) {
  const Membership& membership = context.log.GetMembership();
  if (context.log.IsOnlyVoter(context.GetSelfId())) {
    // The disk can be a copy from before the group grew. A running member then makes contact
    // before this node elects itself.
    deadline_ += 3 * context.GetHeartbeatInterval();
    return;
  }
  // A node that has never stored an epoch has granted no lease.
  const bool is_first_start = initial_state.persistent_state.epoch == Epoch{};
  if (!is_first_start) suspension_end_ += context.options.election_timeout;
  lease_end_ = suspension_end_;
  const auto first_voter = std::ranges::find_if(membership.members, &Member::IsVoter);
  if (is_first_start && first_voter != membership.members.end() &&
      first_voter->id == context.GetSelfId()) {
    return;
  }
  PostponeCampaign(context.options.election_timeout);
}

bool RaftElection::HasWon() const {
  return role_ == RaftRole::kCandidate && context_.IsVoteDurable() && HasQuorum();
}

bool RaftElection::NeedsConfirmation() const {
  if (context_.confirmation_bound) return false;
  if (IsUnconfirmedOnlyVoterCopy()) return CanVote();
  return context_.now < blocked_round_time_ + context_.options.election_timeout;
}

// The group can have other voters by now.
bool RaftElection::IsUnconfirmedOnlyVoterCopy() const {
  return is_directory_copy_ && !context_.IsConfirmedFor(context_.log.GetLastPosition()) &&
         context_.log.IsOnlyVoter(context_.GetSelfId());
}

void RaftElection::HandleTimer() {
  if (context_.now < deadline_) return;
  const NodeFitness fitness = context_.health.fitness;
  // A recovering node can serve, and one overload makes every replica recover at the same time.
  const Duration yield_duration = fitness == NodeFitness::kRecovering
                                      ? context_.GetHeartbeatInterval()
                                      : context_.options.election_timeout;
  const bool yields_to_fit_nodes =
      fitness != NodeFitness::kFit &&
      context_.now < std::min(yield_end_, suspension_end_ + yield_duration);
  if (CanCampaign() && !IsVotePending() && !yields_to_fit_nodes) {
    StartRound(RaftRole::kPreCandidate);
  } else if (is_eligible_ && context_.log.HasPendingWrites()) {
    CampaignAfterSuspension();
  } else {
    PostponeCampaign(context_.GetHeartbeatInterval());
  }
}

void RaftElection::HandlePrimaryContact(bool grants_lease) {
  role_ = RaftRole::kReplica;
  blocked_round_time_ = MonotonicTime::min();
  failed_election_count_ = 0;
  late_vote_duration_ = {};
  yield_end_ = pre_vote_yield_end_ = kNoDeadline;
  silence_detector_.RecordContact(context_.GetEpoch(), context_.now);
  if (grants_lease) lease_end_ = context_.now + context_.options.election_timeout;
  suspension_end_ = std::max(lease_end_, context_.now + silence_detector_.GetTimeout());
  suspension_epoch_ = context_.GetEpoch();
  CampaignAfterSuspension();
}

void RaftElection::HandlePrimaryUnreachable() {
  if (!IsVotingSuspended()) return;
  suspension_end_ = std::max(lease_end_, context_.now);
  CampaignAfterSuspension();
}

void RaftElection::HandleDeposedPrimaryContact(Epoch epoch) {
  if (!HasPrimaryResigned(epoch)) silence_detector_.RecordFalseSuspicion(epoch, context_.now);
}

void RaftElection::HandleResignation(Epoch epoch, NodeId successor_id) {
  if (HasPrimaryResigned(epoch)) return;
  resigned_epoch_ = epoch;
  if (epoch < suspension_epoch_) return;
  suspension_end_ = lease_end_ = context_.now;
  if (epoch != context_.GetEpoch()) return;
  failed_election_count_ = 0;
  if (successor_id == context_.GetSelfId() && CanCampaign()) {
    StartRound(RaftRole::kCandidate);
    return;
  }
  CampaignAfterSuspension();
  if (successor_id != NodeId{}) PostponeCampaign(GetRetryDelay());
}

void RaftElection::HandleOwnResignation() {
  resigned_epoch_ = context_.GetEpoch();
  suspension_end_ = context_.now;
  failed_election_count_ = 0;
  deadline_ = context_.now;
  PostponeCampaign(2 * GetRetryDelay());
}

void RaftElection::HandleVoteRequest(const wire::Message& message,
                                     std::optional<DonorCondition> donor_condition) {
  const wire::VoteRequest& request = message.vote_request();
  // The response would leave together with the vote, and depose the primary that the vote elects.
  if (request.is_pre_vote() && IsVotePending()) return;
  const RaftPersistentState& state = context_.GetState();
  const NodeId candidate_id{message.sender_id()};
  const bool has_voted = state.voted_for != NodeId{};
  const bool has_voted_for_sender =
      state.voted_for == candidate_id && state.voted_for_boot_nonce == message.sender_boot_nonce();
  const bool is_granted =
      Epoch{message.epoch()} == context_.GetEpoch() && CanVote() &&
      DecodePosition(request.last_position()) >= context_.log.GetLastPosition() &&
      (request.is_pre_vote() || !has_voted || has_voted_for_sender);
  if (is_granted && request.is_pre_vote()) {
    YieldToPreCandidate(candidate_id);
  } else if (is_granted && !has_voted) {
    pre_vote_yield_end_ = kNoDeadline;
    context_.SetVote(context_.GetEpoch(), candidate_id, message.sender_boot_nonce());
    ++failed_election_count_;
    ReturnToReplica();
    PostponeCampaign(GetRetryDelay());
  } else if (request.is_pre_vote() && role_ == RaftRole::kPreCandidate &&
             DecodePosition(request.last_position()) < context_.log.GetLastPosition()) {
    // The sender can have ignored this node's request under its suspension, which has now ended.
    deadline_ = context_.now;
  }
  if (DecodePosition(request.last_position()) < context_.log.GetLastPosition())
    HandleOlderCandidate(request.is_pre_vote());
  // A voter that grants each pre-vote starts no round of its own.
  if (request.lacks_confirmed_voters() &&
      (CanVote() || donor_condition == DonorCondition::kReachesBound))
    blocked_round_time_ = context_.now;
  wire::Message reply;
  wire::VoteResponse& response = *reply.mutable_vote_response();
  response.set_is_pre_vote(request.is_pre_vote());
  response.set_is_granted(is_granted);
  response.set_has_lost_entries(state.has_lost_entries);
  response.set_is_confirmed(context_.IsConfirmedFor(DecodePosition(request.last_position())));
  response.set_candidate_boot_nonce(message.sender_boot_nonce());
  // The entries that a copy of a former only voter has created say nothing about the candidate.
  if (CanVote()) {
    EncodePosition(context_.log.GetLastPosition(), *response.mutable_last_position());
    response.set_last_checksum(context_.log.GetLastChecksum());
  }
  if (donor_condition) response.set_donor_condition(ToInteger(*donor_condition));
  context_.SendReply(message, reply);
}

// A node that is not fit can be the only electable one, so its yield ends early. That excludes the
// former primary, which usually has the newest log and can have resigned for a stall.
void RaftElection::HandleOlderCandidate(bool is_pre_vote) {
  if (!context_.apply_progress.is_rebuilding) {
    // A candidate has a quorum of pre-votes without this node.
    if (!is_pre_vote) yield_end_ = kNoDeadline;
    if (!is_pre_vote || context_.health.fitness == NodeFitness::kFit ||
        context_.GetState().primary_epoch == context_.log.GetLastPosition().epoch)
      return;
  }
  if (yield_end_ != kNoDeadline) return;
  yield_end_ = context_.now + context_.GetHeartbeatInterval();
  if (role_ == RaftRole::kReplica) deadline_ = yield_end_;
}

// A pre-candidate that reaches no quorum repeats its request without end, so this is limited.
void RaftElection::YieldToPreCandidate(NodeId candidate_id) {
  const Duration interval = context_.GetHeartbeatInterval();
  // Its vote request follows after one round trip. The estimate can be too low, so the limit also
  // grows with each split vote.
  pre_vote_yield_end_ = std::min(pre_vote_yield_end_,
                                 context_.now + GetRetryDelay() + 2 * context_.primary_round_trip);
  if (context_.now >= pre_vote_yield_end_) return;
  // Of two simultaneous pre-candidates, the one with the higher id withdraws.
  if (role_ == RaftRole::kPreCandidate && candidate_id < context_.GetSelfId()) ReturnToReplica();
  if (role_ == RaftRole::kReplica) PostponeCampaign(interval);
}

void RaftElection::HandleVoteResponse(const wire::Message& message) {
  const wire::VoteResponse& response = message.vote_response();
  const RaftRole expected_role =
      response.is_pre_vote() ? RaftRole::kPreCandidate : RaftRole::kCandidate;
  if (response.candidate_boot_nonce() != context_.boot_nonce) return;
  if (role_ != expected_role) {
    if (!response.is_pre_vote() && response.is_granted() && !IsVotingSuspended())
      late_vote_duration_ = context_.now - candidacy_start_time_;
    return;
  }
  const NodeId sender_id{message.sender_id()};
  const RaftLog& log = context_.log;
  // The voter has compared two histories of one epoch by their length. Its own can be committed.
  if (const LogPosition position = DecodePosition(response.last_position());
      response.is_granted() && position.epoch == log.GetLastPosition().epoch &&
      position.index > log.GetCommitIndex() &&
      log.HasOtherEntry(position, response.last_checksum()))
    return;
  if (log.HasMoved(sender_id, message.sender_address())) moved_voters_.insert(sender_id);
  if (response.has_lost_entries() && log.GetQuorum().IsVoter(sender_id))
    lost_entries_voter_id_ = sender_id;
  if (!response.has_lost_entries()) intact_voters_.insert(sender_id);
  // Two processes of the sender can answer, and a vote counts with the state of its own.
  if (response.is_granted() || !votes_.contains(sender_id)) {
    confirmed_voters_.erase(sender_id);
    if (response.is_confirmed()) confirmed_voters_.insert(sender_id);
  }
  if (response.is_granted()) {
    votes_.insert(sender_id);
    damaged_voters_.erase(sender_id);
  } else if (response.donor_condition() != 0 && context_.log.GetQuorum().IsVoter(sender_id)) {
    damaged_voters_[sender_id] = {message.sender_boot_nonce(),
                                  static_cast<DonorCondition>(response.donor_condition())};
  }
  if (role_ == RaftRole::kPreCandidate) {
    if (HasQuorum() || CanBeDonor()) StartRound(RaftRole::kCandidate);
  } else if (!HasQuorum() && CanBeDonor()) {
    SendRepairOffers();
  }
}

void RaftElection::HandleVoteDurable() {
  if (context_.GetState().voted_for == NodeId{}) return;
  PostponeCampaign(GetRetryDelay() +
                   (role_ == RaftRole::kCandidate ? EstimateVoteDuration() : Duration()));
}

// A vote that is still being written has not reached the other nodes, so it has not failed.
bool RaftElection::IsVotePending() const {
  return context_.GetState().voted_for != NodeId{} && !context_.IsVoteDurable();
}

// A voter can have to finish another write before that of its vote. The limit grows with each
// failed election, so that one sample from a hung disk delays the next campaign only briefly.
Duration RaftElection::EstimateVoteDuration() const {
  const Duration write_duration =
      std::max(context_.health.disk_write.GetDelay(context_.now), late_vote_duration_);
  return std::min(2 * write_duration, kMaximumVoteDurationFactor * GetRetryDelay());
}

void RaftElection::ReturnToReplica() { role_ = RaftRole::kReplica; }

// A node whose removal is uncommitted can have the only log that gets a majority, so it campaigns
// too, without counting its own vote.
bool RaftElection::CanCampaign() const {
  return is_eligible_ && !IsVotingSuspended() && CanVote() && !context_.log.HasPendingWrites() &&
         context_.log.CanBeVoter(context_.GetSelfId()) && !IsUnconfirmedOnlyVoterCopy();
}

bool RaftElection::CanVote() const {
  return !context_.GetState().has_lost_entries && !context_.HasRemovalNotice();
}

auto RaftElection::DiscountMovedVoters(std::predicate<NodeId> auto is_counted) const {
  return context_.log.GetQuorum().DiscountMovedVoters(
      is_counted, [this](NodeId id) { return moved_voters_.contains(id); }, lost_entries_voter_id_);
}

bool RaftElection::IsQuorum(std::predicate<NodeId> auto is_counted) const {
  return context_.log.GetQuorum().HasQuorum(DiscountMovedVoters(is_counted), [this](NodeId id) {
    return confirmed_voters_.contains(id);
  });
}

bool RaftElection::HasQuorum() const {
  return IsQuorum([this](NodeId id) { return votes_.contains(id); });
}

bool RaftElection::MeetsCondition(DonorCondition condition) const {
  // The voter has compared the positions itself.
  if (condition == DonorCondition::kReachesBound) return true;
  const Quorum& quorum = context_.log.GetQuorum();
  if (condition == DonorCondition::kIntersectingVotes)
    return quorum.IntersectsEveryMajority([this](NodeId id) { return votes_.contains(id); });
  return context_.HasCaughtUp() &&
         std::ranges::count_if(context_.log.ListMembers(),
                               [&](const Member& member) {
                                 return quorum.IsVoter(member.id) &&
                                        member.id != context_.GetSelfId();
                               }) == 1 &&
         quorum.IntersectsEveryMajority([this](NodeId id) { return id == context_.GetSelfId(); });
}

bool RaftElection::CanRepairVoter(NodeId id) const {
  const auto damaged = damaged_voters_.find(id);
  return damaged != damaged_voters_.end() && MeetsCondition(damaged->second.condition);
}

// True if the voters that this node can repair would complete a quorum.
bool RaftElection::CanBeDonor() const {
  return IsQuorum([this](NodeId id) { return votes_.contains(id) || CanRepairVoter(id); });
}

// True if the voters that have answered the current round would be a quorum if they were confirmed.
bool RaftElection::LacksConfirmedVoters() const {
  const auto can_vote = [this](NodeId id) {
    return intact_voters_.contains(id) || CanRepairVoter(id);
  };
  return context_.log.GetQuorum().HasMajority(DiscountMovedVoters(can_vote)) && !IsQuorum(can_vote);
}

// Pre-votes would not suffice: only a vote ends the voter's earlier epoch, whose primary could
// still commit with an acknowledgement that the damaged voter has forgotten.
void RaftElection::SendRepairOffers() {
  wire::Message message;
  wire::RepairOffer& offer = *message.mutable_repair_offer();
  EncodePosition(context_.log.GetLastPosition(), *offer.mutable_last_position());
  offer.set_last_checksum(context_.log.GetLastChecksum());
  for (const auto& [id, voter] : damaged_voters_) {
    if (!MeetsCondition(voter.condition)) continue;
    offer.set_recipient_boot_nonce(voter.boot_nonce);
    offer.set_donor_condition(ToInteger(voter.condition));
    context_.SendMessage(id, context_.log.FindMember(id)->peer_address, message);
  }
}

void RaftElection::StartRound(RaftRole role) {
  const bool lacks_confirmed_voters = role_ == RaftRole::kPreCandidate && LacksConfirmedVoters();
  if (lacks_confirmed_voters) blocked_round_time_ = context_.now;
  votes_ = intact_voters_ = {context_.GetSelfId()};
  confirmed_voters_.clear();
  if (context_.IsConfirmedFor(context_.log.GetLastPosition()))
    confirmed_voters_.insert(context_.GetSelfId());
  damaged_voters_.clear();
  moved_voters_.clear();
  lost_entries_voter_id_ = NodeId{};
  if (context_.log.HasMoved(context_.GetSelfId(), context_.options.self.peer_address))
    moved_voters_.insert(context_.GetSelfId());
  role_ = HasQuorum() ? RaftRole::kCandidate : role;
  deadline_ = context_.now;
  if (role_ == RaftRole::kCandidate) {
    context_.SetVote(Epoch{ToInteger(context_.GetEpoch()) + 1}, context_.GetSelfId(),
                     context_.boot_nonce);
    candidacy_start_time_ = context_.now;
    pre_vote_yield_end_ = kNoDeadline;
    ++failed_election_count_;
    PostponeCampaign(GetRetryDelay());
  } else {
    PostponeCampaign(context_.GetHeartbeatInterval() / 2);
  }
  wire::Message message;
  wire::VoteRequest& request = *message.mutable_vote_request();
  request.set_is_pre_vote(role_ == RaftRole::kPreCandidate);
  EncodePosition(context_.log.GetLastPosition(), *request.mutable_last_position());
  request.set_last_checksum(context_.log.GetLastChecksum());
  request.set_lacks_confirmed_voters(lacks_confirmed_voters);
  request.set_resigned_epoch(ToInteger(resigned_epoch_));
  context_.SendToVoters(message);
}

void RaftElection::PostponeCampaign(Duration delay) {
  const Duration jitter = context_.DrawDuration(2 * context_.GetHeartbeatInterval());
  deadline_ = std::max(deadline_, context_.now + delay + jitter);
}

// The tie-break of the pre-vote permits a small jitter.
void RaftElection::CampaignAfterSuspension() {
  deadline_ = std::max(suspension_end_, context_.now) +
              context_.DrawDuration(context_.GetHeartbeatInterval() / 10);
}

// Short after one split vote; grows until it exceeds the time that a slow disk needs for a vote.
Duration RaftElection::GetRetryDelay() const {
  return context_.GetHeartbeatInterval() *
         (1 << std::clamp(failed_election_count_, 1, kMaximumBackoffExponent));
}

}  // namespace tallydb

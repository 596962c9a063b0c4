#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "replication/raft/raft_context.h"
#include "replication/raft/silence_detector.h"

namespace tallydb {

// Votes and campaigns. Under the vote suspension, a node does neither. It lasts until the node
// suspects the primary, and at least until every lease that it can have granted has expired, unless
// the primary resigns. After a start, a node assumes that it has granted one.
class RaftElection {
 public:
  RaftElection(RaftContext& context, const RaftInitialState& initial_state);

  // Never kPrimary.
  RaftRole GetRole() const { return role_; }
  MonotonicTime GetDeadline() const { return deadline_; }
  bool IsVotingSuspended() const { return context_.now < suspension_end_; }
  bool HasPrimaryResigned(Epoch epoch) const { return epoch <= resigned_epoch_; }
  // True if this node can become the primary of the current epoch.
  bool HasWon() const;
  bool NeedsConfirmation() const;  // As in Raft.

  void SetEligible(bool is_eligible) { is_eligible_ = is_eligible; }
  void HandleTimer();
  void HandlePrimaryContact(bool grants_lease);
  void HandlePrimaryUnreachable();
  void HandleDeposedPrimaryContact(Epoch epoch);
  // The primary of `epoch` has revoked its lease.
  void HandleResignation(Epoch epoch, NodeId successor_id);
  void HandleOwnResignation();
  // `donor_condition` is the result of RaftRepair::GetDonorCondition.
  void HandleVoteRequest(const wire::Message& message,
                         std::optional<DonorCondition> donor_condition);
  void HandleVoteResponse(const wire::Message& message);
  void HandleVoteDurable();
  // Abandons the campaign, if any.
  void ReturnToReplica();

 private:
  struct DamagedVoter {
    uint64_t boot_nonce = 0;
    DonorCondition condition = DonorCondition::kOnlyOtherVoter;
  };

  bool CanCampaign() const;
  bool CanVote() const;
  bool IsVotePending() const;
  Duration EstimateVoteDuration() const;
  bool IsUnconfirmedOnlyVoterCopy() const;
  auto DiscountMovedVoters(std::predicate<NodeId> auto is_counted) const;
  bool IsQuorum(std::predicate<NodeId> auto is_counted) const;
  bool HasQuorum() const;
  bool MeetsCondition(DonorCondition condition) const;
  bool CanRepairVoter(NodeId id) const;
  bool CanBeDonor() const;
  bool LacksConfirmedVoters() const;
  void SendRepairOffers();
  void HandleOlderCandidate(bool is_pre_vote);
  void YieldToPreCandidate(NodeId candidate_id);
  void StartRound(RaftRole role);
  void PostponeCampaign(Duration delay);
  void CampaignAfterSuspension();
  Duration GetRetryDelay() const;

  RaftContext& context_;
  RaftRole role_ = RaftRole::kReplica;
  const bool is_directory_copy_;
  bool is_eligible_ = true;
  // When a round of any candidate last failed for lack of confirmed voters.
  MonotonicTime blocked_round_time_ = MonotonicTime::min();
  MonotonicTime deadline_;
  MonotonicTime suspension_end_;
  MonotonicTime lease_end_;
  // From this time on, a voter that has refused an older log yields to no other node.
  MonotonicTime yield_end_ = kNoDeadline;
  // From this time on, a granted pre-vote postpones no campaign. Each vote and primary resets it.
  MonotonicTime pre_vote_yield_end_ = kNoDeadline;
  SilenceDetector silence_detector_{context_.options.election_timeout};
  Epoch suspension_epoch_;  // The newest epoch whose lease the suspension can support.
  Epoch resigned_epoch_{};
  // Epochs in which this node voted since it last heard from a primary.
  int failed_election_count_ = 0;
  MonotonicTime candidacy_start_time_;
  // How long the last vote took that arrived after its round, since this node heard from a primary.
  Duration late_vote_duration_{};
  absl::btree_set<NodeId> votes_;             // The nodes that granted the current round.
  absl::btree_set<NodeId> intact_voters_;     // Those that answered it without lost entries.
  absl::btree_set<NodeId> confirmed_voters_;  // Those that were confirmed at that time.
  absl::btree_set<NodeId> moved_voters_;  // Those of the current round at an unrecorded address.
  NodeId lost_entries_voter_id_{};  // The last one to report lost entries in this round, or zero.
  // The voters that refused the current round and need a donor.
  absl::btree_map<NodeId, DamagedVoter> damaged_voters_;
};

}  // namespace tallydb

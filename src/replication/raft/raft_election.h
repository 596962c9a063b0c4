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
  // `is_first_start` is true if the node has never stored an epoch, and so has granted no lease.
  RaftElection(RaftContext& context, bool is_first_start);

  // Never kPrimary.
  RaftRole GetRole() const { return role_; }
  MonotonicTime GetDeadline() const { return deadline_; }
  bool IsVotingSuspended() const { return context_.now < suspension_end_; }
  bool HasPrimaryResigned(Epoch epoch) const { return epoch <= resigned_epoch_; }
  // True if this node can become the primary of the current epoch.
  bool HasWon() const;

  void SetEligible(bool is_eligible) { is_eligible_ = is_eligible; }
  void HandleTimer();
  void HandlePrimaryContact(bool grants_lease);
  void HandlePrimaryUnreachable();
  void HandleDeposedPrimaryContact(Epoch epoch);
  // The primary of `epoch` has revoked its lease.
  void HandleResignation(Epoch epoch, NodeId successor_id);
  void HandleOwnResignation();
  // `needs_donor` is the result of RaftRepair::NeedsDonor.
  void HandleVoteRequest(const wire::Message& message, bool needs_donor);
  void HandleVoteResponse(const wire::Message& message);
  void HandleVoteDurable();
  // Abandons the campaign, if any.
  void ReturnToReplica();

 private:
  bool CanCampaign() const;
  bool CanVote() const;
  bool HasMajority() const;
  bool CanBeDonor() const;
  void SendRepairOffers();
  void StartRound(RaftRole role);
  void PostponeCampaign(Duration delay);
  void CampaignAfterSuspension();
  Duration GetRetryDelay() const;

  RaftContext& context_;
  RaftRole role_ = RaftRole::kReplica;
  bool is_eligible_ = true;
  MonotonicTime deadline_;
  MonotonicTime suspension_end_;
  MonotonicTime lease_end_;
  SilenceDetector silence_detector_{context_.options.election_timeout};
  Epoch suspension_epoch_;  // The newest epoch whose lease the suspension can support.
  Epoch resigned_epoch_{};
  // Epochs in which this node voted since it last heard from a primary.
  int failed_election_count_ = 0;
  absl::btree_set<NodeId> votes_;  // The nodes that granted the current round.
  // The boot nonce of each voter that refused the current round and needs a donor.
  absl::btree_map<NodeId, uint64_t> damaged_voters_;
};

}  // namespace tallydb

#pragma once

#include "replication/membership/quorum.h"
#include "replication/raft/log_loss.h"

namespace tallydb {

// Decides whether the other voters can repair a log, so that its node may discard the damaged part.
class LogDiscardPolicy {
 public:
  // Without a membership, `other_voter_count` is that of the node's join addresses.
  LogDiscardPolicy(const Membership& membership, NodeId node_id, size_t other_voter_count)
      : is_joint_(membership.IsJoint()),
        own_vote_count_(membership.IsVoter(node_id) ? 1 : 0),
        other_voter_count_(other_voter_count) {}

  // `intact_count` other voters have lost no entries. With `has_donor`, one of them reaches
  // `loss.position_bound`.
  bool AreIntactLogsSufficient(const LogLoss& loss, size_t intact_count, bool has_donor) const {
    // These voters hold every commit despite one old disk. If they have moved, they elect a primary
    // only once this node responds (Quorum::DiscountMovedVoters).
    if (own_vote_count_ > 0 && !is_joint_ && intact_count == other_voter_count_ &&
        other_voter_count_ + 1 >= kMinimumVoterCountForExemption)
      return true;
    return (has_donor && intact_count + own_vote_count_ >= GetMajoritySize()) ||
           (loss.excludes_other_old_disks &&
            intact_count >= Quorum::GetMajoritySize(other_voter_count_));
  }

  // `complete_count` intact voters have also caught up with a primary. They must be a majority, or
  // meet DonorCondition::kOnlyOtherVoter.
  bool AreCompleteLogsSufficient(size_t complete_count) const {
    return complete_count >= std::min(GetMajoritySize(), other_voter_count_);
  }

 private:
  size_t GetMajoritySize() const {
    return Quorum::GetMajoritySize(other_voter_count_ + own_vote_count_);
  }

  const bool is_joint_;
  const size_t own_vote_count_;
  const size_t other_voter_count_;
};

}  // namespace tallydb

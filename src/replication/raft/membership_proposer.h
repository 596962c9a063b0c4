#pragma once

#include "replication/raft/replica_set.h"

namespace tallydb {

// Starts the primary's membership changes, one at a time. membership_change.h computes them.
class MembershipProposer {
 public:
  MembershipProposer(RaftContext& context, ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {}

  // Starts a change to `target`, which is not joint.
  Status ProposeMembership(Membership target);
  void HandleMembershipQuery(const wire::Message& message);
  void HandleMembershipAppended();
  // Call when the commit index has advanced while a membership was uncommitted.
  void HandleCommit();
  void HandleHeartbeat() { AppendAutomaticMembership(); }
  bool IsMembershipChanging() const;

 private:
  bool CanAppendMembership() const;
  void AppendAutomaticMembership();
  Status AppendNextMembership(Membership target);

  RaftContext& context_;
  ReplicaSet& replicas_;
  bool has_unappended_membership_ = false;
};

}  // namespace tallydb

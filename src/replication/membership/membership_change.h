#pragma once

// Computes the next membership. Each result differs from its input by at most one voter.

#include <optional>
#include <span>

#include "replication/membership/membership.h"
#include "replication/raft/raft_context.h"
#include "replication/raft/replica_progress.h"

namespace tallydb {

// Adds or updates `member`. A node that is not a voter yet becomes at most kJoiningVoter.
Result<Membership> MakeMembershipWith(Membership membership, Member member, NodeId primary_id);

Result<Membership> MakeMembershipWithout(Membership membership, NodeId id, NodeId primary_id);

// Promotes a joining member that holds `recent_commit_index`, or else removes a member whose peer
// address now belongs to another one.
std::optional<Membership> FindAutomaticMembershipChange(const RaftContext& context,
                                                        std::span<const ReplicaProgress> replicas,
                                                        LogIndex recent_commit_index);

}  // namespace tallydb

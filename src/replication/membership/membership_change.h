#pragma once

// Computes membership changes. A target membership is never joint; MakeNextMembership turns it into
// an entry.

#include <optional>
#include <span>

#include "replication/membership/membership.h"
#include "replication/raft/raft_context.h"
#include "replication/raft/replica_progress.h"

namespace tallydb {

// Returns the member to add for a join request. A node at the peer address of a member has lost
// that member's disk, so it gets that member's role instead of the requested one.
Member InheritMemberRole(const Membership& membership, Member requested);

// Adds or updates `member`. A node that is not a voter yet becomes at most kJoiningVoter. One
// without a zone gets that of the member at its peer address.
Result<Membership> MakeMembershipWith(Membership membership, Member member, NodeId primary_id);

// Admits the sender of a join request. An additional voter that CheckZoneLayoutChange refuses
// becomes a non-voter. Fails for an additional log-only voter beside too few full ones.
Result<Membership> MakeMembershipForJoin(const Membership& membership, Member requested,
                                         NodeId primary_id);

Result<Membership> MakeMembershipWithout(Membership membership, NodeId id, NodeId primary_id);

Result<Membership> MakeMembershipWithZones(Membership membership, const ZoneAssignments& zones);

Membership MakeMembershipWithAddresses(Membership membership, const Member& moved);

// Returns the first that is due: the end of a joint membership; the primary's new addresses; the
// promotion of a joining member that holds `recent_commit_index`, in place of its predecessor; the
// removal of a non-voter whose peer address now belongs to another member.
std::optional<Membership> FindAutomaticMembershipChange(const RaftContext& context,
                                                        std::span<const ReplicaProgress> replicas,
                                                        LogIndex recent_commit_index);

// Returns the content of the entry that follows `current` on the way to `target`: a joint
// membership if their voters differ.
Result<Membership> MakeNextMembership(const Membership& current, Membership target,
                                      LogIndex next_index);

}  // namespace tallydb

#include "replication/membership/membership_change.h"

#include <algorithm>
#include <utility>

#include "replication/membership/apply_quorum.h"
#include "replication/membership/failure_tolerance.h"

namespace tallydb {
namespace {

Status MakePrimaryChangeError(NodeId primary_id) {
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "node {} is the primary and must remain a voter", primary_id)
      .WithHint("Promote another node first.");
}

void EraseMember(Membership& membership, NodeId id) {
  std::erase_if(membership.members, [id](const Member& member) { return member.id == id; });
}

void CancelPromotion(Member& member) {
  member.role = MemberRole::kNonVoter;
  member.predecessor_id = NodeId{};
}

// Cancels each `member replace` of `voter`. A node at its address has only lost its disk.
void CancelReplacements(Membership& membership, const Member& voter) {
  for (Member& other : membership.members) {
    if (other.predecessor_id == voter.id && other.peer_address != voter.peer_address)
      CancelPromotion(other);
  }
}

// Updates the members of `target` after `moved`, which is one of them, has left `old_address`.
void ApplyAddressChange(Membership& target, Member& moved, std::string_view old_address) {
  target.has_address_change = true;
  for (Member& other : target.members) {
    if (other.peer_address == moved.peer_address) {
      other.is_address_reassigned = other.id != moved.id;
    } else if (other.peer_address == old_address) {
      other.is_address_reassigned = false;
      // The voter still has its disk, so the node at its old address is not its successor.
      if (other.predecessor_id == moved.id) CancelPromotion(other);
      // Only the shared address made `moved` a successor.
      if (moved.predecessor_id == other.id) CancelPromotion(moved);
    }
  }
}

Membership MakeFinalMembership(Membership membership) {
  membership.former_voter_ids.clear();
  std::erase_if(membership.members,
                [](const Member& member) { return member.role == MemberRole::kLeavingVoter; });
  return membership;
}

// True if a voter of the joint membership's former set can miss that entry, and can run release
// 0.3.0. As a candidate, it would count the vote of an old disk.
bool CanFormerVoterCountOldDisk(const RaftContext& context,
                                std::span<const ReplicaProgress> replicas) {
  const Membership& joint = context.log.GetMembership();
  return joint.group_format < GroupFormat::kVersion4 &&
         Quorum::DependsOnConfirmation(joint.former_voter_ids.size()) &&
         std::ranges::any_of(replicas, [&](const ReplicaProgress& replica) {
           return std::ranges::count(joint.former_voter_ids, replica.member.id) > 0 &&
                  replica.supported_group_format < GroupFormat::kVersion4 &&
                  replica.durable_position.index < context.log.GetMembershipIndex();
         });
}

// A successor that names no voter replaces the one at its address, if there is one.
NodeId FindPredecessorId(const Membership& membership, const Member& successor) {
  if (membership.IsVoter(successor.predecessor_id)) return successor.predecessor_id;
  const auto voter = std::ranges::find_if(membership.members, [&](const Member& member) {
    return member.IsVoter() && member.peer_address == successor.peer_address;
  });
  return voter != membership.members.end() ? voter->id : successor.predecessor_id;
}

// True if `successor` can vote before its seed ends, because it replaces no usable engine.
bool CanVoteDuringSeed(const RaftContext& context, std::span<const ReplicaProgress> replicas,
                       const Member& successor) {
  const Membership& membership = context.log.GetMembership();
  const NodeId predecessor_id = FindPredecessorId(membership, successor);
  const auto is_other_rebuilding_voter = [&](const ReplicaProgress& replica) {
    return replica.member.IsVoter() && replica.member.id != predecessor_id &&
           replica.apply_progress.is_rebuilding;
  };
  // Without log-only voters, the writers can proceed beside only one rebuilding voter.
  const bool is_vote_useful = membership.HasLogOnlyVoter() ||
                              (membership.group_format >= GroupFormat::kVersion4 &&
                               membership.GetVoterCount() >= kMinimumVoterCountForRebuildingVoter &&
                               !context.apply_progress.is_rebuilding &&
                               std::ranges::none_of(replicas, is_other_rebuilding_voter));
  return is_vote_useful && std::ranges::any_of(replicas, [&](const ReplicaProgress& replica) {
           return replica.member.id == predecessor_id && replica.member.IsVoter() &&
                  (replica.ReportsNoEngine() ||
                   context.now > replica.last_response_time + context.options.election_timeout);
         });
}

bool IsReadyForPromotion(const RaftContext& context, std::span<const ReplicaProgress> replicas,
                         const ReplicaProgress& replica, LogIndex recent_commit_index) {
  return replica.member.role == MemberRole::kJoiningVoter && replica.HasCaughtUp() &&
         (!replica.apply_progress.is_rebuilding || replica.member.is_log_only ||
          CanVoteDuringSeed(context, replicas, replica.member)) &&
         replica.durable_position.index >= recent_commit_index &&
         context.now < replica.last_response_time + 2 * context.GetHeartbeatInterval();
}

// The send time of the last request that `replica` answered. A response can arrive long after its
// sender was erased.
MonotonicTime GetLastRunningTime(const RaftContext& context, const ReplicaProgress& replica) {
  return replica.boot_nonce == 0 ? MonotonicTime::min()
                                 : replica.lease_expiry - context.GetLeaseDuration();
}

// True if `successor` was running at the address of `replica` long after `replica` last responded.
bool IsReplacedBy(const RaftContext& context, const ReplicaProgress& replica,
                  const Member& successor, MonotonicTime successor_running_time) {
  return successor.id != replica.member.id &&
         successor.peer_address == replica.member.peer_address &&
         successor_running_time > replica.last_response_time + context.options.election_timeout;
}

// Makes `successor` a voter in place of its predecessor, or of the voter that had its address.
// Returns nullopt while that voter can still be the one that runs there.
std::optional<Membership> MakePromotion(const RaftContext& context,
                                        std::span<const ReplicaProgress> replicas,
                                        const ReplicaProgress& successor) {
  Membership membership = context.log.GetMembership();
  const std::string& address = successor.member.peer_address;
  const NodeId predecessor_id = FindPredecessorId(membership, successor.member);
  const Member* predecessor = membership.FindMember(predecessor_id);
  const std::string predecessor_address = predecessor != nullptr ? predecessor->peer_address : "";
  // Its engine can return, and is then one more copy of the data.
  const bool keeps_predecessor = predecessor != nullptr && predecessor_address != address &&
                                 !predecessor->is_log_only && !successor.member.is_log_only &&
                                 successor.apply_progress.is_rebuilding;
  if (predecessor_address == address) {
    const bool is_replaced = std::ranges::any_of(replicas, [&](const ReplicaProgress& replica) {
      return replica.member.id == predecessor_id &&
             IsReplacedBy(context, replica, successor.member,
                          GetLastRunningTime(context, successor));
    });
    if (!is_replaced) return std::nullopt;
  } else if (predecessor != nullptr && !keeps_predecessor) {
    membership.history.RecordRemoval(*predecessor);
  }
  // Another successor of the same voter would become an additional voter, unless it has `address`.
  for (Member& other : membership.members) {
    if (other.role == MemberRole::kJoiningVoter && other.peer_address != address &&
        predecessor_id != NodeId{} &&
        (other.predecessor_id == predecessor_id || other.peer_address == predecessor_address)) {
      CancelPromotion(other);
    }
    if (predecessor_id != NodeId{} && other.successor_id == predecessor_id &&
        !successor.member.is_log_only)
      other.successor_id = successor.member.id;
    if (keeps_predecessor && other.id == predecessor_id) {
      other.role = MemberRole::kNonVoter;
      other.successor_id = successor.member.id;
    }
  }
  Member& member = *std::ranges::find(membership.members, successor.member.id, &Member::id);
  member.role = MemberRole::kVoter;
  member.predecessor_id = NodeId{};
  if (!keeps_predecessor) EraseMember(membership, predecessor_id);
  return membership;
}

// True if the voter that has replaced `member` during its seed has finished that seed.
bool HasRebuiltSuccessor(const RaftContext& context, std::span<const ReplicaProgress> replicas,
                         const Member& member) {
  if (member.successor_id == context.GetSelfId()) return !context.apply_progress.is_rebuilding;
  return std::ranges::any_of(replicas, [&](const ReplicaProgress& replica) {
    return replica.member.id == member.successor_id && replica.member.IsVoter() &&
           replica.HasCaughtUp() && !replica.apply_progress.is_rebuilding;
  });
}

// True if `replica` does not vote, and another member has joined at its address.
bool IsObsolete(const RaftContext& context, std::span<const ReplicaProgress> replicas,
                const ReplicaProgress& replica) {
  if (replica.member.IsVoter() || replica.member.is_address_reassigned) return false;
  const auto is_successor = [&](const Member& member, MonotonicTime running_time) {
    return IsReplacedBy(context, replica, member, running_time);
  };
  return is_successor(*context.log.GetMembership().FindMember(context.GetSelfId()), context.now) ||
         std::ranges::any_of(replicas, [&](const ReplicaProgress& other) {
           return is_successor(other.member, GetLastRunningTime(context, other));
         });
}

// Returns the member whose disk a new node at `peer_address` has lost: the voter there, or else the
// last admitted member there, or null.
const Member* FindMemberAtAddress(const Membership& membership, std::string_view peer_address) {
  const Member* found = nullptr;
  for (const Member& member : membership.members) {
    if (member.peer_address != peer_address || member.is_address_reassigned) continue;
    found = &member;
    if (member.IsVoter()) break;
  }
  return found;
}

Status CheckPredecessor(const Membership& membership, const Member& member, NodeId primary_id) {
  if (member.predecessor_id == primary_id) return MakePrimaryChangeError(primary_id);
  if (!membership.IsVoter(member.predecessor_id)) {
    return MakeError(StatusCode::kUndefinedObject, "node {} is not a voter", member.predecessor_id);
  }
  if (member.role == MemberRole::kJoiningVoter) return MakeOkStatus();
  return MakeError(StatusCode::kInvalidParameterValue,
                   "node {} cannot replace node {} in the role {}", member.id,
                   member.predecessor_id, GetMemberRoleName(member.role));
}

}  // namespace

Member InheritMemberRole(const Membership& membership, Member requested) {
  const Member* member = FindMemberAtAddress(membership, requested.peer_address);
  if (member == nullptr) return requested;
  const bool is_voter = member->IsVoter() || member->role == MemberRole::kJoiningVoter;
  requested.role = is_voter ? MemberRole::kVoter : MemberRole::kNonVoter;
  const NodeId voter_id = member->IsVoter() ? member->id : member->predecessor_id;
  requested.predecessor_id = membership.IsVoter(voter_id) ? voter_id : NodeId{};
  return requested;
}

Result<Membership> MakeMembershipWith(Membership membership, Member member, NodeId primary_id) {
  if (member.id == NodeId{} || member.peer_address.empty()) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "a member needs a node id and a peer address: id={}, peer_address=\"{}\"",
                     member.id, member.peer_address);
  }
  RETURN_IF_ERROR(CheckZoneName(member.zone));
  if (member.is_log_only) {
    RETURN_IF_ERROR(
        RequireGroupFormat(membership.group_format, GroupFormat::kVersion4, "a log-only member"));
  }
  if (const Member* erased = FindMemberAtAddress(membership, member.peer_address);
      erased != nullptr && member.zone.empty())
    member.zone = erased->zone;
  // A primary of release 0.3.0 would drop the zone.
  if (membership.group_format < GroupFormat::kVersion4) member.zone.clear();
  if (member.role != MemberRole::kNonVoter) {
    member.role = membership.IsVoter(member.id) ? MemberRole::kVoter : MemberRole::kJoiningVoter;
  } else if (member.id == primary_id) {
    return MakePrimaryChangeError(primary_id);
  }
  // A successor that has voted during its seed has the vote of the named node, and is replaced.
  if (const Member* named = membership.FindMember(member.predecessor_id);
      named != nullptr && !named->IsVoter() && membership.IsVoter(named->successor_id))
    member.predecessor_id = named->successor_id == member.id ? NodeId{} : named->successor_id;
  if (member.predecessor_id != NodeId{}) {
    RETURN_IF_ERROR(CheckPredecessor(membership, member, primary_id));
  }
  if (member.role == MemberRole::kNonVoter) CancelReplacements(membership, member);
  if (member.are_only_voter_copies_deleted) {
    // The assertion covers every node that CheckVotersTolerateOldDisk names.
    membership.history.is_incomplete = false;
    membership.history.removed_only_voters.clear();
    for (Member& other : membership.members) {
      if (other.CanHaveOnlyVoterCopy()) other.are_only_voter_copies_deleted = true;
    }
  }
  const auto existing = std::ranges::find(membership.members, member.id, &Member::id);
  if (existing != membership.members.end()) {
    member.InheritOnlyVoterRecord(*existing);
    member.is_log_only |= existing->is_log_only;
    if (!existing->zone.empty()) member.zone = existing->zone;
    *existing = std::move(member);
    return membership;
  }
  if (membership.members.size() == kMaximumMemberCount) {
    // A node that is erased repeatedly before it catches up leaves one identity behind each time.
    const auto predecessor = std::ranges::find_if(membership.members, [&](const Member& other) {
      return !other.IsVoter() && other.peer_address == member.peer_address;
    });
    if (predecessor == membership.members.end()) {
      return MakeError(StatusCode::kProgramLimitExceeded, "a replica group has at most {} members",
                       kMaximumMemberCount);
    }
    membership.members.erase(predecessor);
  }
  membership.history.RecordAdmission(member);
  membership.members.push_back(std::move(member));
  return membership;
}

Result<Membership> MakeMembershipForJoin(const Membership& membership, Member requested,
                                         NodeId primary_id) {
  Member member = InheritMemberRole(membership, std::move(requested));
  ASSIGN_OR_RETURN(Membership target, MakeMembershipWith(membership, member, primary_id));
  // An additional log-only node repeats its request until the full nodes have joined. As a
  // non-voter, it would never get its vote.
  if (member.is_log_only && member.role != MemberRole::kNonVoter &&
      member.predecessor_id == NodeId{})
    RETURN_IF_ERROR(CheckPlannedFullVoterCount(target));
  // The successor of an erased voter restores a failed machine, in whichever zone.
  const Member* predecessor = membership.FindMember(member.predecessor_id);
  if (predecessor == nullptr) predecessor = FindMemberAtAddress(membership, member.peer_address);
  const bool is_successor =
      predecessor != nullptr && (predecessor->is_log_only || !member.is_log_only);
  if (CheckPlannedFullVoterCount(target).IsOk() &&
      (is_successor || CheckZoneLayoutChange(membership, target).IsOk()))
    return target;
  CancelPromotion(member);
  return MakeMembershipWith(membership, std::move(member), primary_id);
}

Result<Membership> MakeMembershipWithout(Membership membership, NodeId id, NodeId primary_id) {
  if (id == primary_id) return MakePrimaryChangeError(primary_id);
  const Member* member = membership.FindMember(id);
  if (member == nullptr) {
    return MakeError(StatusCode::kUndefinedObject, "node {} is not a member", id);
  }
  CancelReplacements(membership, *member);
  // See RecordAdmission: the successor of an erased voter can have been admitted already.
  const auto is_successor = [&](const Member& other) {
    return other.id != id && other.peer_address == member->peer_address &&
           !other.is_address_reassigned && !member->is_address_reassigned;
  };
  if (!member->IsVoter() || std::ranges::none_of(membership.members, is_successor))
    membership.history.RecordRemoval(*member);
  EraseMember(membership, id);
  return membership;
}

Result<Membership> MakeMembershipWithZones(Membership membership, const ZoneAssignments& zones) {
  RETURN_IF_ERROR(RequireGroupFormat(membership.group_format, GroupFormat::kVersion4, "a zone"));
  for (const auto& [id, zone] : zones) {
    RETURN_IF_ERROR(CheckZoneName(zone));
    const auto member = std::ranges::find(membership.members, id, &Member::id);
    if (member == membership.members.end())
      return MakeError(StatusCode::kUndefinedObject, "node {} is not a member", id);
    member->zone = zone;
  }
  return membership;
}

Membership MakeMembershipWithAddresses(Membership membership, const Member& moved) {
  for (Member& member : membership.members) {
    if (member.id != moved.id) continue;
    member.peer_address = moved.peer_address;
    member.sql_address = moved.sql_address;
  }
  return membership;
}

std::optional<Membership> FindAutomaticMembershipChange(const RaftContext& context,
                                                        std::span<const ReplicaProgress> replicas,
                                                        LogIndex recent_commit_index) {
  const Membership& current = context.log.GetMembership();
  if (current.IsJoint()) {
    Membership membership = MakeFinalMembership(current);
    membership.history.is_incomplete |= CanFormerVoterCountOldDisk(context, replicas);
    return membership;
  }
  if (const Member& self = context.options.self;
      !current.FindMember(self.id)->HasAddressesOf(self)) {
    return MakeMembershipWithAddresses(current, self);
  }
  if (current.has_address_change) return current;  // MakeNextMembership clears the flag.
  for (const ReplicaProgress& replica : replicas) {
    if (!IsReadyForPromotion(context, replicas, replica, recent_commit_index)) continue;
    // A log-only node can have to wait for the promotion of a full one.
    std::optional<Membership> membership = MakePromotion(context, replicas, replica);
    if (membership && CheckFullVoterCount(*membership).IsOk()) return membership;
  }
  if (!CheckPlannedFullVoterCount(current).IsOk()) {
    // That promotion has been canceled.
    Membership membership = current;
    for (Member& member : membership.members) {
      if (member.is_log_only && member.role == MemberRole::kJoiningVoter) CancelPromotion(member);
    }
    if (membership != current) return membership;
  }
  for (const Member& member : current.members) {
    if (!HasRebuiltSuccessor(context, replicas, member)) continue;
    Result<Membership> membership = MakeMembershipWithout(current, member.id, context.GetSelfId());
    if (membership.IsOk()) return *std::move(membership);
  }
  for (const ReplicaProgress& replica : replicas) {
    if (!IsObsolete(context, replicas, replica)) continue;
    Membership membership = current;
    EraseMember(membership, replica.member.id);
    return membership;
  }
  return std::nullopt;
}

Result<Membership> MakeNextMembership(const Membership& current, Membership target,
                                      LogIndex next_index) {
  RETURN_IF_ERROR(CheckFullVoterCount(target));
  target.has_address_change = false;
  for (const Member& member : current.members) {
    if (const auto next = std::ranges::find(target.members, member.id, &Member::id);
        next != target.members.end()) {
      if (next->peer_address != member.peer_address)
        ApplyAddressChange(target, *next, member.peer_address);
    } else if (!member.IsVoter() && member.CanHaveOnlyVoterCopy()) {
      target.history.removed_only_voters.push_back(member);  // A voter becomes kLeavingVoter first.
    }
  }
  for (Member& member : target.members) {
    if (std::ranges::count(target.members, member.peer_address, &Member::peer_address) == 1)
      member.is_address_reassigned = false;
  }
  if (current.ListVoterIds() == target.ListVoterIds()) return target;
  target.former_voter_ids = current.ListVoterIds();
  for (const Member& member : current.members) {
    if (member.IsVoter() && target.FindMember(member.id) == nullptr) {
      target.members.emplace_back(member).role = MemberRole::kLeavingVoter;
    }
  }
  if (target.former_voter_ids.size() == 1) {
    Member& only_voter =
        *std::ranges::find(target.members, target.former_voter_ids[0], &Member::id);
    only_voter.only_voter_end_index = next_index;
    only_voter.are_only_voter_copies_deleted = false;
  }
  return target;
}

}  // namespace tallydb

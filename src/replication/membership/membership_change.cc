#include "replication/membership/membership_change.h"

#include <algorithm>
#include <utility>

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

// The replacement of a voter passes through one voter more or one fewer. Of the two, this order
// takes the one that needs no more responding nodes than before.
bool MustRemoveBeforePromotion(const Membership& membership) {
  return membership.GetVoterCount() % 2 == 1;
}

bool IsReadyForPromotion(const RaftContext& context, const ReplicaProgress& replica,
                         LogIndex recent_commit_index) {
  const Membership& membership = context.log.GetMembership();
  const bool replaces_voter = std::ranges::any_of(membership.members, [&](const Member& member) {
    return member.IsVoter() && member.peer_address == replica.member.peer_address;
  });
  return replica.member.role == MemberRole::kJoiningVoter &&
         !(replaces_voter && MustRemoveBeforePromotion(membership)) &&
         replica.catch_up_index != LogIndex{} &&
         replica.durable_position.index >= std::max(recent_commit_index, replica.catch_up_index) &&
         context.now < replica.last_response_time + 2 * context.GetHeartbeatInterval();
}

// True if `successor` was running at the address of `replica` long after `replica` last responded.
bool IsReplacedBy(const RaftContext& context, const ReplicaProgress& replica,
                  const Member& successor, MonotonicTime successor_running_time) {
  const bool keeps_voter_count = !replica.member.IsVoter() || successor.IsVoter() ||
                                 (successor.role == MemberRole::kJoiningVoter &&
                                  MustRemoveBeforePromotion(context.log.GetMembership()));
  return successor.peer_address == replica.member.peer_address && keeps_voter_count &&
         successor_running_time > replica.last_response_time + context.options.election_timeout;
}

}  // namespace

Result<Membership> MakeMembershipWith(Membership membership, Member member, NodeId primary_id) {
  if (member.id == NodeId{} || member.peer_address.empty()) {
    return MakeError(StatusCode::kInvalidParameterValue,
                     "a member needs a node id and a peer address: id={}, peer_address=\"{}\"",
                     member.id, member.peer_address);
  }
  if (member.role != MemberRole::kNonVoter) {
    member.role = membership.IsVoter(member.id) ? MemberRole::kVoter : MemberRole::kJoiningVoter;
  } else if (member.id == primary_id) {
    return MakePrimaryChangeError(primary_id);
  }
  const auto existing = std::ranges::find(membership.members, member.id, &Member::id);
  if (existing != membership.members.end()) {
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
  membership.members.push_back(std::move(member));
  return membership;
}

Result<Membership> MakeMembershipWithout(Membership membership, NodeId id, NodeId primary_id) {
  if (id == primary_id) return MakePrimaryChangeError(primary_id);
  if (membership.FindMember(id) == nullptr) {
    return MakeError(StatusCode::kUndefinedObject, "node {} is not a member", id);
  }
  EraseMember(membership, id);
  return membership;
}

std::optional<Membership> FindAutomaticMembershipChange(const RaftContext& context,
                                                        std::span<const ReplicaProgress> replicas,
                                                        LogIndex recent_commit_index) {
  for (const ReplicaProgress& replica : replicas) {
    if (IsReadyForPromotion(context, replica, recent_commit_index)) {
      Membership membership = context.log.GetMembership();
      std::ranges::find(membership.members, replica.member.id, &Member::id)->role =
          MemberRole::kVoter;
      return membership;
    }
  }
  const Member& primary = *context.log.GetMembership().FindMember(context.GetSelfId());
  for (const ReplicaProgress& replica : replicas) {
    const auto is_successor = [&](const ReplicaProgress& other) {
      // The send time of the last request that it answered. A response can arrive long after its
      // sender was erased.
      return other.boot_nonce != 0 && IsReplacedBy(context, replica, other.member,
                                                   other.lease_expiry - context.GetLeaseDuration());
    };
    if (IsReplacedBy(context, replica, primary, context.now) ||
        std::ranges::any_of(replicas, is_successor)) {
      Membership membership = context.log.GetMembership();
      EraseMember(membership, replica.member.id);
      return membership;
    }
  }
  return std::nullopt;
}

}  // namespace tallydb

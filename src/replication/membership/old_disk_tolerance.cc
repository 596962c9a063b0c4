#include "replication/membership/old_disk_tolerance.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <functional>
#include <set>

namespace tallydb {

std::vector<FormerVoterSet> ListUnconfirmedVoterSets(const RaftContext& context,
                                                     std::span<const ReplicaProgress> replicas) {
  const Membership& membership = context.log.GetMembership();
  std::vector<FormerVoterSet> voter_sets = membership.former_voter_sets;
  if (const size_t voter_count = membership.former_voter_ids.size();
      voter_count > 1 && voter_count % 2 == 1) {
    voter_sets.push_back({context.log.GetMembershipIndex(), voter_count, {}});
    for (const NodeId id : membership.former_voter_ids)
      voter_sets.back().unconfirmed_voters.push_back(*membership.FindMember(id));
  }
  for (FormerVoterSet& voter_set : voter_sets) {
    const auto confirm_member = [&](const Member& member) {
      // If another voter has taken a node's address, that node's return is itself the old disk.
      std::erase_if(voter_set.unconfirmed_voters, [&](const Member& voter) {
        return voter.id == member.id ||
               (membership.IsVoter(member.id) && voter.peer_address == member.peer_address);
      });
    };
    if (context.log.GetDurableIndex() >= voter_set.end_index) confirm_member(context.options.self);
    for (const ReplicaProgress& replica : replicas) {
      if (replica.durable_position.index >= voter_set.end_index) confirm_member(replica.member);
    }
  }
  std::erase_if(voter_sets, std::mem_fn(&FormerVoterSet::IsMajorityPrevented));
  return voter_sets;
}

bool IsVoterHistoryUnknown(const RaftLog& log) {
  // No change precedes the founding membership at index 1.
  return log.GetMembership().can_lack_voter_records && log.GetMembershipIndex() > LogIndex{1};
}

Status CheckVotersTolerateOldDisk(const RaftContext& context,
                                  std::span<const ReplicaProgress> replicas) {
  constexpr StatusCode kCode = StatusCode::kObjectNotInPrerequisiteState;
  const size_t voter_count = context.log.GetMembership().GetVoterCount();
  if (voter_count % 2 == 1)
    return MakeError(kCode, "the number of voters, {}, is odd", voter_count);
  // Any process can have started with an old disk. A vote that it has forgotten is harmless once
  // the other voters have confirmed the epoch in a later round.
  uint64_t required_round = 0;
  for (const ReplicaProgress& replica : replicas) {
    if (replica.member.IsVoter()) required_round = std::max(required_round, replica.catch_up_round);
  }
  for (const ReplicaProgress& replica : replicas) {
    if (!replica.member.IsVoter()) continue;
    if (!replica.HasRespondedSince(context.now - context.options.election_timeout)) {
      return MakeError(kCode, "the voter at {} does not respond", replica.member.peer_address);
    }
    // A voter that lacks the membership could still elect a primary among an odd number of voters.
    if (!replica.HasCaughtUp() || replica.confirmed_round < required_round ||
        replica.durable_position.index < context.log.GetMembershipIndex()) {
      return MakeError(kCode, "the voter at {} has not caught up", replica.member.peer_address);
    }
  }
  std::vector<std::string> risks;  // One assertion covers every kind, so the error names all.
  if (const auto addresses = context.log.GetMembership().ListOnlyVoterCopyAddresses();
      !addresses.empty()) {
    risks.push_back(
        fmt::format("the node at {} was the only voter, and a copy of its disk from that time can "
                    "elect itself. Delete such copies",
                    absl::StrJoin(addresses, " and the node at ")));
  }
  std::set<std::string> unconfirmed_addresses;
  for (const FormerVoterSet& voter_set : ListUnconfirmedVoterSets(context, replicas)) {
    for (const Member& voter : voter_set.unconfirmed_voters)
      unconfirmed_addresses.insert(voter.peer_address);
  }
  if (!unconfirmed_addresses.empty()) {
    risks.push_back(fmt::format(
        "the former voter at {} missed a change of the voters, and can elect a primary together "
        "with an old disk. Remove and erase such nodes",
        absl::StrJoin(unconfirmed_addresses, " and the one at ")));
  }
  if (IsVoterHistoryUnknown(context.log)) {
    risks.emplace_back(
        "a release before 0.3.0 has stored the membership without its history. Erase every removed "
        "voter, and delete every copy of a disk from when its node was the sole voter");
  }
  if (risks.empty()) return MakeOkStatus();
  return MakeError(StatusCode::kDuplicateObject,
                   "{}, then run `tallydb member add --old-copies-deleted` on the primary",
                   absl::StrJoin(risks, ". Also, "));
}

}  // namespace tallydb

#include "replication/membership/old_disk_tolerance.h"

#include <absl/strings/str_join.h>

#include <algorithm>

namespace tallydb {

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
  if (const auto addresses = context.log.GetMembership().ListOnlyVoterCopyAddresses();
      !addresses.empty()) {
    return MakeError(StatusCode::kDuplicateObject,
                     "the node at {} was the only voter, and a copy of its disk from that time can "
                     "elect itself. Delete such copies, then run `tallydb member add "
                     "--old-copies-deleted` on the primary",
                     absl::StrJoin(addresses, " and the node at "));
  }
  return MakeOkStatus();
}

}  // namespace tallydb

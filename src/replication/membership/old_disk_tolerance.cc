#include "replication/membership/old_disk_tolerance.h"

#include <absl/strings/str_join.h>

#include <algorithm>

namespace tallydb {

bool IsVoterHistoryUnknown(const RaftLog& log) {
  // No change precedes the founding membership at index 1.
  return log.GetMembership().history.is_incomplete && log.GetMembershipIndex() > LogIndex{1};
}

Status CheckVotersTolerateOldDisk(const RaftContext& context,
                                  std::span<const ReplicaProgress> replicas) {
  constexpr StatusCode kCode = StatusCode::kObjectNotInPrerequisiteState;
  const size_t voter_count = context.log.GetMembership().GetVoterCount();
  if (voter_count == 1) return MakeError(kCode, "it has one voter");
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
    if (Quorum::DependsOnConfirmation(voter_count) &&
        replica.supported_group_format < GroupFormat::kVersion4) {
      return MakeError(kCode,
                       "the number of voters, {}, is odd, and the voter at {} runs release 0.3.0",
                       voter_count, replica.member.peer_address);
    }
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
  if (IsVoterHistoryUnknown(context.log)) {
    risks.emplace_back(
        "the voters can have changed while a node ran a release before 0.4.0. Erase every removed "
        "voter, and delete every copy of a disk from when its node was the sole voter");
  }
  if (risks.empty()) return MakeOkStatus();
  return MakeError(StatusCode::kDuplicateObject,
                   "{}, then run `tallydb member add --old-copies-deleted` on the primary",
                   absl::StrJoin(risks, ". Also, "));
}

}  // namespace tallydb

#include "replication/membership/failure_tolerance.h"

#include <algorithm>
#include <bit>
#include <set>

#include "replication/membership/apply_quorum.h"
#include "replication/membership/quorum.h"

namespace tallydb {
namespace {

using VoterMask = uint32_t;  // One bit for each index of the list of voters.

// Returns an empty text if the engine of `voter` is current.
std::string_view DescribeEngineLag(const ReplicaStatus& voter) {
  if (voter.apply_progress.is_rebuilding) return "is rebuilding its engine";
  return voter.has_apply_backlog ? "is applying a backlog" : "";
}

// Returns an empty text if the log of `voter` counts for a commit.
std::string_view DescribeUnavailability(const ReplicaStatus& voter, const Membership& membership,
                                        std::span<const ReplicaStatus> voters) {
  if (!voter.is_active || voter.is_unreachable) return "does not respond";
  if (voter.has_lost_entries || voter.needs_seed || !voter.has_caught_up)
    return "has not caught up";
  if (voter.has_log_backlog) return "has not stored the recent entries";
  if (voter.is_disk_stalled) return "has a disk that does not respond";
  if (voter.is_disk_space_low) return "is low on disk space";
  if (!voter.member.is_log_only && membership.HasLogOnlyVoter()) {
    // Such a voter counts for a commit, but cannot restore the data with the other logs.
    if (const std::string_view lag = DescribeEngineLag(voter); !lag.empty()) return lag;
    if (voter.engine_durable_index && std::ranges::any_of(voters, [&](const ReplicaStatus& other) {
          return other.log_start_index > *voter.engine_durable_index;
        }))
      return "has an engine behind the start of another voter's log";
  }
  return voter.has_moved ? "runs at another address" : "";
}

bool HasBrokenLink(const ReplicaStatus& voter, const ReplicaStatus& other) {
  return std::ranges::count(voter.unreachable_voter_ids, other.member.id) > 0 ||
         std::ranges::count(other.unreachable_voter_ids, voter.member.id) > 0;
}

// Returns true if the voters outside `failed_mask` can commit under a primary that reaches them
// all.
bool CanConnectedVotersCommit(VoterMask failed_mask, const Membership& membership,
                              const Quorum& quorum, std::span<const ReplicaStatus> voters) {
  const auto find_survivor = [&](NodeId id) -> const ReplicaStatus* {
    for (size_t index = 0; index < voters.size(); ++index) {
      if (voters[index].member.id == id && (failed_mask >> index & 1) == 0 &&
          DescribeUnavailability(voters[index], membership, voters).empty())
        return &voters[index];
    }
    return nullptr;
  };
  const auto is_confirmed = [&](NodeId id) {
    const ReplicaStatus* voter = find_survivor(id);
    return voter != nullptr && voter->is_confirmed;
  };
  const auto get_progress = [&](NodeId id) -> VoterProgress<bool> {
    const ReplicaStatus* voter = find_survivor(id);
    if (voter == nullptr) return {};
    return {DescribeEngineLag(*voter).empty(), true, voter->apply_progress.is_rebuilding};
  };
  const auto has_engine = [&](const ReplicaStatus& voter) {
    return voter.member.IsFullVoter() && find_survivor(voter.member.id) != nullptr;
  };
  return quorum.HasQuorum([&](NodeId id) { return find_survivor(id) != nullptr; }, is_confirmed) &&
         (membership.HasLogOnlyVoter() ? std::ranges::any_of(voters, has_engine)
                                       : GetMajorityApplyValue(membership, quorum, get_progress));
}

// Any survivor can have the newest log, and then votes for no other. So one that reaches too few
// voters to win counts as failed too, unless the primary survives.
bool CanCommitWithout(VoterMask failed_mask, const Membership& membership, const Quorum& quorum,
                      std::span<const ReplicaStatus> voters) {
  if (!CanConnectedVotersCommit(failed_mask, membership, quorum, voters)) return false;
  for (size_t index = 0; index < voters.size(); ++index) {
    if (voters[index].is_primary && (failed_mask >> index & 1) == 0) return true;
  }
  for (size_t index = 0; index < voters.size(); ++index) {
    if ((failed_mask >> index & 1) != 0) continue;
    VoterMask unreachable_mask = failed_mask;
    for (size_t other = 0; other < voters.size(); ++other) {
      if (HasBrokenLink(voters[index], voters[other])) unreachable_mask |= VoterMask{1} << other;
    }
    if (unreachable_mask != failed_mask &&
        !CanConnectedVotersCommit(unreachable_mask, membership, quorum, voters))
      return CanCommitWithout(failed_mask | VoterMask{1} << index, membership, quorum, voters);
  }
  return true;
}

// Returns the voters after the promotions that `membership` announces.
Membership MakePlannedLayout(const Membership& membership) {
  Membership layout;
  std::ranges::copy_if(membership.members, std::back_inserter(layout.members), &Member::IsVoter);
  for (const Member& member : membership.members) {
    if (member.role != MemberRole::kJoiningVoter) continue;
    std::erase_if(layout.members, [&](const Member& voter) {
      return voter.id == member.predecessor_id || voter.peer_address == member.peer_address ||
             (member.predecessor_id != NodeId{} && voter.predecessor_id == member.predecessor_id);
    });
    layout.members.emplace_back(member).role = MemberRole::kVoter;
  }
  return layout;
}

const Member* FindVoterWithoutZone(const Membership& layout) {
  const auto voter = std::ranges::find(layout.members, std::string(), &Member::zone);
  return voter == layout.members.end() ? nullptr : &*voter;
}

FailureTolerance ComputeLayoutTolerance(const Membership& layout) {
  std::vector<ReplicaStatus> voters;
  voters.reserve(layout.members.size());
  for (const Member& member : layout.members) {
    voters.push_back(
        {.member = member, .is_active = true, .has_caught_up = true, .is_confirmed = true});
  }
  return ComputeFailureTolerance(layout, voters);
}

Status MakeCriticalZoneError(const Membership& layout, const std::string& zone) {
  return MakeError(StatusCode::kCheckViolation,
                   "the group would not survive the loss of zone \"{}\", which has {} of the {} "
                   "voters: a commit needs {}",
                   zone, std::ranges::count(layout.members, zone, &Member::zone),
                   layout.members.size(), Quorum::GetMajoritySize(layout.members.size()));
}

}  // namespace

FailureTolerance ComputeFailureTolerance(const Membership& membership,
                                         std::span<const ReplicaStatus> members) {
  const Quorum quorum(membership);
  std::vector<ReplicaStatus> voters;
  std::set<std::string> zones;
  for (const ReplicaStatus& status : members) {
    if (!quorum.IsVoter(status.member.id)) continue;
    voters.push_back(status);
    if (!status.member.zone.empty()) zones.insert(status.member.zone);
  }
  int stopping_count = std::max(static_cast<int>(voters.size()), 1);
  for (VoterMask mask = 1; mask < VoterMask{1} << voters.size(); ++mask) {
    if (std::popcount(mask) < stopping_count && !CanCommitWithout(mask, membership, quorum, voters))
      stopping_count = std::popcount(mask);
  }
  FailureTolerance tolerance{.machine_count = static_cast<size_t>(stopping_count - 1)};
  for (const std::string& zone : zones) {
    VoterMask mask = 0;
    for (size_t index = 0; index < voters.size(); ++index) {
      const std::string& voter_zone = voters[index].member.zone;
      if (voter_zone == zone || voter_zone.empty()) mask |= VoterMask{1} << index;
    }
    const bool is_tolerated = CanCommitWithout(mask, membership, quorum, voters);
    (is_tolerated ? tolerance.tolerated_zones : tolerance.critical_zones).push_back(zone);
  }
  for (const ReplicaStatus& voter : voters) {
    std::string_view cause = DescribeUnavailability(voter, membership, voters);
    if (cause.empty() && !voter.member.is_log_only) cause = DescribeEngineLag(voter);
    if (cause.empty() && !voter.is_confirmed && quorum.DependsOnConfirmation())
      cause = "is unconfirmed";
    if (cause.empty() && voter.member.zone.empty() && !zones.empty()) cause = "has no zone";
    if (cause.empty()) continue;
    tolerance.causes.push_back(fmt::format("the voter at {} {}", voter.member.peer_address, cause));
  }
  for (size_t index = 0; index < voters.size(); ++index) {
    for (const ReplicaStatus& other : std::span(voters).subspan(index + 1)) {
      if (!HasBrokenLink(voters[index], other)) continue;
      tolerance.causes.push_back(fmt::format("the voters at {} and {} do not reach each other",
                                             voters[index].member.peer_address,
                                             other.member.peer_address));
    }
  }
  return tolerance;
}

Status CheckNoCopyLeavesDuringSeed(const Membership& target,
                                   std::span<const ReplicaStatus> replicas) {
  const auto leaving = std::ranges::find_if(replicas, [&](const ReplicaStatus& replica) {
    return replica.member.IsFullVoter() && !target.IsVoter(replica.member.id) &&
           replica.is_active && !replica.apply_progress.is_rebuilding;
  });
  const auto rebuilding = std::ranges::find_if(replicas, [&](const ReplicaStatus& replica) {
    return replica.member.IsFullVoter() && target.IsVoter(replica.member.id) &&
           (replica.apply_progress.is_rebuilding ||
            (!replica.is_active && replica.fitness == NodeFitness::kUnknown));
  });
  if (leaving == replicas.end() || rebuilding == replicas.end()) return MakeOkStatus();
  return MakeError(StatusCode::kCheckViolation,
                   "the voter at {} has a copy of the tables, but the one at {} {}",
                   leaving->member.peer_address, rebuilding->member.peer_address,
                   rebuilding->apply_progress.is_rebuilding
                       ? "has not finished its seed"
                       : "has not responded to this primary, and can lack one");
}

Status CheckPlannedFullVoterCount(const Membership& membership) {
  return CheckFullVoterCount(MakePlannedLayout(membership));
}

Status CheckZoneLayout(const Membership& membership) {
  const Membership layout = MakePlannedLayout(membership);
  if (FindVoterWithoutZone(layout) != nullptr) return MakeOkStatus();
  const FailureTolerance tolerance = ComputeLayoutTolerance(layout);
  if (tolerance.critical_zones.empty()) return MakeOkStatus();
  return MakeCriticalZoneError(layout, tolerance.critical_zones.front());
}

Status CheckZoneLayoutChange(const Membership& current, const Membership& target) {
  const Membership old_layout = MakePlannedLayout(current);
  const Membership new_layout = MakePlannedLayout(target);
  if (new_layout.HasLogOnlyVoter() &&
      new_layout.GetFullVoterCount() < old_layout.GetFullVoterCount()) {
    return MakeError(StatusCode::kCheckViolation,
                     "the number of voters with a copy of the tables would fall from {} to {}",
                     old_layout.GetFullVoterCount(), new_layout.GetFullVoterCount());
  }
  if (FindVoterWithoutZone(old_layout) != nullptr) return CheckZoneLayout(target);
  if (const Member* voter = FindVoterWithoutZone(new_layout)) {
    return MakeError(StatusCode::kCheckViolation,
                     "the voter at {} would have no zone, although every voter has one now",
                     voter->peer_address);
  }
  const FailureTolerance old_tolerance = ComputeLayoutTolerance(old_layout);
  const FailureTolerance new_tolerance = ComputeLayoutTolerance(new_layout);
  // A critical zone can have a new name, unless it has absorbed a tolerated one.
  const bool permits_new_name =
      !old_tolerance.critical_zones.empty() &&
      new_tolerance.tolerated_zones.size() >= old_tolerance.tolerated_zones.size();
  for (const std::string& zone : new_tolerance.critical_zones) {
    if (std::ranges::count(old_tolerance.tolerated_zones, zone) > 0 ||
        (std::ranges::count(old_tolerance.critical_zones, zone) == 0 && !permits_new_name))
      return MakeCriticalZoneError(new_layout, zone);
  }
  if (new_tolerance.machine_count >= old_tolerance.machine_count) return MakeOkStatus();
  return MakeError(StatusCode::kCheckViolation,
                   "the number of machines that can fail would fall from {} to {}",
                   old_tolerance.machine_count, new_tolerance.machine_count);
}

}  // namespace tallydb

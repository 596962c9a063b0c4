// A replacement that votes during its seed.

#include <algorithm>

#include "group_simulation.h"

namespace tallydb {

void GroupSimulation::RequireProgressDuringSeedOfReplacement() {
  if (!HasConfiguredVoters() || GetPrimaryStatus().membership.GetVoterCount() < 4) return;
  StartLoadOnEqualMachines();
  RequireCommit("before a replacement", kMaximumOutage);
  // Only a purged log makes a seed necessary.
  if (std::ranges::any_of(machines_, [](Machine& machine) {
        return machine.GetNode()->GetStatus().first_log_index <= LogIndex{1};
      }))
    return RequireRecovery();
  Machine& predecessor = *DrawReplicas(/*is_log_only=*/false).front();
  const NodeId predecessor_id = predecessor.GetMember().id;
  Machine& successor = machines_.back().GetMember().IsVoter() ? predecessor : machines_.back();
  successor.RestartWithEmptyDisk(Duration::zero());
  context_.scheduler.RunUntil([&] { return successor.GetProcess() != nullptr; }, kElectionTimeout);
  successor.GetProcess()->StallExecutor("file-download", 6 * kMaximumOutage);
  Member member = successor.GetMember();
  if (&successor != &predecessor) {
    RequireCondition("admit a non-voter", kMaximumOutage,
                     [&] { return FindRole(member.id) == MemberRole::kNonVoter; });
    member.role = MemberRole::kVoter;
    member.predecessor_id = predecessor_id;
    FindPrimary(machines_)->GetNode()->SetMember(member, kMaximumOutage, [](const Status&) {});
    context_.scheduler.RunFor(5 * kElectionTimeout);
    CHECK(FindRole(member.id) != MemberRole::kVoter,
          "{} has no engine, but replaces a healthy voter", successor.GetName());
    predecessor.Crash(CrashKind::kPowerLoss, 1h);
  }
  RequireCondition("promote a replacement during its seed", kMaximumOutage,
                   [&] { return FindRole(member.id) == MemberRole::kVoter; });
  CHECK(&successor == &predecessor || FindRole(predecessor_id) == MemberRole::kNonVoter,
        "{} leaves before the seed of its successor ends", predecessor.GetName());
  CrashOtherVoters(predecessor);
  RequireSteadyCommits("during the seed of a replacement");
  context_.coverage.AddCount(Counter::kFaultsDuringVotingSeeds);

  predecessor.StartAfter(Duration::zero());
  RequireCondition("remove a replaced voter", kRecoveryTimeout, [&] {
    return FindPrimary(machines_) != nullptr &&
           GetPrimaryStatus().membership.FindMember(predecessor_id) == nullptr;
  });
  // The operator adds a removed node again.
  RequireCondition("readmit the replaced machine", kRecoveryTimeout, [&] {
    if (Machine* primary = FindPrimary(machines_); primary != nullptr && &successor != &predecessor)
      primary->GetNode()->SetMember(predecessor.GetMember(), kPollInterval, [](const Status&) {});
    return FindRole(predecessor.GetMember().id).has_value();
  });
  RequireRecovery();
}

std::optional<MemberRole> GroupSimulation::FindRole(NodeId id) {
  if (FindPrimary(machines_) == nullptr) return std::nullopt;
  const Membership membership = GetPrimaryStatus().membership;
  const Member* member = membership.FindMember(id);
  if (membership.IsJoint() || member == nullptr) return std::nullopt;
  return member->role;
}

void GroupSimulation::CrashOtherVoters(const Machine& replaced) {
  const Membership membership = GetPrimaryStatus().membership;
  std::vector<Machine*> voters;
  for (Machine& machine : machines_) {
    if (machine.GetMember().IsVoter() && &machine != &replaced) voters.push_back(&machine);
  }
  // Of three full voters, two more could be the only ones with an engine.
  const bool tolerates_two = membership.HasLogOnlyVoter() && membership.GetFullVoterCount() == 4;
  for (int count = tolerates_two ? 2 : 1; count > 0; --count) {
    std::swap(voters.back(), voters[context_.random.DrawBelow(voters.size())]);
    voters.back()->Crash(CrashKind::kPowerLoss, 2 * kMaximumOutage);
    voters.pop_back();
  }
}

}  // namespace tallydb

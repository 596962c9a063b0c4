#include "membership_faults.h"

#include <algorithm>

#include "fault_schedule.h"

namespace tallydb {

void MembershipFaults::ChangeMembership() {
  Machine* primary = FindPrimary(machines_);
  if (primary == nullptr || (has_old_disk_ && !FindSettledGroup())) return;
  const auto draw_member = [&] {
    return machines_[context_.random.DrawBelow(machines_.size())].GetMember();
  };
  Member member = draw_member();
  const uint64_t choice = context_.random.DrawBelow(6);
  context_.TraceEvent("{} changes member {}: choice={}", primary->GetName(), member.peer_address,
                      choice);
  if (choice == 0)
    return primary->GetNode()->RemoveMember(member.id, election_timeout_, TrackRequest());
  member.role = choice == 1 ? MemberRole::kNonVoter : MemberRole::kVoter;
  if (choice >= 4) member.predecessor_id = draw_member().id;
  primary->GetNode()->SetMember(member, election_timeout_, TrackRequest());
}

void MembershipFaults::RestoreOldDiskAroundChange() {
  std::optional<SettledGroup> group;
  for (int attempt_count = 0; attempt_count < 10 && !(group = FindSettledGroup());
       ++attempt_count) {
    context_.scheduler.RunFor(election_timeout_ / 2);
  }
  if (!group) return;
  if (group->other_voters.size() == 4) return RestoreOldDiskAfterRemoval(*group);
  if (group->other_voters.size() != 3) return;
  if (group->non_voter == nullptr) return RestoreOldDiskAfterFailedRemoval(*group);
  if (context_.random.DrawPercent(60)) return RestoreOldDiskDuringReplacement(*group);
  Member fifth_voter = group->non_voter->GetMember();
  fifth_voter.role = MemberRole::kVoter;
  group->primary->GetNode()->SetMember(fifth_voter, election_timeout_, TrackRequest());
  RestoreOldDiskAroundChange();
}

// The replacement proceeds on as few nodes as it can, and any disk returns at any of its steps.
void MembershipFaults::RestoreOldDiskDuringReplacement(const SettledGroup& group) {
  SeededRandom& random = context_.random;
  Machine& restored = machines_[random.DrawBelow(machines_.size())];
  auto disk = restored.CopyDisk();
  Member successor = group.non_voter->GetMember();
  successor.role = MemberRole::kVoter;
  successor.predecessor_id = group.other_voters[0]->GetMember().id;
  context_.TraceEvent("{} replaces {}", successor.peer_address, group.other_voters[0]->GetName());
  group.primary->GetNode()->SetMember(successor, election_timeout_, TrackRequest());
  context_.scheduler.RunFor(random.DrawDuration({}, election_timeout_ / 5));
  std::vector<Machine*> stopped_machines;
  for (Machine& machine : machines_) {
    if (&machine == &restored) continue;
    if (random.DrawPercent(&machine == group.primary ? 15 : 50)) {
      context_.network.IsolateAddress(machine.GetName());
    } else if (random.DrawPercent(80)) {
      stopped_machines.push_back(&machine);
    }
  }
  context_.scheduler.RunFor(random.DrawDuration({}, 3 * election_timeout_));
  context_.coverage.AddCount(Counter::kOldDisksInReplacements);
  RestoreDisk(restored, std::move(disk), stopped_machines);
}

// Only a deposed primary holds a removal. With the old disk, it has two votes of the three that
// remain.
void MembershipFaults::RestoreOldDiskAfterFailedRemoval(const SettledGroup& group) {
  Machine& restored = *group.other_voters[0];
  auto disk = restored.CopyDisk();
  const CommitNodeStatus old_status = group.primary->GetNode()->GetStatus();
  context_.TraceEvent("{} is isolated, and removes {}", group.primary->GetName(),
                      group.other_voters[2]->GetName());
  context_.network.IsolateAddress(group.primary->GetName());
  group.primary->GetNode()->RemoveMember(group.other_voters[2]->GetMember().id, election_timeout_,
                                         TrackRequest());
  context_.scheduler.RunFor(3 * election_timeout_);
  Machine* primary = FindPrimary(machines_);
  if (primary == nullptr || primary->GetClient()->GetEpoch() <= old_status.epoch ||
      primary->GetNode()->GetStatus().membership != old_status.membership) {
    return context_.network.HealLinks();
  }
  context_.coverage.AddCount(Counter::kOldDisksAfterFailedRemovals);
  RestoreDisk(restored, std::move(disk), {group.other_voters[1], group.other_voters[2]});
}

// The removed fifth voter, and perhaps another, miss the removal. With the old disk, these two are
// a majority of the former five.
void MembershipFaults::RestoreOldDiskAfterRemoval(const SettledGroup& group) {
  Machine& restored = *group.other_voters[0];
  Machine& removed = *group.other_voters[3];
  auto disk = restored.CopyDisk();
  removed.Crash(CrashKind::kKill, 2 * election_timeout_);
  if (context_.random.DrawPercent(50))
    group.other_voters[2]->Crash(CrashKind::kKill, 2 * election_timeout_);
  context_.TraceEvent("{} removes {}", group.primary->GetName(), removed.GetName());
  group.primary->GetNode()->RemoveMember(removed.GetMember().id, election_timeout_, TrackRequest());
  context_.scheduler.RunFor(context_.random.DrawDuration({}, 2 * election_timeout_));
  context_.coverage.AddCount(Counter::kOldDisksAfterRemovals);
  RestoreDisk(restored, std::move(disk), {group.primary, group.other_voters[1]});
}

std::optional<MembershipFaults::SettledGroup> MembershipFaults::FindSettledGroup() {
  SettledGroup group{.primary = FindPrimary(machines_)};
  if (group.primary == nullptr || *pending_request_count_ > 0) return std::nullopt;
  const CommitNodeStatus status = group.primary->GetNode()->GetStatus();
  const Membership& membership = status.membership;
  const bool is_odd_and_unchanging =
      membership.GetVoterCount() % 2 == 1 && !has_old_disk_ &&
      status.old_disk_tolerance.GetCode() != StatusCode::kObjectInUse;
  if (status.role != NodeRole::kPrimary ||
      !(status.old_disk_tolerance.IsOk() || is_odd_and_unchanging) ||
      std::ranges::count(membership.members, MemberRole::kJoiningVoter, &Member::role) > 0) {
    return std::nullopt;
  }
  for (Machine& machine : machines_) {
    if (machine.GetNode() == nullptr) return std::nullopt;
    const CommitNodeStatus other = machine.GetNode()->GetStatus();
    const bool is_current = membership.FindMember(other.node_id) == nullptr
                                ? !other.is_member
                                : other.membership == membership && other.epoch == status.epoch;
    if (!is_current) return std::nullopt;
    std::vector<Machine*>& voters = group.other_voters;
    if (!membership.IsVoter(other.node_id)) {
      group.non_voter = &machine;
    } else if (&machine != group.primary) {
      voters.push_back(&machine);
      std::swap(voters.back(), voters[context_.random.DrawBelow(voters.size())]);
    }
  }
  has_old_disk_ = false;
  return group;
}

void MembershipFaults::RestoreDisk(Machine& machine, std::unique_ptr<SimulatedFileSystem> disk,
                                   const std::vector<Machine*>& stopped_machines) {
  has_old_disk_ = true;
  machine.RestoreOldDisk(std::move(disk), Duration::zero());
  for (Machine* stopped : stopped_machines) stopped->Crash(CrashKind::kKill, 4 * election_timeout_);
  context_.network.HealLinks();
}

StatusCallback MembershipFaults::TrackRequest() {
  ++*pending_request_count_;
  return [&coverage = context_.coverage,
          pending_count = pending_request_count_](const Status& status) {
    --*pending_count;
    if (status.IsOk()) coverage.AddCount(Counter::kMembershipChanges);
  };
}

}  // namespace tallydb

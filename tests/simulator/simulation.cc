#include "simulation.h"

#include <algorithm>

#include "combined_faults.h"
#include "degradation.h"
#include "fault_schedule.h"
#include "group_simulation.h"
#include "zone_simulation.h"

namespace tallydb {
namespace {

// One to five full voters.
class Simulation : GroupSimulation {
 public:
  explicit Simulation(uint64_t seed) : GroupSimulation(seed) {}

  Coverage Run() {
    CreateGroup(/*log_only_count=*/0);
    FaultSchedule faults(context_, machines_, kElectionTimeout);
    RunFaultPhase(faults);
    if (FindPrimary(machines_)->GetNode()->GetStatus().membership.GetVoterCount() >= 3 &&
        context_.random.DrawPercent(30)) {
      RequireProgressDuringMinorityFault(faults);
      faults.HealFaults();
      RequireRecovery();
    }
    if (context_.random.DrawPercent(15)) RequireHandoverOfDegradedPrimary();
    if (context_.random.DrawPercent(5)) RequireNoHandoverUnderSharedFault();
    if (context_.random.DrawPercent(25)) RequireProgressWithStoppedAndDamagedNode(faults);
    if (context_.random.DrawPercent(30)) RequireSafetyWithDamageAndOldDisk();
    if (context_.random.DrawPercent(15)) RequireSafetyOfRepeatedCampaign();
    if (context_.random.DrawPercent(30)) RequireProgressDuringJointMembership(faults);
    if (context_.random.DrawPercent(10)) RequireHandoverOfDegradedSuccessor();
    if (context_.random.DrawPercent(15)) RequireRecoveryFromConsecutiveErasures(faults);
    if (context_.random.DrawPercent(10)) RequireRepairFromLaggingDonor(faults);
    if (machines_.size() == 1) RequireSafetyOfDirectoryCopies();
    if (context_.random.DrawPercent(20)) RequireProgressDuringSeedOfReplacement();
    if (context_.random.DrawPercent(15)) RequireToleranceBesideDegradedVoter(faults);
    if (context_.random.DrawPercent(10)) RequireHandoverOfSaturatedPrimaryOnlyForFault();
    if (context_.random.DrawPercent(5)) RequireHandoverOfEachSlowPrimary();
    return FinishRun();
  }

 private:
  void RequireToleranceBesideDegradedVoter(const FaultSchedule& faults) {
    if (!HasConfiguredVoters() || GetPrimaryStatus().membership.GetVoterCount() < 4 ||
        faults.HasLatentCorruption())
      return;
    StartLoadOnEqualMachines();
    RequireCommit("before a voter is degraded", kMaximumOutage);
    RequireReportedTolerance();
    context_.network.HealLinks();
    for (Machine& machine : machines_) {
      machine.GetDisk().SetAvailableBytes(uint64_t{1} << 40);
      machine.StartAfter(Duration::zero());
    }
    RequireRecovery();
  }

  void RequireProgressDuringMinorityFault(FaultSchedule& faults) {
    const Duration fault_start = context_.scheduler.GetElapsedTime();
    context_.accepts_new_work = true;
    minority_fault_end_ = fault_start + 4 * kMaximumOutage;
    faults.InjectMinorityFault(4 * kMaximumOutage);
    while (context_.scheduler.GetElapsedTime() < fault_start + 2 * kMaximumOutage) {
      RequireCommit("with one faulty machine", kMaximumOutage);
    }
  }

  void RequireHandoverOfDegradedPrimary() {
    StartLoadOnEqualMachines();
    DegradePrimaryAndRequireHandover();
  }

  // The second fault begins before the successor has been healthy for the recovery period.
  void RequireHandoverOfDegradedSuccessor() {
    if (FindPrimary(machines_)->GetNode()->GetStatus().membership.GetVoterCount() < 3) return;
    StartLoadOnEqualMachines();
    SlowDownPrimaryUntilReplacement();
    context_.scheduler.RunFor(context_.random.DrawDuration({}, 10 * kElectionTimeout));
    DegradePrimaryAndRequireHandover();
  }

  // The primary's own load delays most of its log writes. Then its disk delays all of them.
  void RequireHandoverOfSaturatedPrimaryOnlyForFault() {
    if (GetPrimaryStatus().membership.GetVoterCount() < 3) return;
    StartLoadOnEqualMachines();
    Machine& primary = *FindPrimary(machines_);
    const uint64_t initial_count = CountHandovers();
    primary.GetNode()->SetLoad(
        {.is_cpu_saturated = true, .core_count = 1, .cpu_wait = kElectionTimeout / 4});
    for (int period_count = 0; period_count < 10; ++period_count) {
      for (const Duration delay : {kElectionTimeout / 4, Duration()}) {
        primary.GetProcess()->SetTaskDelay("log-write", delay);
        context_.scheduler.RunFor(kElectionTimeout / 2);
      }
    }
    CHECK(CountHandovers() == initial_count, "a primary hands over for its own load:{}",
          DescribeMachines());
    SlowDownPrimaryUntilReplacement();
    primary.GetNode()->SetLoad({});
    RequireRecovery();
  }

  // No load explains the delays, so they cause no hold-down.
  void RequireHandoverOfEachSlowPrimary() {
    if (GetPrimaryStatus().membership.GetVoterCount() < 3) return;
    StartLoadOnEqualMachines();
    for (Machine& machine : machines_) machine.GetNode()->SetLoad({.is_disk_idle = true});
    for (int handover_count = 0; handover_count < 3; ++handover_count) {
      SlowDownPrimaryUntilReplacement();
      context_.scheduler.RunFor(2 * kElectionTimeout);
    }
    RequireRecovery();
  }

  void SlowDownPrimaryUntilReplacement() {
    Machine& primary = *FindPrimary(machines_);
    primary.GetProcess()->SetTaskDelay("log-write", kElectionTimeout / 4);
    RequireReplacement(primary);
    primary.GetProcess()->SetTaskDelay("log-write", Duration());
  }

  void DegradePrimaryAndRequireHandover() {
    Machine& primary = *FindPrimary(machines_);
    if (primary.GetNode()->GetStatus().membership.GetVoterCount() < 3) return;
    const auto kind =
        static_cast<DegradationKind>(context_.random.DrawBelow(ToInteger(DegradationKind::kCount)));
    DegradeMachine(context_, primary, kind, kElectionTimeout, kMaximumOutage + kElectionTimeout);
    RequireReplacement(primary);
    RequireNoHandover();
  }

  void RequireReplacement(const Machine& primary) {
    RequireCondition("replace its degraded primary", kMaximumOutage, [&] {
      return FindPrimary(machines_) != nullptr && FindPrimary(machines_) != &primary;
    });
  }

  void RequireNoHandoverUnderSharedFault() {
    StartLoadOnEqualMachines();
    for (Machine& machine : machines_) {
      DegradeMachine(context_, machine, DegradationKind::kSlowDisk, kElectionTimeout,
                     kMaximumOutage);
    }
    RequireNoHandover();
  }

  uint64_t CountHandovers() {
    uint64_t count = 0;
    for (Machine& machine : machines_)
      count += machine.GetNode()->GetStatus().statistics.handover_count;
    return count;
  }

  // Lasts until the degradations have ended.
  void RequireNoHandover() {
    const uint64_t initial_count = CountHandovers();
    context_.scheduler.RunFor(kMaximumOutage + kElectionTimeout);
    CHECK(CountHandovers() == initial_count, "a primary hands over needlessly:{}",
          DescribeMachines());
    RequireRecovery();
  }

  void RequireProgressWithStoppedAndDamagedNode(FaultSchedule& faults) {
    context_.accepts_new_work = true;
    if (Machine* stopped_machine = faults.StopPrimaryAndCorruptReplica(2 * kRecoveryTimeout)) {
      RequireCommit("with one stopped and one damaged machine", kRecoveryTimeout);
      stopped_machine->StartAfter(Duration::zero());
      RequireRecovery();
    }
  }

  void RequireSafetyOfDirectoryCopies() {
    context_.accepts_new_work = true;
    StartOnlyVoterOnCopies(context_, machines_.front(), kElectionTimeout);
    RequireRecovery();
  }

  void RequireSafetyOfRepeatedCampaign() {
    Machine& primary = *FindPrimary(machines_);
    Machine& successor = machines_[context_.random.DrawBelow(machines_.size())];
    if (!primary.GetNode()->GetStatus().old_disk_tolerance.IsOk()) return;
    context_.accepts_new_work = true;
    RepeatCampaignOnOldDisk(context_, primary, successor, kElectionTimeout);
    RequireRecovery();
  }

  // One machine fails between the two entries of a change, whose former and new voters each
  // tolerate one failure.
  void RequireProgressDuringJointMembership(FaultSchedule& faults) {
    // HealFaults ends no stall, and RequireRecovery cannot see that of an idle thread.
    if (const Duration now = context_.scheduler.GetElapsedTime(); now < minority_fault_end_) {
      context_.scheduler.RunFor(minority_fault_end_ - now);
      RequireCondition("have a primary", kMaximumOutage,
                       [&] { return FindPrimary(machines_) != nullptr; });
    }
    // A replica that has resumed answers each heartbeat of its pause. That backlog blocks a primary
    // with slow threads, which would be a second faulty machine.
    if (FindPrimary(machines_)->GetProcess()->GetMaximumTaskDelay() > kNormalTaskDelay) {
      context_.accepts_new_work = false;
      context_.scheduler.RunFor(2 * kMaximumOutage);
      RequireCondition("have a primary", kMaximumOutage,
                       [&] { return FindPrimary(machines_) != nullptr; });
    }
    CommitNode& primary = *FindPrimary(machines_)->GetNode();
    const Membership membership = primary.GetStatus().membership;
    const Machine& machine = machines_[context_.random.DrawBelow(machines_.size())];
    const auto non_voter =
        std::ranges::find(membership.members, MemberRole::kNonVoter, &Member::role);
    const bool is_demotion = non_voter == membership.members.end();
    if (membership.GetVoterCount() < (is_demotion ? 4 : 3) || !machine.IsInitialMember()) return;
    Member member = is_demotion ? machine.GetMember() : *non_voter;
    member.role = is_demotion ? MemberRole::kNonVoter : MemberRole::kVoter;
    if (member.id != machine.GetMember().id) member.predecessor_id = machine.GetMember().id;
    context_.TraceEvent("the operator changes member {}: role={}, predecessor_id={}",
                        member.peer_address, GetMemberRoleName(member.role), member.predecessor_id);
    context_.accepts_new_work = true;
    primary.SetMember(member, kElectionTimeout, [](const Status&) {});
    const auto is_joint = [&] { return primary.GetStatus().membership.IsJoint(); };
    for (Duration elapsed{}; elapsed < kElectionTimeout && !is_joint(); elapsed += 500us)
      context_.scheduler.RunFor(500us);
    if (is_joint()) {
      context_.coverage.AddCount(Counter::kFaultsInJointMemberships);
      context_.scheduler.RunFor(context_.random.DrawDuration(
          {}, context_.random.DrawPercent(50) ? 1ms : kElectionTimeout / 10));
      if (FindPrimary(machines_) != nullptr) RequireProgressDuringMinorityFault(faults);
      faults.HealFaults();
    }
    RequireRecovery();
  }

  // The checkpoint of the donor precedes the durable point of the engine that it replaces.
  void RequireRepairFromLaggingDonor(const FaultSchedule& faults) {
    if (machines_.size() < 3 || faults.HasLatentCorruption()) return;
    for (Machine& machine : machines_) {
      if (machine.GetRole() != NodeRole::kPrimary && context_.random.DrawPercent(50))
        machine.GetProcess()->StallExecutor("apply", 4 * kElectionTimeout);
    }
    context_.accepts_new_work = true;
    context_.scheduler.RunFor(context_.random.DrawDuration({}, kElectionTimeout));
    Machine& damaged = machines_[context_.random.DrawBelow(machines_.size())];
    damaged.ShutDown(Duration::zero());
    damaged.CorruptFile("engine/image");
    RequireRecovery();
  }

  // The operator erases a second voter as soon as a status omits the first one's former id. The
  // roles can differ from the configured ones by now.
  void RequireRecoveryFromConsecutiveErasures(const FaultSchedule& faults) {
    const Membership membership = FindPrimary(machines_)->GetNode()->GetStatus().membership;
    if (membership.GetVoterCount() < 3 || faults.HasLatentCorruption()) return;
    const auto erase_random_disk = [&] {
      Machine& machine = machines_[context_.random.DrawBelow(machines_.size())];
      const NodeId former_id = machine.GetMember().id;
      machine.RestartWithEmptyDisk(context_.random.DrawDuration({}, kElectionTimeout));
      return former_id;
    };
    context_.accepts_new_work = true;
    const NodeId erased_id = erase_random_disk();
    const auto omits_erased_id = [&](Machine& machine) {
      return machine.GetRole() != NodeRole::kUnavailable &&
             machine.GetNode()->GetStatus().membership.FindMember(erased_id) == nullptr;
    };
    for (Duration elapsed{}; std::ranges::none_of(machines_, omits_erased_id); elapsed += 500us) {
      CHECK(elapsed < kRecoveryTimeout, "the group does not replace node {}:{}", erased_id,
            DescribeMachines());
      // A process with slow threads can fall behind the load, and is rightly not promoted then.
      for (Machine& machine : machines_) {
        if (elapsed >= kMaximumOutage && machine.GetProcess() != nullptr)
          machine.GetProcess()->SetMaximumTaskDelay(kNormalTaskDelay);
      }
      context_.scheduler.RunFor(500us);
    }
    for (Machine& machine : machines_) machine.Crash(CrashKind::kPowerLoss, kElectionTimeout);
    erase_random_disk();
    context_.accepts_new_work = true;
    RequireRecovery();
    const size_t voter_count =
        FindPrimary(machines_)->GetNode()->GetStatus().membership.GetVoterCount();
    CHECK(voter_count == membership.GetVoterCount(), "erasures changed voter_count from {} to {}",
          membership.GetVoterCount(), voter_count);
  }

  Duration minority_fault_end_{};
};

}  // namespace

Coverage RunSimulation(uint64_t seed) {
  Coverage coverage = Simulation(seed).Run();
  if (seed % 4 != 0) return coverage;
  std::ranges::transform(coverage.counts, RunZoneSimulation(seed).counts, coverage.counts.begin(),
                         std::plus());
  return coverage;
}

}  // namespace tallydb

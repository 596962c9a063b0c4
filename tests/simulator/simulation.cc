#include "simulation.h"

#include <algorithm>
#include <deque>

#include "combined_faults.h"
#include "degradation.h"
#include "fault_schedule.h"
#include "machine.h"
#include "simulation_context.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

// Every interval is a tenth of its default, so that a run of seconds has many elections.
constexpr Duration kElectionTimeout = 100ms;
constexpr Duration kFaultPhaseDuration = 25 * kElectionTimeout;
// Longer than the fixed timeouts of calls and downloads.
constexpr Duration kRecoveryTimeout = 180s;
// Covers the disk timeout or the election timeout, and elections with split votes.
constexpr Duration kMaximumOutage = 8 * kElectionTimeout;
constexpr Duration kNormalTaskDelay = kElectionTimeout / 400;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kOperatorDelay = 500 * kPollInterval;

// Small limits make rotation, purge, seeding and reads from disk frequent.
CommitOptions DrawOptions(SeededRandom& random) {
  CommitOptions options{.data_directory = "/data"};
  options.log_segment_size_bytes = uint64_t{4096} << random.DrawBelow(5);
  options.log_retention = random.DrawPercent(60) ? 50ms : 1h;
  options.log_retention_size_bytes = options.log_segment_size_bytes << random.DrawBelow(6);
  options.log_cache_size_bytes = size_t{2048} << random.DrawBelow(8);
  options.apply_worker_count = 1 + random.DrawBelow(4);
  options.mutations_per_worker = 1 + random.DrawBelow(16);
  options.replica_apply_interval = random.DrawDuration({}, 20ms);
  options.group_delay = random.DrawDuration({}, 1ms);
  options.sync_engine_prepare = random.DrawPercent(30);
  options.engine_sync_interval = random.DrawDuration(50ms, 2s);
  options.engine_sync_size_bytes = uint64_t{4096} << random.DrawBelow(8);
  options.maintenance_interval = 50ms;
  options.election_timeout = kElectionTimeout;
  options.maximum_primary_delay = 5ms;
  options.read_lease = random.DrawPercent(60);
  options.disk_timeout = 2 * kElectionTimeout;
  options.reopen_delay = kElectionTimeout;
  options.maximum_apply_lag = 50ms;
  options.maximum_ingestion_batch_bytes = random.DrawPercent(50) ? 0 : random.DrawBelow(8192);
  options.scrub_interval = random.DrawPercent(50) ? 300ms : 24h;
  // A slow seed lasts for several elections, and outlasts the retention of the log.
  if (random.DrawPercent(40)) options.seed_bytes_per_second = 8192 << random.DrawBelow(4);
  return options;
}

class Simulation {
 public:
  explicit Simulation(uint64_t seed) : context_(seed) {}

  // Six voters, of which two or three are log-only. Machine `i` is in zone `i % 3`.
  void RunWithLogOnlyVoters() {
    CreateGroup(/*log_only_count=*/2 + context_.random.DrawBelow(2));
    FaultSchedule faults(context_, machines_, kElectionTimeout);
    RunFaultPhase(faults);
    RequireProgressWithoutTwoMachines();
    for (Machine& machine : machines_) machine.Crash(CrashKind::kPowerLoss, 1h);
    for (Machine& machine : machines_) machine.VerifyDirectory();
  }

  void RunFaultPhase(FaultSchedule& faults) {
    const Duration fault_interval =
        context_.random.DrawDuration(kElectionTimeout, 6 * kElectionTimeout);
    const double transition_percent = 25.0 * static_cast<double>(context_.random.DrawBelow(4));
    while (context_.scheduler.GetElapsedTime() < kFaultPhaseDuration) {
      WaitForNextFault(fault_interval, transition_percent);
      do {
        faults.InjectFault();
      } while (context_.random.DrawPercent(25));
    }
    faults.HealFaults();
    // Pauses, stalls and downtimes end by themselves.
    context_.scheduler.RunFor(4 * kElectionTimeout);
    RequireRecovery();
  }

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
    for (Machine& machine : machines_) machine.Crash(CrashKind::kPowerLoss, 1h);
    for (Machine& machine : machines_) machine.VerifyDirectory();
    context_.coverage.AddCount(Counter::kLostTransactions, context_.history.GetUncommittedCount());
    return context_.coverage;
  }

 private:
  void CreateGroup(size_t log_only_count) {
    SeededRandom& random = context_.random;
    constexpr size_t kVoterCounts[] = {1, 2, 3, 3, 4, 4, 4, 4, 4, 4, 4, 5};
    const size_t voter_count =
        log_only_count > 0 ? 6 : kVoterCounts[random.DrawBelow(std::size(kVoterCounts))];
    const size_t machine_count = voter_count + (random.DrawPercent(35) ? 1 : 0);
    context_.client_interval = random.DrawDuration(2ms, 25ms);
    CommitOptions options = DrawOptions(random);
    context_.uses_read_lease = options.read_lease;
    for (size_t index = 0; index < machine_count; ++index) {
      options.join_addresses.push_back(fmt::format("node{}", index));
    }
    Membership membership;
    for (size_t index = 0; index < machine_count; ++index) {
      options.peer_address = options.join_addresses[index];
      options.member_role = index < voter_count ? MemberRole::kVoter : MemberRole::kNonVoter;
      options.is_log_only = index < voter_count && index >= voter_count - log_only_count;
      membership.members.push_back(machines_.emplace_back(context_, options).GetMember());
    }
    const bool uses_handshake = machine_count > 1 && random.DrawPercent(25);
    for (Machine& machine : machines_) {
      if (uses_handshake) {
        machine.InitializeForHandshake();
      } else {
        machine.InitializeDirectory(membership);
      }
      machine.StartAfter(random.DrawDuration({}, 5ms));
    }
  }

  // Waits for a random time or, in `transition_percent` of the calls, until just after the next
  // step of an election or a membership change.
  void WaitForNextFault(Duration maximum_delay, double transition_percent) {
    SeededRandom& random = context_.random;
    if (!random.DrawPercent(transition_percent)) {
      return context_.scheduler.RunFor(random.DrawDuration({}, maximum_delay));
    }
    const uint64_t target_count = context_.monitor.GetTransitionCount() + 1 + random.DrawBelow(5);
    context_.scheduler.RunUntil(
        [&] { return context_.monitor.GetTransitionCount() >= target_count; }, maximum_delay);
    context_.scheduler.RunFor(random.DrawDuration({}, random.DrawPercent(50) ? 0ms : 3ms));
  }

  // Without faults the group commits again, every open prepare can be decided, and every machine
  // becomes a member and shows the last transaction.
  void RequireRecovery() {
    RequireCommit("after the faults ended", kRecoveryTimeout);
    context_.accepts_new_work = false;
    RequireCondition("converge", kRecoveryTimeout,
                     [&] { return ReadmitMachines() && IsConverged() && AreChunksDeleted(); });
  }

  void RequireProgressDuringMinorityFault(FaultSchedule& faults) {
    const Duration fault_start = context_.scheduler.GetElapsedTime();
    context_.accepts_new_work = true;
    faults.InjectMinorityFault(4 * kMaximumOutage);
    while (context_.scheduler.GetElapsedTime() < fault_start + 2 * kMaximumOutage) {
      RequireCommit("with one faulty machine", kMaximumOutage);
    }
  }

  void RequireProgressWithoutTwoMachines() {
    if (FindPrimary(machines_)->GetNode()->GetStatus().membership.GetVoterCount() != 6) return;
    StartLoadOnEqualMachines();
    RequireCommit("before two machines fail", kMaximumOutage);
    Machine* primary = FindPrimary(machines_);
    if (primary == nullptr) return RequireRecovery();
    Machine& other = machines_[context_.random.DrawBelow(machines_.size())];
    for (Machine* machine : {primary, &other})
      machine->Crash(CrashKind::kPowerLoss, 2 * kMaximumOutage);
    RequireCommit("without two machines", kMaximumOutage);
    context_.scheduler.RunFor(2 * kMaximumOutage);
    RequireRecovery();
  }

  // A process that has drawn slow threads is itself a degraded primary.
  void StartLoadOnEqualMachines() {
    for (Machine& machine : machines_) machine.GetProcess()->SetMaximumTaskDelay(kNormalTaskDelay);
    // A handover that the slow threads have caused can still be draining, for two timeouts.
    context_.scheduler.RunFor(3 * kElectionTimeout);
    // Ends the hold-down that follows a handover.
    context_.scheduler.RunFor(11 * kElectionTimeout);
    context_.accepts_new_work = true;
  }

  void RequireHandoverOfDegradedPrimary() {
    StartLoadOnEqualMachines();
    DegradePrimaryAndRequireHandover();
  }

  // The second fault begins before the successor has been healthy for the recovery period.
  void RequireHandoverOfDegradedSuccessor() {
    if (FindPrimary(machines_)->GetNode()->GetStatus().membership.GetVoterCount() < 3) return;
    StartLoadOnEqualMachines();
    Machine& primary = *FindPrimary(machines_);
    primary.GetProcess()->SetTaskDelay("log-write", kElectionTimeout / 4);
    RequireReplacement(primary);
    primary.GetProcess()->SetTaskDelay("log-write", Duration());
    context_.scheduler.RunFor(context_.random.DrawDuration({}, 10 * kElectionTimeout));
    DegradePrimaryAndRequireHandover();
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

  // Lasts until the degradations have ended.
  void RequireNoHandover() {
    const auto count_handovers = [&] {
      uint64_t count = 0;
      for (Machine& machine : machines_)
        count += machine.GetNode()->GetStatus().statistics.handover_count;
      return count;
    };
    const uint64_t initial_count = count_handovers();
    context_.scheduler.RunFor(kMaximumOutage + kElectionTimeout);
    CHECK(count_handovers() == initial_count, "a primary hands over needlessly:{}",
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

  void RequireSafetyWithDamageAndOldDisk() {
    const CommitNodeStatus status = FindPrimary(machines_)->GetNode()->GetStatus();
    const bool has_configured_roles = std::ranges::all_of(machines_, [&](const Machine& machine) {
      return status.membership.IsVoter(machine.GetMember().id) == machine.GetMember().IsVoter();
    });
    if (!status.old_disk_tolerance.IsOk() || !has_configured_roles) return;
    context_.accepts_new_work = true;
    has_old_disk_beside_damage_ = true;
    restored_machine_ = &InjectDamageBesideOldDisk(context_, machines_, kElectionTimeout);
    RequireRecovery();
    restored_machine_ = nullptr;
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

  void RequireCommit(std::string_view circumstances, Duration timeout) {
    const TransactionNumber first_new_number = context_.history.GetNextNumber();
    RequireCondition(fmt::format("commit {}", circumstances), timeout,
                     [&] { return context_.history.GetLastAcknowledged() >= first_new_number; });
  }

  void RequireCondition(std::string_view goal, Duration timeout,
                        absl::FunctionRef<bool()> condition) {
    for (Duration elapsed{}; !condition(); elapsed += kPollInterval) {
      CHECK(elapsed < timeout, "the group does not {}:{}", goal, DescribeMachines());
      if (elapsed == kOperatorDelay && !has_old_disk_beside_damage_)
        AssertNoOldDiskWhereNeeded(context_, machines_);
      if (elapsed % kOperatorDelay == kOperatorDelay / 2)
        ConfirmDisksWhereNeeded(machines_, restored_machine_);
      context_.scheduler.RunFor(kPollInterval);
    }
  }

  // Returns true once the members are exactly the present identities, and no change is in progress.
  bool ReadmitMachines() {
    Machine* primary = FindPrimary(machines_);
    if (primary == nullptr) return false;
    const Membership membership = primary->GetNode()->GetStatus().membership;
    for (const Machine& machine : machines_) {
      const Member* member = membership.FindMember(machine.GetMember().id);
      if (member == nullptr && machine.IsInitialMember()) {
        primary->GetNode()->SetMember(machine.GetMember(), kPollInterval, [](const Status&) {});
      }
      if (member == nullptr || member->role == MemberRole::kJoiningVoter) return false;
    }
    return membership.members.size() == machines_.size() && !membership.IsJoint();
  }

  bool IsConverged() {
    Machine& primary = *FindPrimary(machines_);
    const LogIndex last_index = primary.GetNode()->GetStatus().last_log_index;
    return primary.GetClient()->IsIdlePrimary() &&
           std::ranges::all_of(machines_, [&](Machine& machine) {
             if (!machine.HasCaughtUp()) return false;
             const std::shared_ptr<const ReadView> view = machine.GetNode()->GetReadView();
             const CommitNodeStatus status = machine.GetNode()->GetStatus();
             if (status.is_log_only) return status.applied_index == last_index;
             return view != nullptr && view->applied_index == last_index &&
                    status.last_log_index == last_index && status.recovery.in_doubt_count == 0;
           });
  }

  // A node deletes obsolete chunks after it publishes a view, so only a later view shows that.
  bool AreChunksDeleted() {
    if (std::ranges::none_of(machines_, [](Machine& machine) {
          return !machine.GetMember().is_log_only &&
                 HasChunkRows(*machine.GetNode()->GetReadView());
        }))
      return true;
    static_cast<void>(FindPrimary(machines_)->GetNode()->LogComparisonPoint());
    return false;
  }

  static bool HasChunkRows(const ReadView& view) {
    const auto cursor =
        view.snapshot->OpenCursor(MakeKeyspaceRange(kChunkKeyspace), ScanDirection::kForward);
    const Result<ReadOutcome> outcome = cursor->Advance(ReadTier::kAllowDisk);
    return !outcome.IsOk() || *outcome == ReadOutcome::kFound;
  }

  std::string DescribeMachines() {
    std::string description;
    for (Machine& machine : machines_) {
      if (machine.GetNode() == nullptr) continue;
      const CommitNodeStatus status = machine.GetNode()->GetStatus();
      const std::shared_ptr<const ReadView> view = machine.GetNode()->GetReadView();
      description += fmt::format(
          "\n  {}: role={}, epoch={}, log=[{}, {}], commit={}, applied={}, members={}, voters={}, "
          "in_doubt={}, throttled={}, idle_primary={}, chunk_rows={}, error=\"{}\"",
          machine.GetName(), ToInteger(status.role), status.epoch, status.first_log_index,
          status.last_log_index, status.commit_index, status.applied_index,
          status.membership.members.size(), status.membership.GetVoterCount(),
          status.recovery.in_doubt_count, status.is_throttled, machine.GetClient()->IsIdlePrimary(),
          view != nullptr && HasChunkRows(*view), status.last_error + status.log_loss);
    }
    return description;
  }

  SimulationContext context_;
  std::deque<Machine> machines_;
  bool has_old_disk_beside_damage_ = false;
  const Machine* restored_machine_ = nullptr;  // Has that old disk, until the group has recovered.
};

}  // namespace

Coverage RunSimulation(uint64_t seed) {
  if (seed % 4 == 0) Simulation(seed).RunWithLogOnlyVoters();
  return Simulation(seed).Run();
}

}  // namespace tallydb

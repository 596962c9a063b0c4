#include "zone_simulation.h"

#include <algorithm>
#include <map>

#include "commit/storage/data_directory.h"
#include "group_simulation.h"
#include "replication/membership/failure_tolerance.h"

namespace tallydb {
namespace {

LogIndex GetLogStartIndex(Machine& machine) {
  return machine.GetNode()->GetStatus().first_log_index - 1;
}

LogIndex GetEngineIndex(Machine& machine) {
  return machine.GetNode()->GetStatus().engine_durable_index;
}

class ZoneSimulation : GroupSimulation {
 public:
  explicit ZoneSimulation(uint64_t seed) : GroupSimulation(seed) {}

  Coverage Run() {
    SeededRandom& random = context_.random;
    CreateGroup(/*log_only_count=*/2 + random.DrawBelow(2));
    FaultSchedule faults(context_, machines_, kElectionTimeout);
    RunFaultPhase(faults);
    using Self = ZoneSimulation;
    constexpr void (Self::*kScenarios[])() = {&Self::RequireProgressWithoutTwoMachines,
                                              &Self::RequireProgressWithoutTwoMachines,
                                              &Self::RequireProgressBesideHungEngines,
                                              &Self::RequireElectionOfLogOnlyVoter,
                                              &Self::RequireHandoverWithoutCommit,
                                              &Self::RequireHandoverToEarlierLog,
                                              &Self::RequireLimitedPurge,
                                              &Self::RequireReportOfOutdatedEngine,
                                              &Self::RequireCommittedLogStart,
                                              &Self::RequireElectionOfCurrentEngine};
    for (int count = 0; count < 2 && HasConfiguredVoters() && !faults.HasLatentCorruption();
         ++count) {
      StartScenario();
      const size_t index = random.DrawBelow(std::size(kScenarios));
      context_.TraceEvent("scenario {} starts", index);
      (this->*kScenarios[index])();
      FinishScenario(faults);
    }
    // Few seeds have both the preconditions of this scenario and its draw above.
    if (options_.log_retention_size_bytes == kUnlimitedLogSizeBytes && HasConfiguredVoters() &&
        !faults.HasLatentCorruption() && random.DrawPercent(50)) {
      StartScenario();
      RequireHandoverToEarlierLog();
      FinishScenario(faults);
    }
    if (random.DrawPercent(30)) RequireSafetyWithDamageAndOldDisk();
    if (random.DrawPercent(30) && !faults.HasLatentCorruption())
      RequireProgressDuringSeedOfReplacement();
    if (HasConfiguredVoters() && GetPrimaryStatus().membership.GetFullVoterCount() == 4 &&
        !faults.HasLatentCorruption()) {
      StartScenario();
      AssignZones();
      if (options_.log_retention_size_bytes == kUnlimitedLogSizeBytes && random.DrawPercent(70)) {
        RequireNoSeedOfLastZone();
      } else {
        RequireSurvivalOfZoneLossAfterPurge();
      }
      FinishScenario(faults);
      if (options_.log_retention_size_bytes == kUnlimitedLogSizeBytes && HasConfiguredVoters() &&
          !faults.HasLatentCorruption()) {
        StartScenario();
        AssignZones();
        if (random.DrawPercent(50)) {
          RequireCatchUpFromLogOnlyVoter();
        } else if (random.DrawPercent(60)) {
          RequireSeedAfterStalledLogReads();
        } else {
          RequireCommitsAfterStalledCatchUp();
        }
        FinishScenario(faults);
      }
    }
    if (options_.log_retention_size_bytes == kUnlimitedLogSizeBytes && HasConfiguredVoters() &&
        !faults.HasLatentCorruption() && random.DrawPercent(70)) {
      StartScenario();
      RequireRetainedEngineDuringSeed();
      FinishScenario(faults);
    }
    if (HasConfiguredVoters() && !faults.HasLatentCorruption()) {
      constexpr void (Self::*kLastScenarios[])() = {
          &Self::RequireHandoverToElectableVoter, &Self::RequireElectionBesideFutilePreVotes,
          &Self::RequireCommitsBesideUnelectableFullVoter, &Self::RequireReportedTolerance};
      StartScenario();
      const size_t index = random.DrawBelow(std::size(kLastScenarios));
      context_.TraceEvent("last scenario {} starts", index);
      (this->*kLastScenarios[index])();
      FinishScenario(faults);
    }
    return FinishRun();
  }

 private:
  void StartScenario() {
    StartLoadOnEqualMachines();
    // HealFaults does not end a stall, which would be a further fault of this scenario.
    for (Machine& machine : machines_) {
      if (const Duration duration = machine.GetProcess()->GetRemainingStall();
          duration > Duration())
        context_.scheduler.RunFor(duration);
    }
    RequireCommit("before a scenario", kMaximumOutage);
    primary_ = FindPrimary(machines_);
    full_ = DrawReplicas(/*is_log_only=*/false);
    log_only_ = DrawReplicas(/*is_log_only=*/true);
  }

  void FinishScenario(FaultSchedule& faults) {
    faults.HealFaults();
    for (Machine& machine : machines_) {
      SetDiskFull(machine, false);
      machine.StartAfter(Duration::zero());
    }
    RequireRecovery();
  }

  void RequireProgressWithoutTwoMachines() {
    const uint64_t choice = context_.random.DrawBelow(4);
    for (int count = 0; count < 2; ++count) {
      Machine& machine = count == 0 && context_.random.DrawPercent(50)
                             ? *primary_
                             : machines_[context_.random.DrawBelow(6)];
      if (machine.GetProcess() == nullptr) continue;
      context_.TraceEvent("{} has a lasting fault: choice={}", machine.GetName(), choice);
      if (choice == 0) machine.Crash(CrashKind::kPowerLoss, 1h);
      if (choice == 1) machine.GetProcess()->Pause(2 * kMaximumOutage);
      if (choice == 2) Isolate(machine);
      if (choice == 3) {
        for (const char* name : {"log-write", "prepare", "apply", "maintenance"})
          machine.GetProcess()->StallExecutor(name, 2 * kMaximumOutage);
      }
    }
    RequireSteadyCommits("without two machines");
    context_.coverage.AddCount(Counter::kDoubleFailures);
  }

  void RequireProgressBesideHungEngines() {
    if (full_.size() < 3) return;
    for (Machine* machine : {full_[0], full_[1]})
      machine->GetProcess()->StallExecutor("apply", 2 * kMaximumOutage);
    RequireSteadyCommits("beside two hung engines");
  }

  // Only the primary, one full voter and the log-only voters hold the last commits.
  void RequireElectionOfLogOnlyVoter() {
    Isolate(*full_[0]);
    Isolate(*full_[1]);
    RequireCommit("on the log-only voters", kMaximumOutage);
    RequireCommit("on the log-only voters", kMaximumOutage);
    const bool can_fail_engine = full_.size() == 3 && !CanPurgeLeaveOnlyCopiesOn(*full_[2]);
    FailOver(can_fail_engine ? *full_[2] : *log_only_[0]);
  }

  // A full voter with a backlog must not keep the role, even if it has the newest log.
  void RequireElectionOfCurrentEngine() {
    full_[0]->GetProcess()->StallExecutor("apply", 3 * kMaximumOutage);
    context_.scheduler.RunFor(4 * kElectionTimeout);
    if (full_.size() < 3 ||
        (context_.random.DrawPercent(50) && !IsolateAndWaitForEntry({full_[1], full_[2]})))
      return;
    FailOver(*log_only_[0], /*lagging_machine=*/full_[0]);
  }

  // One log-only voter has the newest log, and a commit needs another one that is behind its start.
  void RequireHandoverWithoutCommit() {
    if (full_.size() < 3) return;
    Isolate(*log_only_[1]);
    SetCriticalDiskSpace(*log_only_[0]);
    if (!WaitForPurge(*log_only_[0], log_only_[1]->GetNode()->GetStatus().last_log_index + 2))
      return;
    SetDiskFull(*log_only_[0], false);
    RequireCommit("with a purged log", kMaximumOutage);
    if (!IsolateAndWaitForEntry({full_[0], full_[1]})) return;
    FailOver(*full_[2]);
    context_.coverage.AddCount(Counter::kHandoversWithoutCommit);
  }

  // The log-only voter with the newest log has purged entries that both remaining engines need.
  void RequireHandoverToEarlierLog() {
    if (full_.size() < 3 || options_.log_retention_size_bytes != kUnlimitedLogSizeBytes) return;
    Isolate(*full_[0]);
    Isolate(*full_[1]);
    SetCriticalDiskSpace(*log_only_[0]);
    if (!WaitForPurge(*log_only_[0], GetPrimaryStatus().last_log_index + 2)) return;
    SetDiskFull(*log_only_[0], false);
    RequireCommit("with a purged log", kMaximumOutage);
    if (!IsolateAndWaitForEntry({log_only_[1]})) return;
    FailOver(*full_[2]);
    context_.coverage.AddCount(Counter::kHandoversToEarlierLogs);
    // With log_retention, the next primary can have purged those entries by now.
    CHECK(options_.log_retention < kMaximumOutage ||
              std::ranges::none_of(
                  std::span(full_).first(2),
                  [](Machine* machine) { return machine->GetNode()->GetStatus().is_rebuilding; }),
          "a voter has discarded an engine that another log continues:{}", DescribeMachines());
  }

  // The primary reaches only one log-only voter, over a faster link than those of the other voters.
  void RequireHandoverToElectableVoter() {
    MemoryNetwork& network = context_.network;
    log_only_[1]->Crash(CrashKind::kPowerLoss, 1h);
    network.SetConditions(
        {.minimum_delay = kElectionTimeout / 25, .maximum_delay = kElectionTimeout / 20});
    network.SetConditionsOf(primary_->GetName(), {});
    for (const Machine& machine : machines_) {
      if (&machine == primary_ || &machine == log_only_[0]) continue;
      network.BlockLink(primary_->GetName(), machine.GetName());
      network.BlockLink(machine.GetName(), primary_->GetName());
    }
    RequireCommit("beside a primary that reaches one log-only voter", 2 * kMaximumOutage);
    network.SetConditionsOf("", {});
    context_.coverage.AddCount(Counter::kPartialPartitions);
  }

  // The messages of the primary and one more voter reach only a third, which has the newest log.
  void RequireElectionBesideFutilePreVotes() {
    for (const Machine& machine : machines_) {
      if (&machine == primary_ || &machine == full_[0] || &machine == full_[1]) continue;
      for (const Machine* sender : {primary_, full_[0]})
        context_.network.BlockLink(sender->GetName(), machine.GetName());
    }
    RequireCommit("beside pre-candidates that reach no quorum", 4 * kElectionTimeout);
    context_.coverage.AddCount(Counter::kPartialPartitions);
  }

  // The full voter with the earlier log reaches only the primary, and the lagging one is distant.
  void RequireCommitsBesideUnelectableFullVoter() {
    if (full_.size() < 3 || options_.log_retention_size_bytes != kUnlimitedLogSizeBytes) return;
    AssignZones();
    if (!PromoteVoterWithPurgedLog()) return;
    const bool is_seed_avoidable =
        HasLatestGroupFormat() && std::ranges::all_of(log_only_, [&](Machine* machine) {
          return GetLogStartIndex(*machine) <= GetEngineIndex(*full_[1]);
        });
    const uint64_t seed_count = full_[1]->GetNode()->GetStatus().statistics.seed_count;
    const Epoch first_epoch = full_[0]->GetNode()->GetStatus().epoch;
    context_.network.HealLinks();
    for (const Machine& machine : machines_) {
      if (&machine == full_[0]) continue;
      context_.network.BlockLink(primary_->GetName(), machine.GetName());
      context_.network.BlockLink(machine.GetName(), primary_->GetName());
    }
    context_.network.SetConditionsOf(full_[1]->GetName(), {.minimum_delay = kElectionTimeout / 10,
                                                           .maximum_delay = kElectionTimeout / 8});
    context_.scheduler.RunFor(2 * kMaximumOutage);
    RequireCommit("beside an unelectable full voter", kMaximumOutage);
    const Epoch epoch = full_[0]->GetNode()->GetStatus().epoch;
    context_.scheduler.RunFor(kMaximumOutage);
    CHECK(full_[0]->GetNode()->GetStatus().epoch == epoch, "the handovers do not end:{}",
          DescribeMachines());
    const CommitNodeStatus status = full_[1]->GetNode()->GetStatus();
    CHECK(!is_seed_avoidable || (epoch == first_epoch && !status.is_rebuilding &&
                                 status.statistics.seed_count == seed_count),
          "the catch-up from a log donor has caused an election or a seed:{}", DescribeMachines());
    context_.network.SetConditionsOf("", {});
    context_.coverage.AddCount(Counter::kPartialPartitions);
  }

  // The logs of the log-only voters must continue the former engine for as long as the seed runs.
  void RequireRetainedEngineDuringSeed() {
    if (full_.size() < 3 || options_.log_retention_size_bytes != kUnlimitedLogSizeBytes ||
        !PromoteVoterWithPurgedLog(/*stops_zone_c=*/false))
      return;
    Machine& lagging = *full_[1];
    LogIndex limit = lagging.GetNode()->GetStatus().last_log_index;
    for (Machine* machine : log_only_) limit = std::max(limit, GetLogStartIndex(*machine));
    lagging.GetProcess()->StallExecutor("file-download", 2 * kMaximumOutage);
    context_.network.HealLinks();
    context_.scheduler.RunFor(kMaximumOutage);
    if (!lagging.GetNode()->GetStatus().seed_progress) return;
    CHECK(*DataDirectory(lagging.GetDisk(), lagging.GetDataDirectory()).HasRetainedCopy(),
          "{} has discarded its engine before the end of its seed", lagging.GetName());
    for (Machine* machine : log_only_) {
      CHECK(GetLogStartIndex(*machine) <= limit,
            "{} has purged entry {}, which the retained engine of {} needs", machine->GetName(),
            GetLogStartIndex(*machine), lagging.GetName());
    }
    context_.coverage.AddCount(Counter::kRetainedEngines);
    if (HasLatestGroupFormat()) RequireReturnToRetainedEngine(lagging);
  }

  // Every other engine is lost during the seed. The node can lose power at any step of its return.
  void RequireReturnToRetainedEngine(Machine& lagging) {
    const DataDirectory directory(lagging.GetDisk(), lagging.GetDataDirectory());
    const LogIndex engine_index = DataDirectory(lagging.GetDisk(), directory.GetRetainedCopyPath())
                                      .ReadDurablePoint()
                                      ->position.index;
    if (std::ranges::all_of(
            log_only_, [&](Machine* machine) { return GetLogStartIndex(*machine) > engine_index; }))
      return;
    for (Machine* machine : {primary_, full_[0], full_[2]})
      machine->Crash(CrashKind::kPowerLoss, 1h);
    lagging.Crash(CrashKind::kPowerLoss, Duration::zero());
    if (context_.random.DrawPercent(70)) {
      lagging.CrashAtOperation(context_.random.DrawBelow(150), CrashKind::kPowerLoss,
                               Duration::zero(), "retained/log");
    }
    RequireCondition("return to the retained engine", 8 * kMaximumOutage, [&] {
      const Result<bool> is_waiting = directory.IsWaitingForSeed();
      return lagging.GetNode() != nullptr && is_waiting.IsOk() && !*is_waiting;
    });
    context_.coverage.AddCount(Counter::kRestoredEngines);
  }

  // Some engines stop syncing, and their nodes stop or keep running.
  void RequireLimitedPurge() {
    SeededRandom& random = context_.random;
    const size_t stopped_count = random.DrawPercent(50) ? 1 : full_.size();
    for (Machine* machine : std::span(full_).first(stopped_count))
      machine->GetProcess()->StallExecutor("maintenance", 2 * kMaximumOutage);
    if (random.DrawPercent(50)) Isolate(*full_[0]);
    Machine& full_disk_machine = random.DrawPercent(50) ? *log_only_[0] : *full_.back();
    SetDiskFull(full_disk_machine, random.DrawPercent(50));
    const std::vector<LogIndex> former_start_indexes = RunAndListLogOrigins(kMaximumOutage);

    std::vector<LogIndex> engine_indexes = {GetEngineIndex(*primary_)};
    for (Machine* machine : full_) engine_indexes.push_back(GetEngineIndex(*machine));
    std::ranges::sort(engine_indexes, std::greater());
    for (size_t index = 0; index < 6; ++index) {
      Machine& machine = machines_[index];
      const bool can_be_forced = &machine == &full_disk_machine ||
                                 options_.log_retention_size_bytes != kUnlimitedLogSizeBytes;
      const LogIndex limit = std::max(former_start_indexes[index],
                                      can_be_forced ? engine_indexes[1] : engine_indexes.back());
      CHECK(GetLogStartIndex(machine) <= limit, "{} has purged entry {}, but engine_indexes={}",
            machine.GetName(), GetLogStartIndex(machine), fmt::join(engine_indexes, ","));
    }
    context_.coverage.AddCount(Counter::kLimitedPurges);
  }

  // Returns the start of each machine's log before any purge during `duration`. A node that falls
  // behind a purge point starts a new log, at or after the end of its former one.
  std::vector<LogIndex> RunAndListLogOrigins(Duration duration) {
    std::vector<LogIndex> origins;
    std::vector<CommitNodeStatus> previous_statuses;
    for (Machine& machine : machines_) {
      origins.push_back(GetLogStartIndex(machine));
      previous_statuses.push_back(machine.GetNode()->GetStatus());
    }
    for (Duration elapsed{}; elapsed < duration; elapsed += kPollInterval) {
      context_.scheduler.RunFor(kPollInterval);
      for (size_t index = 0; index < machines_.size(); ++index) {
        if (machines_[index].GetNode() == nullptr) continue;
        const CommitNodeStatus status = machines_[index].GetNode()->GetStatus();
        const CommitNodeStatus previous = std::exchange(previous_statuses[index], status);
        if (status.first_log_index != previous.first_log_index &&
            status.first_log_index > previous.last_log_index &&
            status.statistics.purged_segment_count <= previous.statistics.purged_segment_count)
          origins[index] = status.first_log_index - 1;
      }
    }
    return origins;
  }

  // Zone a has the primary and full_[0].
  void AssignZones() {
    const ZoneAssignments zones = {
        {primary_->GetMember().id, "a"}, {full_[0]->GetMember().id, "a"},
        {full_[1]->GetMember().id, "b"}, {log_only_[0]->GetMember().id, "b"},
        {full_[2]->GetMember().id, "c"}, {log_only_[1]->GetMember().id, "c"}};
    primary_->GetNode()->SetZones(
        zones, kMaximumOutage, [](const Status&) {}, ToleranceCheck::kRequired);
    RequireCondition("assign the zones", kMaximumOutage, [&] {
      return std::ranges::all_of(log_only_, [&](Machine* machine) {
        const CommitNodeStatus status = machine->GetNode()->GetStatus();
        return std::ranges::all_of(zones, [&](const auto& assignment) {
          return status.membership.FindMember(assignment.first)->zone == assignment.second;
        });
      });
    });
  }

  // Only the two engines of zone a are current while the log-only voters lack space. That zone is
  // then lost.
  void RequireSurvivalOfZoneLossAfterPurge() {
    Isolate(*full_[1]);
    Isolate(*full_[2]);
    RequireSteadyCommits("with the engines of one zone");
    for (Machine* machine : log_only_) SetCriticalDiskSpace(*machine);
    context_.scheduler.RunFor(2 * kElectionTimeout);
    for (Machine* machine : log_only_) SetDiskFull(*machine, false);
    FailOver(*full_[0]);
    context_.coverage.AddCount(Counter::kZoneLossesAfterPurge);
  }

  // Promotes full_[0] after it has purged what the isolated engine of zone b needs, and stops that
  // of zone c. Returns false if the purge does not happen.
  bool PromoteVoterWithPurgedLog(bool stops_zone_c = true) {
    Machine& lagging = *full_[1];
    Machine& purging = *full_[0];
    Isolate(lagging);
    RequireSteadyCommits("without the engine of zone b");
    SetDiskFull(purging, true);
    if (!WaitForPurge(purging, lagging.GetNode()->GetStatus().last_log_index + 2)) return false;
    SetDiskFull(purging, false);
    context_.scheduler.RunFor(2 * kElectionTimeout);  // Until then, it would hand over as unfit.
    if (stops_zone_c) full_[2]->Crash(CrashKind::kPowerLoss, 1h);
    primary_->GetNode()->TransferPrimary(purging.GetMember().id, kMaximumOutage,
                                         [](const Status&) {});
    RequireCondition("promote the voter with the purged log", kMaximumOutage,
                     [&] { return FindPrimary(machines_) == &purging; });
    context_.scheduler.RunFor(2 * kElectionTimeout);
    return true;
  }

  // A commit can need the voter of zone b, if the whole zone c is down.
  void RequireNoSeedOfLastZone() {
    if (!PromoteVoterWithPurgedLog()) return;
    if (context_.random.DrawPercent(50)) log_only_[1]->Crash(CrashKind::kPowerLoss, 1h);
    RequireCatchUpWithoutSeed();
    context_.coverage.AddCount(Counter::kAvoidedSeeds);
  }

  // The former primary is down too, so only log-only voters have the entries.
  void RequireCatchUpFromLogOnlyVoter() {
    if (!HasLatestGroupFormat() || !PromoteVoterWithPurgedLog()) return;
    primary_->Crash(CrashKind::kPowerLoss, 1h);
    // With this delay, the catch-up takes several heartbeat intervals.
    if (context_.random.DrawPercent(50)) {
      context_.network.SetConditionsOf(
          full_[1]->GetName(),
          {.minimum_delay = kElectionTimeout / 10, .maximum_delay = kElectionTimeout / 8});
    }
    RequireCatchUpWithoutSeed();
    context_.network.SetConditionsOf("", {});
    context_.coverage.AddCount(Counter::kLogOnlyCatchUps);
  }

  // The log-only voters cannot read their entries, and a commit needs the voter of zone b.
  void RequireSeedAfterStalledLogReads() {
    if (!PromoteVoterWithPurgedLog()) return;
    primary_->Crash(CrashKind::kPowerLoss, 1h);
    for (Machine* machine : log_only_)
      machine->GetProcess()->StallExecutor("log-read", 4 * kMaximumOutage);
    context_.network.HealLinks();
    RequireCommit("after the timeout of a catch-up", 2 * kMaximumOutage);
    context_.coverage.AddCount(Counter::kStalledCatchUps);
  }

  // The voter of zone b responds, but stores no entry. The former primary cannot take over, because
  // it is unfit. The four other voters must commit again.
  void RequireCommitsAfterStalledCatchUp() {
    if (!PromoteVoterWithPurgedLog()) return;
    primary_->GetProcess()->StallExecutor("apply", 4 * kMaximumOutage);
    context_.scheduler.RunFor(3 * kElectionTimeout);
    full_[1]->GetProcess()->StallExecutor("log-write", 4 * kMaximumOutage);
    context_.network.HealLinks();
    context_.scheduler.RunFor(kMaximumOutage);
    RequireSteadyCommits("after a stalled catch-up");
    context_.coverage.AddCount(Counter::kStalledCatchUps);
  }

  void RequireCatchUpWithoutSeed() {
    Machine& lagging = *full_[1];
    context_.network.HealLinks();
    const LogIndex index = GetLogStartIndex(*full_[0]);
    RequireCondition("continue the engine of zone b", 2 * kMaximumOutage, [&] {
      const CommitNodeStatus status = lagging.GetNode()->GetStatus();
      CHECK(!status.is_rebuilding, "{} has discarded the last engine outside zone a:{}",
            lagging.GetName(), DescribeMachines());
      return status.applied_index > index;
    });
    RequireSteadyCommits("after a handover to an earlier log");
  }

  void RequireReportOfOutdatedEngine() {
    full_[0]->GetProcess()->StallExecutor("maintenance", 3 * kMaximumOutage);
    SetCriticalDiskSpace(*log_only_[0]);
    if (!WaitForPurge(*log_only_[0], GetEngineIndex(*full_[0]) + 1)) return;
    // Low disk space would lower the tolerance by itself.
    SetDiskFull(*log_only_[0], false);
    context_.scheduler.RunFor(2 * kElectionTimeout);
    CommitNodeStatus status = GetPrimaryStatus();
    status.replicas.push_back({.member = *status.membership.FindMember(status.node_id),
                               .is_active = true,
                               .has_caught_up = true,
                               .is_confirmed = true});
    CHECK(ComputeFailureTolerance(status.membership, status.replicas).machine_count < 2,
          "the group reports full tolerance, but the engine of {} is behind the log of {}",
          full_[0]->GetName(), log_only_[0]->GetName());
  }

  // A log-only voter starts a new log beside a primary whose last entries are replaced afterwards.
  void RequireCommittedLogStart() {
    Machine& lagging = *log_only_[0];
    Isolate(lagging);
    if (!WaitForPurge(*primary_, lagging.GetNode()->GetStatus().last_log_index + 2)) return;
    std::vector<Machine*> others(log_only_.begin() + 1, log_only_.end());
    std::ranges::copy(full_, std::back_inserter(others));
    if (!IsolateAndWaitForEntry(others)) return;
    context_.network.HealLinks();
    for (Machine* machine : others) Isolate(*machine);
    context_.scheduler.RunFor(kElectionTimeout / 2);
    const CommitNodeStatus status = primary_->GetNode()->GetStatus();
    CHECK(GetLogStartIndex(lagging) <= status.commit_index,
          "the log of {} starts after entry {}, but commit_index={}", lagging.GetName(),
          GetLogStartIndex(lagging), status.commit_index);
    FailOver(lagging);
  }

  void Isolate(Machine& machine) {
    context_.TraceEvent("{} is isolated", machine.GetName());
    context_.network.IsolateAddress(machine.GetName());
  }

  static void SetDiskFull(Machine& machine, bool is_full) {
    machine.GetDisk().SetAvailableBytes(is_full ? 0 : uint64_t{1} << 40);
  }

  // Forces purges. With a full disk, a log-only voter would accept no entry that it could purge.
  static void SetCriticalDiskSpace(Machine& machine) {
    machine.GetDisk().SetAvailableBytes(32 << 20);
  }

  // Returns false if the load does not fill a segment in time, or the primary changes.
  bool WaitForPurge(Machine& machine, LogIndex index) {
    for (Duration elapsed{}; elapsed < 2 * kMaximumOutage; elapsed += kPollInterval) {
      if (FindPrimary(machines_) != primary_) return false;
      if (GetLogStartIndex(machine) >= index) return true;
      context_.scheduler.RunFor(kPollInterval);
    }
    return false;
  }

  // Returns true once the connected voters hold an entry that `machines` lack.
  bool IsolateAndWaitForEntry(const std::vector<Machine*>& machines) {
    for (Machine* machine : machines) Isolate(*machine);
    context_.scheduler.RunFor(kElectionTimeout / 5);
    return FindPrimary(machines_) == primary_ &&
           std::ranges::all_of(machines, [&](Machine* machine) {
             return machine->GetNode()->GetStatus().last_log_index <
                    GetPrimaryStatus().last_log_index;
           });
  }

  // A log above its size limit loses the entries that two engines have synced. True if the primary
  // and `second_machine` are those two for an entry that no other full voter has.
  bool CanPurgeLeaveOnlyCopiesOn(Machine& second_machine) {
    if (options_.log_retention_size_bytes == kUnlimitedLogSizeBytes ||
        second_machine.GetMember().is_log_only)
      return false;
    const LogIndex index = std::min(GetEngineIndex(*primary_), GetEngineIndex(second_machine));
    return std::ranges::all_of(full_, [&](Machine* machine) {
      return machine == &second_machine || machine->GetNode()->GetStatus().last_log_index < index;
    });
  }

  // The four other voters must resume the commits, without waiting for a seed.
  void FailOver(Machine& second_machine, const Machine* lagging_machine = nullptr) {
    for (Machine* machine : {primary_, &second_machine}) machine->Crash(CrashKind::kPowerLoss, 1h);
    context_.network.HealLinks();
    const TransactionNumber first_new_number = context_.history.GetNextNumber();
    std::map<Epoch, Duration> election_times;
    RequireCondition("commit after the loss of the primary and another voter", 2 * kMaximumOutage,
                     [&] {
                       const Duration now = context_.scheduler.GetElapsedTime();
                       for (Machine& machine : machines_) {
                         if (machine.GetNode() == nullptr ||
                             (!machine.GetMember().is_log_only && &machine != lagging_machine))
                           continue;
                         // The disk timeout also ends its epoch, but takes five election timeouts
                         // by default.
                         const CommitNodeStatus status = machine.GetNode()->GetStatus();
                         CHECK(status.primary_id != status.node_id ||
                                   now < election_times.emplace(status.epoch, now).first->second +
                                             kElectionTimeout,
                               "the primary {} cannot serve, and does not hand over:{}",
                               machine.GetName(), DescribeMachines());
                       }
                       return context_.history.GetLastAcknowledged() >= first_new_number;
                     });
    context_.coverage.AddCount(Counter::kFailoversWithLaggingVoters);
  }

  // The roles at the start of a scenario.
  Machine* primary_ = nullptr;
  std::vector<Machine*> full_;
  std::vector<Machine*> log_only_;
};

}  // namespace

Coverage RunZoneSimulation(uint64_t seed) { return ZoneSimulation(seed).Run(); }

}  // namespace tallydb

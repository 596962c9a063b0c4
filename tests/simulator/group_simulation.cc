#include "group_simulation.h"

#include <algorithm>

#include "combined_faults.h"
#include "replication/membership/failure_tolerance.h"

namespace tallydb {
namespace {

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

// Returns `missing`, or a demoted full voter that must vote again before the group accepts
// `missing` as a log-only voter.
Member SelectNextMember(const std::deque<Machine>& machines, const Membership& membership,
                        const Member& missing) {
  if (!missing.is_log_only || !missing.IsVoter() ||
      membership.GetFullVoterCount() >= kMinimumFullVoterCount)
    return missing;
  for (const Machine& machine : machines) {
    const Member* member = membership.FindMember(machine.GetMember().id);
    if (member != nullptr && member->role == MemberRole::kNonVoter &&
        machine.GetMember().IsFullVoter())
      return machine.GetMember();
  }
  return missing;
}

}  // namespace

void GroupSimulation::CreateGroup(size_t log_only_count) {
  SeededRandom& random = context_.random;
  constexpr size_t kVoterCounts[] = {1, 2, 3, 3, 4, 4, 4, 4, 4, 4, 4, 5};
  const size_t voter_count =
      log_only_count > 0 ? 6 : kVoterCounts[random.DrawBelow(std::size(kVoterCounts))];
  const size_t machine_count = voter_count + (random.DrawPercent(35) ? 1 : 0);
  context_.client_interval = random.DrawDuration(2ms, 25ms);
  options_ = DrawOptions(random);
  if (log_only_count > 0 && random.DrawPercent(50))
    options_.log_retention_size_bytes = kUnlimitedLogSizeBytes;
  CommitOptions options = options_;
  context_.uses_read_lease = options.read_lease;
  for (size_t index = 0; index < machine_count; ++index) {
    options.join_addresses.push_back(fmt::format("node{}", index));
  }
  Membership membership;
  if (log_only_count > 0 && random.DrawPercent(25))
    membership.group_format = GroupFormat::kVersion4;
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

void GroupSimulation::RunFaultPhase(FaultSchedule& faults) {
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

void GroupSimulation::RequireRecovery() {
  RequireCommit("after the faults ended", kRecoveryTimeout);
  context_.accepts_new_work = false;
  RequireCondition("converge", kRecoveryTimeout,
                   [&] { return ReadmitMachines() && IsConverged() && AreChunksDeleted(); });
}

void GroupSimulation::StartLoadOnEqualMachines() {
  for (Machine& machine : machines_) machine.GetProcess()->SetMaximumTaskDelay(kNormalTaskDelay);
  // A handover that the slow threads have caused can still be draining, for two timeouts.
  context_.scheduler.RunFor(3 * kElectionTimeout);
  // Ends the hold-down that follows a handover.
  context_.scheduler.RunFor(11 * kElectionTimeout);
  context_.accepts_new_work = true;
}

void GroupSimulation::RequireSafetyWithDamageAndOldDisk() {
  if (!GetPrimaryStatus().old_disk_tolerance.IsOk() || !HasConfiguredVoters()) return;
  context_.accepts_new_work = true;
  has_old_disk_beside_damage_ = true;
  restored_machine_ = &InjectDamageBesideOldDisk(context_, machines_, kElectionTimeout);
  RequireRecovery();
  restored_machine_ = nullptr;
}

void GroupSimulation::RequireCommit(std::string_view circumstances, Duration timeout) {
  const TransactionNumber first_new_number = context_.history.GetNextNumber();
  RequireCondition(fmt::format("commit {}", circumstances), timeout,
                   [&] { return context_.history.GetLastAcknowledged() >= first_new_number; });
}

void GroupSimulation::RequireCondition(std::string_view goal, Duration timeout,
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

std::string GroupSimulation::DescribeMachines() {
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

void GroupSimulation::WaitForNextFault(Duration maximum_delay, double transition_percent) {
  SeededRandom& random = context_.random;
  if (!random.DrawPercent(transition_percent)) {
    return context_.scheduler.RunFor(random.DrawDuration({}, maximum_delay));
  }
  const uint64_t target_count = context_.monitor.GetTransitionCount() + 1 + random.DrawBelow(5);
  context_.scheduler.RunUntil([&] { return context_.monitor.GetTransitionCount() >= target_count; },
                              maximum_delay);
  context_.scheduler.RunFor(random.DrawDuration({}, random.DrawPercent(50) ? 0ms : 3ms));
}

bool GroupSimulation::ReadmitMachines() {
  Machine* primary = FindPrimary(machines_);
  if (primary == nullptr) return false;
  const Membership membership = primary->GetNode()->GetStatus().membership;
  for (const Machine& machine : machines_) {
    const Member* member = membership.FindMember(machine.GetMember().id);
    if (member == nullptr && machine.IsInitialMember()) {
      primary->GetNode()->SetMember(SelectNextMember(machines_, membership, machine.GetMember()),
                                    kPollInterval, [](const Status&) {});
    }
    // A member with a successor is about to leave.
    if (member == nullptr || member->role == MemberRole::kJoiningVoter ||
        member->successor_id != NodeId{})
      return false;
  }
  return membership.members.size() == machines_.size() && !membership.IsJoint();
}

bool GroupSimulation::IsConverged() {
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

bool GroupSimulation::AreChunksDeleted() {
  if (std::ranges::none_of(machines_, [](Machine& machine) {
        return !machine.GetMember().is_log_only && HasChunkRows(*machine.GetNode()->GetReadView());
      }))
    return true;
  static_cast<void>(FindPrimary(machines_)->GetNode()->LogComparisonPoint());
  return false;
}

bool GroupSimulation::HasChunkRows(const ReadView& view) {
  const auto cursor =
      view.snapshot->OpenCursor(MakeKeyspaceRange(kChunkKeyspace), ScanDirection::kForward);
  const Result<ReadOutcome> outcome = cursor->Advance(ReadTier::kAllowDisk);
  return !outcome.IsOk() || *outcome == ReadOutcome::kFound;
}

Coverage GroupSimulation::FinishRun() {
  // A skipped scenario can leave the load running, and the logs must have no undecided entry.
  if (context_.accepts_new_work) RequireRecovery();
  for (Machine& machine : machines_) machine.Crash(CrashKind::kPowerLoss, 1h);
  for (Machine& machine : machines_) machine.VerifyDirectory();
  context_.coverage.AddCount(Counter::kLostTransactions, context_.history.GetUncommittedCount());
  return context_.coverage;
}

CommitNodeStatus GroupSimulation::GetPrimaryStatus() {
  Machine* primary = FindPrimary(machines_);
  CHECK(primary != nullptr, "the group has no primary:{}", DescribeMachines());
  return primary->GetNode()->GetStatus();
}

bool GroupSimulation::HasConfiguredVoters() {
  const Membership membership = GetPrimaryStatus().membership;
  return std::ranges::all_of(machines_, [&](const Machine& machine) {
    return membership.IsVoter(machine.GetMember().id) == machine.GetMember().IsVoter();
  });
}

std::vector<Machine*> GroupSimulation::DrawReplicas(bool is_log_only) {
  std::vector<Machine*> replicas;
  for (Machine& machine : machines_) {
    const Member member = machine.GetMember();
    if (!member.IsVoter() || member.is_log_only != is_log_only ||
        &machine == FindPrimary(machines_))
      continue;
    replicas.push_back(&machine);
    std::swap(replicas.back(), replicas[context_.random.DrawBelow(replicas.size())]);
  }
  return replicas;
}

void GroupSimulation::RequireSteadyCommits(std::string_view circumstances) {
  RequireCommit(circumstances, kMaximumOutage);
  const Duration end_time = context_.scheduler.GetElapsedTime() + 3 * kElectionTimeout;
  while (context_.scheduler.GetElapsedTime() < end_time)
    RequireCommit(circumstances, kMaximumOutage);
}

void GroupSimulation::RequireReportedTolerance() {
  SeededRandom& random = context_.random;
  std::vector<Machine*> voters = DrawReplicas(/*is_log_only=*/false);
  std::ranges::copy(DrawReplicas(/*is_log_only=*/true), std::back_inserter(voters));
  Machine& degraded = *voters[random.DrawBelow(voters.size())];
  voters.push_back(FindPrimary(machines_));
  const uint64_t choice = random.DrawBelow(6);
  context_.TraceEvent("{} is degraded: choice={}", degraded.GetName(), choice);
  if (choice == 0) degraded.GetProcess()->StallExecutor("log-write", 4 * kMaximumOutage);
  if (choice == 1) degraded.GetProcess()->StallExecutor("apply", 4 * kMaximumOutage);
  if (choice == 2) degraded.GetDisk().SetAvailableBytes(0);
  if (choice == 3 && HasLatestGroupFormat()) {
    context_.accepts_new_work = false;
    context_.scheduler.RunFor(3 * kElectionTimeout);
    degraded.GetProcess()->StallExecutor("log-write", 4 * kMaximumOutage);
    context_.scheduler.RunFor(6 * kElectionTimeout);
  } else if (choice == 4) {
    degraded.GetProcess()->StallExecutor("apply", 4 * kMaximumOutage);
    RequireSteadyCommits("before a switchover");
    Machine* const former_primary = FindPrimary(machines_);
    former_primary->GetNode()->TransferPrimary(NodeId{}, kElectionTimeout, [](const Status&) {});
    context_.scheduler.RunFor(kElectionTimeout / 2);
    RequireCommit("after a switchover", kMaximumOutage);
  } else if (choice == 5 && HasLatestGroupFormat()) {
    for (const Machine* other : std::span(voters).first(voters.size() - 1)) {
      if (other != &degraded && random.DrawPercent(60))
        context_.network.BlockLink(degraded.GetName(), other->GetName());
    }
    context_.scheduler.RunFor(5 * kElectionTimeout);
  } else {
    const auto get_log_start = [&] { return degraded.GetNode()->GetStatus().first_log_index; };
    LogIndex log_start = get_log_start();
    RequireSteadyCommits("beside a degraded voter");
    // A seed starts a new log, whose lag shows only an election timeout later.
    while (choice == 0 && log_start != get_log_start()) {
      if (degraded.GetProcess()->GetRemainingStall() <= kMaximumOutage + 2 * kElectionTimeout)
        return;
      log_start = get_log_start();
      context_.scheduler.RunFor(2 * kElectionTimeout);
    }
  }

  const CommitNodeStatus status = GetPrimaryStatus();
  context_.accepts_new_work = true;
  const size_t count =
      ComputeFailureTolerance(status.membership, status.ListMemberStatuses()).machine_count;
  for (size_t index = 0; index < count; ++index) {
    std::swap(voters.back(), voters[random.DrawBelow(voters.size())]);
    voters.back()->Crash(CrashKind::kPowerLoss, 1h);
    voters.pop_back();
  }
  RequireSteadyCommits(fmt::format("without the {} voters that its status tolerates", count));
  // Some transactions commit without disk space too.
  const uint64_t error_count = context_.disk_full_error_count;
  context_.scheduler.RunFor(kElectionTimeout);
  CHECK(context_.disk_full_error_count == error_count,
        "commits lack disk space without the {} voters that the status tolerates", count);
  context_.coverage.AddCount(Counter::kToleratedFailures, count);
}

}  // namespace tallydb

#include "fault_schedule.h"

#include <algorithm>
#include <cerrno>

#include "degradation.h"

namespace tallydb {

Machine* FindPrimary(std::deque<Machine>& machines) {
  Machine* primary = nullptr;
  for (Machine& machine : machines) {
    if (machine.GetRole() == NodeRole::kPrimary &&
        (primary == nullptr ||
         machine.GetClient()->GetEpoch() > primary->GetClient()->GetEpoch())) {
      primary = &machine;
    }
  }
  return primary;
}

FaultSchedule::FaultSchedule(SimulationContext& context, std::deque<Machine>& machines,
                             Duration election_timeout)
    : context_(context),
      random_(context.random),
      machines_(machines),
      election_timeout_(election_timeout) {
  using Self = FaultSchedule;
  std::vector<Injector> candidates = {&Self::CrashOneMachine,
                                      &Self::CrashAllMachines,
                                      &Self::RestartReplicas,
                                      &Self::CrashAtDiskOperation,
                                      &Self::CrashDuringRecovery,
                                      &Self::CrashDuringSeed,
                                      &Self::RestartCleanly,
                                      &Self::FailDisk,
                                      &Self::FillDisk,
                                      &Self::DegradeOneMachine,
                                      &Self::PauseProcess,
                                      &Self::StallThread,
                                      &Self::StallThread,
                                      &Self::ShiftWallClock,
                                      &Self::IsolateMachine,
                                      &Self::IsolatePrimaryWithOneReplica,
                                      &Self::BlockRandomLinks,
                                      &Self::DegradeNetwork,
                                      &Self::RefuseConnectionsToPrimary,
                                      &Self::StartSwitchover};
  if (random_.DrawPercent(35)) {
    const uint64_t choice = random_.DrawBelow(3);
    if (choice != 0) injectors_.push_back(&Self::ChangeMembership);
    if (choice != 1) injectors_.push_back(&Self::RestoreOldDiskAroundChange);
    if (choice == 1 && random_.DrawPercent(50)) {
      injectors_.insert(injectors_.end(),
                        {&Self::DamageEngineDuringChange, &Self::DamageDerivedFile});
    }
  } else {
    candidates.insert(
        candidates.end(),
        {&Self::RestoreOldDisk, &Self::RestoreOldDiskInMinimalQuorum,
         &Self::RestoreOldDiskBesideDeposedPrimary, &Self::EraseDisk,
         &Self::RestoreOldDiskAfterErasure, &Self::CorruptLog, &Self::DamageEssentialFile,
         &Self::DamageEssentialFile, &Self::DamageDerivedFile});
  }
  for (uint64_t count = 2 + random_.DrawBelow(7); count > 0; --count) {
    injectors_.push_back(candidates[random_.DrawBelow(candidates.size())]);
  }
}

void FaultSchedule::InjectFault() { (this->*injectors_[random_.DrawBelow(injectors_.size())])(); }

void FaultSchedule::InjectMinorityFault(Duration duration) {
  Machine& machine = random_.DrawPercent(50) ? *FindPrimary(machines_) : DrawMachine();
  const uint64_t choice = random_.DrawBelow(6);
  context_.TraceEvent("{} has a lasting fault: choice={}", machine.GetName(), choice);
  ++network_fault_count_;  // Cancels a scheduled repair.
  if (choice == 0) {
    machine.Crash(DrawCrashKind(), duration);
  } else if (choice == 1) {
    machine.GetProcess()->Pause(duration);
  } else if (choice == 2) {
    BlockLinksOf(machine);
  } else if (choice == 3) {
    machine.FailOperations(0, UINT64_MAX, EIO);
  } else {
    for (const std::string& name : machine.GetProcess()->ListExecutorNames()) {
      const bool uses_disk = name != "client" && name != "transport" && name != "raft-timer";
      if (uses_disk && random_.DrawPercent(30)) {
        context_.TraceEvent("{} stalls thread {}", machine.GetName(), name);
        machine.GetProcess()->StallExecutor(name, duration);
      }
    }
  }
}

void FaultSchedule::HealFaults() {
  context_.TraceEvent("all faults end");
  context_.network.HealLinks();
  context_.network.SetConditions({});
  for (Machine& machine : machines_) machine.ClearDiskFaults();
}

void FaultSchedule::CrashOneMachine() {
  const CrashKind kind = DrawCrashKind();
  const Duration downtime = DrawFaultDuration();
  DrawMachine().Crash(kind, downtime);
}

void FaultSchedule::CrashAllMachines() {
  const CrashKind kind = DrawCrashKind();
  for (Machine& machine : machines_) machine.Crash(kind, DrawFaultDuration() / 2);
}

// The replicas forget the lease that they have granted, while its holder keeps running.
void FaultSchedule::RestartReplicas() {
  const Machine* primary = FindPrimary(machines_);
  if (primary == nullptr) return;
  if (random_.DrawPercent(70)) {
    context_.network.IsolateAddress(primary->GetName());
    ScheduleNetworkRepair();
  }
  for (Machine& machine : machines_) {
    if (&machine != primary) machine.Crash(DrawCrashKind(), Duration::zero());
  }
}

void FaultSchedule::CrashAtDiskOperation() {
  const uint64_t operation_count = random_.DrawBelow(100);
  const CrashKind kind = DrawCrashKind();
  const Duration downtime = DrawFaultDuration();
  DrawMachine().CrashAtOperation(operation_count, kind, downtime);
}

void FaultSchedule::CrashDuringRecovery() {
  Machine& machine = DrawMachine();
  machine.Crash(DrawCrashKind(), Duration::zero());
  const uint64_t operation_count = random_.DrawBelow(120);
  machine.CrashAtOperation(operation_count, DrawCrashKind(), Duration::zero());
}

// The node falls behind, and then crashes while it restarts its log or installs the seed.
void FaultSchedule::CrashDuringSeed() {
  Machine& machine = DrawMachine();
  machine.Crash(DrawCrashKind(), 4 * election_timeout_);
  const char* const path_suffix = random_.DrawPercent(70) ? "seed/FILES" : "log_start_point.tmp";
  const uint64_t operation_count = random_.DrawBelow(60);
  machine.CrashAtOperation(operation_count, DrawCrashKind(), Duration::zero(), path_suffix);
}

void FaultSchedule::RestartCleanly() {
  const Duration downtime = DrawFaultDuration();
  DrawMachine().ShutDown(downtime);
}

void FaultSchedule::FailDisk() {
  const uint64_t operation_count = random_.DrawBelow(50);
  const uint64_t failure_count = random_.DrawPercent(70) ? 1 : 1 + random_.DrawBelow(10);
  const int error_number = random_.DrawPercent(70) ? EIO : ENOSPC;
  DrawMachine().FailOperations(operation_count, failure_count, error_number);
}

void FaultSchedule::FillDisk() {
  Machine& machine = DrawMachine();
  DegradeMachine(context_, machine, DegradationKind::kFullDisk, election_timeout_,
                 DrawFaultDuration());
}

void FaultSchedule::DegradeOneMachine() {
  Machine& machine = DrawMachine();
  const auto kind =
      static_cast<DegradationKind>(random_.DrawBelow(ToInteger(DegradationKind::kCount)));
  DegradeMachine(context_, machine, kind, election_timeout_, DrawFaultDuration());
}

void FaultSchedule::PauseProcess() {
  Machine& machine = DrawMachine();
  if (machine.GetProcess() == nullptr) return;
  context_.TraceEvent("{} pauses", machine.GetName());
  if (context_.uses_read_lease || random_.DrawPercent(50))
    return machine.GetProcess()->Pause(DrawFaultDuration());
  context_.coverage.AddCount(Counter::kSuspensions);
  machine.GetProcess()->Suspend(DrawFaultDuration());
}

void FaultSchedule::StallThread() {
  Machine& machine = DrawMachine();
  if (machine.GetProcess() == nullptr) return;
  const std::vector<std::string> names = machine.GetProcess()->ListExecutorNames();
  for (uint64_t count = 1 + random_.DrawBelow(3); count > 0; --count) {
    const std::string& name = names[random_.DrawBelow(names.size())];
    context_.TraceEvent("{} stalls thread {}", machine.GetName(), name);
    machine.GetProcess()->StallExecutor(name, DrawFaultDuration());
  }
}

void FaultSchedule::ShiftWallClock() {
  if (SimulatedProcess* process = DrawMachine().GetProcess()) {
    process->ShiftWallTime(random_.DrawDuration(-std::chrono::hours(1), std::chrono::hours(1)));
  }
}

void FaultSchedule::IsolateMachine() {
  BlockLinksOf(DrawMachine());
  ScheduleNetworkRepair();
}

// With five voters, or if the replica is no voter, the others commit in a later epoch while the
// primary's clock is stopped. The replica is still in the primary's epoch afterwards.
void FaultSchedule::IsolatePrimaryWithOneReplica() {
  Machine* primary = FindPrimary(machines_);
  if (primary == nullptr) return;
  const Machine& replica = machines_[random_.DrawBelow(machines_.size())];
  context_.TraceEvent("{} and {} are isolated together", primary->GetName(), replica.GetName());
  for (const Machine& other : machines_) {
    if (&other == primary || &other == &replica) continue;
    for (const std::string& name : {primary->GetName(), replica.GetName()}) {
      context_.network.BlockLink(name, other.GetName());
      context_.network.BlockLink(other.GetName(), name);
    }
  }
  if (!context_.uses_read_lease) primary->GetProcess()->Suspend(2 * election_timeout_);
  ScheduleNetworkRepair();
}

void FaultSchedule::BlockLinksOf(const Machine& machine) {
  const std::string& name = machine.GetName();
  const uint64_t direction = random_.DrawBelow(4);
  context_.TraceEvent("{} is isolated: direction={}", name, direction);
  for (const Machine& other : machines_) {
    if (direction != 0) context_.network.BlockLink(name, other.GetName());
    if (direction != 1) context_.network.BlockLink(other.GetName(), name);
  }
}

void FaultSchedule::BlockRandomLinks() {
  context_.network.HealLinks();
  for (const Machine& source : machines_) {
    for (const Machine& destination : machines_) {
      if (&source == &destination || !random_.DrawPercent(25)) continue;
      context_.TraceEvent("link {} -> {} is blocked", source.GetName(), destination.GetName());
      context_.network.BlockLink(source.GetName(), destination.GetName());
    }
  }
  ScheduleNetworkRepair();
}

void FaultSchedule::DegradeNetwork() {
  context_.TraceEvent("the network degrades");
  context_.network.SetConditions(
      {.maximum_delay = election_timeout_ / (10 + random_.DrawBelow(100)),
       .loss_percent = static_cast<double>(random_.DrawBelow(10)),
       .duplicate_percent = static_cast<double>(random_.DrawBelow(10)),
       .reorder_percent = static_cast<double>(random_.DrawBelow(20)),
       .maximum_reorder_delay = DrawFaultDuration()});
}

// The replicas take the running primary for dead, as behind a firewall that sends resets.
void FaultSchedule::RefuseConnectionsToPrimary() {
  const Machine* primary = FindPrimary(machines_);
  if (primary == nullptr) return;
  context_.TraceEvent("connections to {} are refused", primary->GetName());
  if (random_.DrawPercent(70)) {
    context_.network.IsolateAddress(primary->GetName());
    ScheduleNetworkRepair();
  }
  context_.network.ReportUnreachable(primary->GetName());
}

void FaultSchedule::StartSwitchover() {
  Machine* primary = FindPrimary(machines_);
  if (primary == nullptr) return;
  const NodeId successor_id = random_.DrawPercent(30) ? NodeId{} : DrawMachine().GetMember().id;
  context_.TraceEvent("{} starts a switchover to node {}", primary->GetName(), successor_id);
  primary->GetNode()->TransferPrimary(successor_id, DrawFaultDuration(),
                                      MakeCountingCallback(Counter::kSwitchovers));
}

// Alternately copies a disk and puts the copy back.
void FaultSchedule::RestoreOldDisk() {
  if (CountVoters() == 1 || !CanLoseDisk()) return;
  if (!disk_copy_) {
    Machine& machine = DrawMachine();
    disk_copy_ = {&machine, machine.GetMember().id, machine.CopyDisk()};
    return;
  }
  recovering_machine_ = disk_copy_->machine;
  if (disk_copy_->node_id != recovering_machine_->GetMember().id) {
    recovering_machine_->SetNodeId(disk_copy_->node_id);
    context_.coverage.AddCount(Counter::kOldDisksAfterErasures);
  }
  if (CountVoters() % 2 == 1) context_.coverage.AddCount(Counter::kOldDisksInOddGroups);
  recovering_machine_->RestoreOldDisk(std::move(disk_copy_->disk), DrawFaultDuration());
  disk_copy_.reset();
  // Without an election at this moment, the primary would simply refill the disk.
  if (random_.DrawPercent(50)) CrashAllMachines();
}

// The primary commits on as few nodes as it can. Then one of them forgets that, the primary
// crashes, and the nodes that missed the commits return.
void FaultSchedule::RestoreOldDiskInMinimalQuorum() {
  Machine* primary = FindPrimary(machines_);
  disk_copy_.reset();
  RestoreOldDisk();
  if (primary == nullptr || !disk_copy_) return;
  for (const Machine& machine : machines_) {
    if (&machine != primary && &machine != disk_copy_->machine && random_.DrawPercent(60)) {
      context_.network.IsolateAddress(machine.GetName());
    }
  }
  context_.scheduler.ScheduleAfter(election_timeout_ / 2, [this, primary] {
    RestoreOldDisk();
    primary->Crash(DrawCrashKind(), 4 * election_timeout_);
    context_.network.HealLinks();
  });
}

void FaultSchedule::RestoreOldDiskAfterErasure() {
  const bool had_copy = disk_copy_.has_value();
  RestoreOldDisk();
  if (!had_copy && disk_copy_) EraseDisk();
}

// A suspended primary resumes after a later epoch has committed, and reaches only a node that has
// forgotten that epoch. They are two of three or four voters.
void FaultSchedule::RestoreOldDiskBesideDeposedPrimary() {
  Machine* primary = FindPrimary(machines_);
  disk_copy_.reset();
  RestoreOldDisk();
  if (primary == nullptr || !disk_copy_ || disk_copy_->machine == primary ||
      context_.uses_read_lease)
    return;
  primary->GetProcess()->Suspend(3 * election_timeout_);
  context_.network.IsolateAddress(primary->GetName());
  context_.scheduler.ScheduleAfter(
      2 * election_timeout_, [this, primary, restored = disk_copy_->machine] {
        RestoreOldDisk();
        restored->StartAfter(Duration::zero());
        context_.network.HealLinks();
        for (const Machine& machine : machines_) {
          if (&machine != primary && &machine != restored)
            context_.network.IsolateAddress(machine.GetName());
        }
        context_.scheduler.ScheduleAfter(2 * election_timeout_,
                                         [this] { context_.network.HealLinks(); });
      });
}

// An empty disk takes a new identity, so any majority of others suffices, and it can be erased
// again at once.
void FaultSchedule::EraseDisk() {
  if (CountVoters() < 3) return;
  if (CanLoseDisk()) {
    recovering_machine_ = disk_copy_ ? disk_copy_->machine : &DrawMachine();
  } else if (recovering_machine_ == nullptr) {
    return;
  }
  recovering_machine_->RestartWithEmptyDisk(DrawFaultDuration());
}

void FaultSchedule::CorruptLog() {
  if (!CanCorruptLog()) return;
  CorruptLogOf(DrawMachine());
  // Without a primary, the node depends on a donor.
  if (random_.DrawPercent(50)) CrashAllMachines();
}

bool FaultSchedule::CanCorruptLog() {
  return CountVoters() % 2 == 0 && CanLoseDisk() &&
         context_.monitor.GetCommittedPosition() != LogPosition{};
}

void FaultSchedule::CorruptLogOf(Machine& machine) {
  machine.Crash(DrawCrashKind(), DrawFaultDuration());
  has_latent_corruption_ = machine.CorruptLog();
  if (has_latent_corruption_) context_.coverage.AddCount(Counter::kCorruptedLogs);
}

Machine* FaultSchedule::StopPrimaryAndCorruptReplica(Duration downtime) {
  Machine* primary = FindPrimary(machines_);
  Machine& replica = machines_[random_.DrawBelow(machines_.size())];
  if (&replica == primary || !CanCorruptLog() ||
      primary->GetNode()->GetStatus().membership.GetVoterCount() != 4)
    return nullptr;
  CorruptLogOf(replica);
  // The others commit and purge entries that the replica will need.
  if (random_.DrawPercent(50)) {
    replica.StartAfter(downtime);
    context_.scheduler.RunFor(random_.DrawDuration({}, 5 * election_timeout_));
    replica.StartAfter(Duration::zero());
  }
  if (random_.DrawPercent(50)) CrashAllMachines();
  primary->Crash(DrawCrashKind(), downtime);
  return primary;
}

bool FaultSchedule::CanLoseDisk() {
  if (recovering_machine_ != nullptr && HasRecovered(*recovering_machine_)) {
    recovering_machine_ = nullptr;
  }
  return recovering_machine_ == nullptr && !has_latent_corruption_;
}

size_t FaultSchedule::CountVoters() const {
  return std::ranges::count_if(
      machines_, [](const Machine& machine) { return machine.GetMember().IsVoter(); });
}

// True if `machine` serves reads and has applied a membership of exactly the present identities.
bool FaultSchedule::HasRecovered(Machine& machine) const {
  if (!machine.HasCaughtUp()) return false;
  const CommitNodeStatus status = machine.GetNode()->GetStatus();
  return status.applied_index == status.last_log_index &&
         (status.is_confirmed || CountVoters() % 2 == 0) &&
         status.membership.members.size() == machines_.size() &&
         std::ranges::all_of(machines_, [&](const Machine& other) {
           return std::ranges::count(status.membership.members, other.GetMember()) == 1;
         });
}

Machine& FaultSchedule::DrawMachine() {
  Machine* primary = FindPrimary(machines_);
  if (primary != nullptr && random_.DrawPercent(35)) return *primary;
  return machines_[random_.DrawBelow(machines_.size())];
}

CrashKind FaultSchedule::DrawCrashKind() { return static_cast<CrashKind>(random_.DrawBelow(3)); }

Duration FaultSchedule::DrawFaultDuration() {
  return random_.DrawDuration(
      {}, random_.DrawPercent(40) ? election_timeout_ / 3 : 4 * election_timeout_);
}

void FaultSchedule::ScheduleNetworkRepair() {
  context_.scheduler.ScheduleAfter(DrawFaultDuration(), [this, count = ++network_fault_count_] {
    if (count != network_fault_count_) return;
    context_.TraceEvent("all links work");
    context_.network.HealLinks();
  });
}

StatusCallback FaultSchedule::MakeCountingCallback(Counter counter) {
  return [&coverage = context_.coverage, counter](const Status& status) {
    if (status.IsOk()) coverage.AddCount(counter);
  };
}

}  // namespace tallydb

#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "machine.h"
#include "membership_faults.h"
#include "simulation_context.h"

namespace tallydb {

// Returns the machine that is the primary of the newest epoch, or nullptr.
Machine* FindPrimary(std::deque<Machine>& machines);

// Injects random faults. Each run enables a random subset of the kinds, because a few kinds at a
// high rate reach states that a mix of all of them rarely does.
//
// Crashes, pauses, partitions and disk errors are unlimited. The faults that destroy synced data
// stay within the promise: one node at a time.
class FaultSchedule {
 public:
  FaultSchedule(SimulationContext& context, std::deque<Machine>& machines,
                Duration election_timeout);

  void InjectFault();
  // Disables one machine in one way for `duration`: it crashes, pauses, loses its links in one or
  // both directions, or has a disk that hangs or fails.
  void InjectMinorityFault(Duration duration);
  // In a group of four voters, stops the primary for `downtime` and damages another node's log.
  // Returns the stopped machine, or nullptr if this fault is not possible now.
  Machine* StopPrimaryAndCorruptReplica(Duration downtime);
  // True if a log can have damage that its node has not found yet.
  bool HasLatentCorruption() const { return has_latent_corruption_; }
  // Ends every fault that does not end by itself.
  void HealFaults();

 private:
  using Injector = void (FaultSchedule::*)();
  struct DiskCopy {
    Machine* machine = nullptr;
    NodeId node_id{};
    std::unique_ptr<SimulatedFileSystem> disk;
  };

  void CrashOneMachine();
  void CrashAllMachines();
  void RestartReplicas();
  void CrashAtDiskOperation();
  void CrashDuringRecovery();
  void CrashDuringSeed();
  void RestartCleanly();
  void FailDisk();
  void FillDisk();
  void DegradeOneMachine();
  void PauseProcess();
  void StallThread();
  void ShiftWallClock();
  void IsolateMachine();
  void IsolatePrimaryWithOneReplica();
  void BlockLinksOf(const Machine& machine);
  void BlockRandomLinks();
  void DegradeNetwork();
  void RefuseConnectionsToPrimary();
  void StartSwitchover();
  void ChangeMembership() { membership_faults_.ChangeMembership(); }
  void RestoreOldDiskAroundChange() { membership_faults_.RestoreOldDiskAroundChange(); }
  void RestoreOldDisk();
  void RestoreOldDiskInMinimalQuorum();
  void RestoreOldDiskBesideDeposedPrimary();
  void RestoreOldDiskAfterErasure();
  void EraseDisk();
  void CorruptLog();
  // These are in file_damage.cc.
  void DamageEssentialFile();
  void DamageEngineDuringChange();
  void DamageFileOfOneMachine(const std::string& name);
  void DamageDerivedFile();

  // Prefers the primary.
  Machine& DrawMachine();
  CrashKind DrawCrashKind();
  Duration DrawFaultDuration();
  void ScheduleNetworkRepair();
  void CorruptLogOf(Machine& machine);
  bool CanCorruptLog();
  bool CanLoseDisk();
  size_t CountVoters() const;
  bool HasRecovered(Machine& machine) const;
  StatusCallback MakeCountingCallback(Counter counter);

  SimulationContext& context_;
  SeededRandom& random_;
  std::deque<Machine>& machines_;
  const Duration election_timeout_;
  MembershipFaults membership_faults_{context_, machines_, election_timeout_};
  std::vector<Injector> injectors_;
  uint64_t network_fault_count_ = 0;
  std::optional<DiskCopy> disk_copy_;
  // It has lost synced data, and has not been seen to serve reads since.
  Machine* recovering_machine_ = nullptr;
  bool has_latent_corruption_ = false;
};

}  // namespace tallydb

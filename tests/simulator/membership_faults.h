#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "machine.h"
#include "simulation_context.h"

namespace tallydb {

// The operator's membership changes, alone and together with an old disk. Whether an old disk is
// within the promise follows from what the primary reports, so these schedules check that too.
class MembershipFaults {
 public:
  MembershipFaults(SimulationContext& context, std::deque<Machine>& machines,
                   Duration election_timeout)
      : context_(context), machines_(machines), election_timeout_(election_timeout) {}

  // Requests a random addition, removal, promotion, demotion or replacement.
  void ChangeMembership();
  // Runs one whole schedule, if the group has four or five voters and settles in time.
  void RestoreOldDiskAroundChange();

 private:
  struct SettledGroup {
    Machine* primary;
    std::vector<Machine*> other_voters;  // In random order.
    Machine* non_voter = nullptr;
  };

  void RestoreOldDiskDuringReplacement(const SettledGroup& group);
  void RestoreOldDiskAfterFailedRemoval(const SettledGroup& group);
  void RestoreOldDiskAfterRemoval(const SettledGroup& group);

  // Succeeds if no change is in progress, every machine knows the last one, and every earlier old
  // disk has recovered.
  std::optional<SettledGroup> FindSettledGroup();
  // Restores `disk`, and lets all machines but `stopped_machines` elect a primary.
  void RestoreDisk(Machine& machine, std::unique_ptr<SimulatedFileSystem> disk,
                   const std::vector<Machine*>& stopped_machines);
  StatusCallback TrackRequest();

  SimulationContext& context_;
  std::deque<Machine>& machines_;
  const Duration election_timeout_;
  // A request can outlive this object.
  const std::shared_ptr<int> pending_request_count_ = std::make_shared<int>(0);
  bool has_old_disk_ = false;
};

}  // namespace tallydb

#pragma once

#include <deque>
#include <string>
#include <vector>

#include "fault_schedule.h"
#include "machine.h"
#include "simulation_context.h"

namespace tallydb {

using namespace std::chrono_literals;

// Every interval is a tenth of its default, so that a run of seconds has many elections.
inline constexpr Duration kElectionTimeout = 100ms;
inline constexpr Duration kFaultPhaseDuration = 25 * kElectionTimeout;
// Longer than the fixed timeouts of calls and downloads.
inline constexpr Duration kRecoveryTimeout = 180s;
// Covers the disk timeout or the election timeout, and elections with split votes.
inline constexpr Duration kMaximumOutage = 8 * kElectionTimeout;
inline constexpr Duration kNormalTaskDelay = kElectionTimeout / 400;
inline constexpr Duration kPollInterval = 20ms;
inline constexpr Duration kOperatorDelay = 500 * kPollInterval;
inline constexpr uint64_t kUnlimitedLogSizeBytes = uint64_t{1} << 40;

// A replica group, and the steps and requirements that all kinds of run share.
class GroupSimulation {
 protected:
  explicit GroupSimulation(uint64_t seed) : context_(seed) {}

  // With a `log_only_count`, the group has six voters, of which the last ones are log-only.
  void CreateGroup(size_t log_only_count);
  void RunFaultPhase(FaultSchedule& faults);
  // Without faults the group commits again, every open prepare can be decided, and every machine
  // becomes a member and shows the last transaction.
  void RequireRecovery();
  // A process that has drawn slow threads is itself a degraded primary.
  void StartLoadOnEqualMachines();
  void RequireSafetyWithDamageAndOldDisk();
  void RequireCommit(std::string_view circumstances, Duration timeout);
  void RequireCondition(std::string_view goal, Duration timeout,
                        absl::FunctionRef<bool()> condition);
  std::string DescribeMachines();
  // Verifies every disk after a power loss.
  Coverage FinishRun();

  // In replacement_scenario.cc. A full voter is replaced by a node whose seed makes no progress.
  // The group must then commit without as many more voters as it tolerates.
  void RequireProgressDuringSeedOfReplacement();
  // Requires a primary.
  CommitNodeStatus GetPrimaryStatus();
  // True if exactly the machines that were configured as voters are voters.
  bool HasConfiguredVoters();
  bool HasLatestGroupFormat() {
    return GetPrimaryStatus().membership.group_format == kLatestGroupFormat;
  }
  // Returns the configured voters of one kind other than the primary, in a random order.
  std::vector<Machine*> DrawReplicas(bool is_log_only);
  // Requires commits at short intervals, for longer than the throttle permits a lag.
  void RequireSteadyCommits(std::string_view circumstances);
  // One replica has a hung log, also in an idle group, a hung engine, also just after a switchover,
  // a full disk, or broken links to other replicas. The group must then commit without as many
  // voters as its status tolerates. Requires load, and leaves the faults in place.
  void RequireReportedTolerance();

  SimulationContext context_;
  std::deque<Machine> machines_;
  CommitOptions options_;  // Those that all machines share.

 private:
  // Waits for a random time or, in `transition_percent` of the calls, until just after the next
  // step of an election or a membership change.
  void WaitForNextFault(Duration maximum_delay, double transition_percent);
  // Returns true once the members are exactly the present identities, and no change is in progress.
  bool ReadmitMachines();
  bool IsConverged();
  // A node deletes obsolete chunks after it publishes a view, so only a later view shows that.
  bool AreChunksDeleted();
  static bool HasChunkRows(const ReadView& view);
  // Returns nullopt without a primary, during a joint membership, and for a node that is no member.
  std::optional<MemberRole> FindRole(NodeId id);
  void CrashOtherVoters(const Machine& replaced);

  bool has_old_disk_beside_damage_ = false;
  const Machine* restored_machine_ = nullptr;  // Has that old disk, until the group has recovered.
};

}  // namespace tallydb

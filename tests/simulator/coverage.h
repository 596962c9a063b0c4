#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/ids.h"

namespace tallydb {

// What a run has exercised. A suite in which one of these stays zero proves less than it claims.
enum class Counter : uint8_t {
  kAcknowledgedTransactions,
  kLostTransactions,
  kCheckedViews,
  kLeaseReads,
  kConfirmedReads,
  kProbedReads,
  kPrimaryEpochs,
  kLargeCommits,
  kDecidedPrepares,
  kRecoveryCommits,
  kRecoveryRollbacks,
  kPurgedSegments,
  kSeeds,
  kReopens,
  kPowerLosses,
  kOldDisks,
  kOldDisksInReplacements,
  kOldDisksAfterRemovals,
  kOldDisksAfterFailedRemovals,
  kOldDisksAfterErasures,
  kOldDisksInOddGroups,
  kOnlyVoterCopies,
  kOperatorConfirmations,
  kEmptyDisks,
  kCorruptedLogs,
  kDamagedLogsBesideOldDisks,
  kDamagedFiles,
  kEngineRepairs,
  kDonorResponses,
  kVotesAfterCatchUp,
  kSuspensions,
  kSwitchovers,
  kHandovers,
  kMembershipChanges,
  kFaultsInJointMemberships,
  kRepeatedCampaigns,
  kFaultsDuringVotingSeeds,
  kDoubleFailures,
  kFailoversWithLaggingVoters,
  kHandoversWithoutCommit,
  kHandoversToEarlierLogs,
  kLimitedPurges,
  kZoneLossesAfterPurge,
  kAvoidedSeeds,
  kLogOnlyCatchUps,
  kStalledCatchUps,
  kRetainedEngines,
  kRestoredEngines,
  kPartialPartitions,
  kToleratedFailures,
  kCount,
};

inline constexpr std::array<std::string_view, ToInteger(Counter::kCount)> kCounterNames = {
    "acknowledged_transactions",
    "lost_transactions",
    "checked_views",
    "lease_reads",
    "confirmed_reads",
    "probed_reads",
    "primary_epochs",
    "large_commits",
    "decided_prepares",
    "recovery_commits",
    "recovery_rollbacks",
    "purged_segments",
    "seeds",
    "reopens",
    "power_losses",
    "old_disks",
    "old_disks_in_replacements",
    "old_disks_after_removals",
    "old_disks_after_failed_removals",
    "old_disks_after_erasures",
    "old_disks_in_odd_groups",
    "only_voter_copies",
    "operator_confirmations",
    "empty_disks",
    "corrupted_logs",
    "damaged_logs_beside_old_disks",
    "damaged_files",
    "engine_repairs",
    "donor_responses",
    "votes_after_catch_up",
    "suspensions",
    "switchovers",
    "handovers",
    "membership_changes",
    "faults_in_joint_memberships",
    "repeated_campaigns",
    "faults_during_voting_seeds",
    "double_failures",
    "failovers_with_lagging_voters",
    "handovers_without_commit",
    "handovers_to_earlier_logs",
    "limited_purges",
    "zone_losses_after_purge",
    "avoided_seeds",
    "log_only_catch_ups",
    "stalled_catch_ups",
    "retained_engines",
    "restored_engines",
    "partial_partitions",
    "tolerated_failures"};

struct Coverage {
  void AddCount(Counter counter, uint64_t count = 1) { counts[ToInteger(counter)] += count; }
  bool operator==(const Coverage&) const = default;

  std::array<uint64_t, ToInteger(Counter::kCount)> counts{};
};

}  // namespace tallydb

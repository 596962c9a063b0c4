#pragma once

// Creates and evaluates the sync points of transaction/two_phase/sync_points.h.

#include <absl/container/flat_hash_set.h>

#include "cli/fleet_groups.h"
#include "transaction/two_phase/sync_points.h"

namespace tallydb::cli {

// Creates a sync point in the groups that have format 4. A failure is only printed, because a
// missing point can prevent a rollback, but cannot cause one.
void CreateFleetSyncPoint(const Topology& topology,
                          const std::vector<std::unique_ptr<GroupPrimary>>& primaries,
                          Duration timeout);

// What a snapshot of one group proves about its expired commits.
class GroupSyncPoints {
 public:
  // With `trusts_upgraded_group`, a group without a trace of release 0.1.0 has never run it.
  static Result<GroupSyncPoints> Read(const EngineSnapshot& snapshot, GroupFormat format,
                                      bool trusts_upgraded_group);

  // True if this group has deleted no commit that was requested after `preparing_group` prepared
  // the transaction with `transaction_id`, whose prepare record has `record_format`.
  bool HasCommitsSincePrepare(const GroupSyncPoints& preparing_group, uint64_t transaction_id,
                              GroupFormat record_format) const;

 private:
  bool has_every_commit_ = false;
  absl::flat_hash_set<uint64_t> started_point_ids_;
  std::vector<SyncPointRow> confirmations_;  // The newest first.
};

}  // namespace tallydb::cli

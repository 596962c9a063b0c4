#include "cli/fleet_sync_point.h"

#include <algorithm>

#include "server/node_directory.h"
#include "sql/executor/index_builds/table_verification.h"

namespace tallydb::cli {

void CreateFleetSyncPoint(const Topology& topology,
                          const std::vector<std::unique_ptr<GroupPrimary>>& primaries,
                          Duration timeout) {
  const uint64_t point_id = ToInteger(GenerateNodeId());
  for (const SyncPointStep step : {SyncPointStep::kStart, SyncPointStep::kConfirm}) {
    // A request is never repeated: its first copy could log the start after a confirmation.
    const Status status = RunForEachGroup(topology, [&](size_t index) -> Status {
      const GroupPrimary& primary = *primaries[index];
      if (primary.report.group_format < ToInteger(GroupFormat::kVersion4)) return MakeOkStatus();
      return primary.client
          .Call(primary.report.peer_address, kSyncPointMethod, SyncPointRequest{step, point_id},
                timeout)
          .GetStatus();
    });
    if (status.IsOk()) continue;
    fmt::print(stderr, "Cannot create a sync point: {}.\n", status.GetMessage());
    return;
  }
}

Result<GroupSyncPoints> GroupSyncPoints::Read(const EngineSnapshot& snapshot, GroupFormat format,
                                              bool trusts_upgraded_group) {
  GroupSyncPoints points;
  ASSIGN_OR_RETURN(const bool has_every_commit, HasEveryCommitOutcome(snapshot));
  ASSIGN_OR_RETURN(const sql::Catalog catalog, sql::ReadSnapshotCatalog(snapshot, format));
  // Neither the deletions of release 0.1.0 nor a finalization by release 0.2.0 have left a trace.
  const sql::DatabaseDefinition& database = catalog.GetDatabase();
  points.has_every_commit_ = has_every_commit && !database.has_version1_origin &&
                             (database.has_version5_origin || trusts_upgraded_group);
  ASSIGN_OR_RETURN(const std::vector<SyncPointRow> rows, ReadSyncPointRows(snapshot));
  for (const SyncPointRow& row : rows) {
    if (row.step == SyncPointStep::kStart) points.started_point_ids_.insert(row.point_id);
    if (row.step == SyncPointStep::kConfirm) points.confirmations_.push_back(row);
  }
  return points;
}

bool GroupSyncPoints::HasCommitsSincePrepare(const GroupSyncPoints& preparing_group,
                                             uint64_t transaction_id,
                                             GroupFormat record_format) const {
  // This group can have run release 0.1.0 beside a group of format 1 or 2. Neither its deletions
  // nor a finalization by release 0.2.0 have left a trace.
  if (record_format < GroupFormat::kVersion3) return false;
  return has_every_commit_ ||
         std::ranges::any_of(preparing_group.confirmations_, [&](const SyncPointRow& row) {
           return row.transaction_id < transaction_id && started_point_ids_.contains(row.point_id);
         });
}

}  // namespace tallydb::cli

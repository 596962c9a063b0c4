#include "cli/fleet_restore_point.h"

#include "cli/fleet_groups.h"
#include "cli/fleet_sync_point.h"
#include "server/node_directory.h"

namespace tallydb::cli {

// A decision before any marker was sequenced before its group's hold began. Its coordinator had all
// prepares acknowledged by then, and every marker is sequenced after every hold has begun.
Result<std::vector<uint64_t>> CreateFleetRestorePoint(const Topology& topology,
                                                      const std::string& name, int hold_ms,
                                                      Duration timeout) {
  ASSIGN_OR_RETURN(const auto primaries, ConnectToPrimaries(topology, timeout));
  const uint64_t attempt_id = ToInteger(GenerateNodeId());
  std::vector<uint64_t> point_indexes(primaries.size());
  const auto run_step = [&](RestorePointStep step) {
    return RunForEachGroup(topology, [&](size_t index) -> Status {
      const GroupPrimary& primary = *primaries[index];
      const RestorePointRequest request{step, name, attempt_id, hold_ms, point_indexes[index]};
      ASSIGN_OR_RETURN(
          const IndexMessage entry,
          primary.client.Call(primary.report.peer_address, kRestorePointMethod, request, timeout));
      if (step == RestorePointStep::kMark) point_indexes[index] = entry.index;
      return MakeOkStatus();
    });
  };
  if (Status status = run_step(RestorePointStep::kHold); !status.IsOk()) {
    std::ignore = run_step(RestorePointStep::kRelease);
    return status;
  }
  Status status = run_step(RestorePointStep::kMark);
  if (status.IsOk()) status = run_step(RestorePointStep::kValidate);
  if (!status.IsOk()) return std::move(status).WithHint("Repeat the command with another name.");
  CreateFleetSyncPoint(topology, primaries, timeout);
  return point_indexes;
}

}  // namespace tallydb::cli

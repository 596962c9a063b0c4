#pragma once

#include <memory>
#include <vector>

#include "commit/node_context.h"
#include "commit/pipeline/prepared_groups.h"
#include "replication/raft/raft_types.h"

namespace tallydb {

// The durable state of a node, ready for a pipeline.
struct RecoveredState {
  Storage storage;
  DurablePoint durable_point;  // The applier replays the log from here.
  RaftInitialState raft_state;
  std::unique_ptr<PreparedGroups> prepared_groups;
  std::vector<StagingId> staged_ids;
};

// The first step of recovery: opens the log and the engine, and checks each prepared engine
// transaction against the log by (epoch, index). One whose entry is absent is rolled back. The
// others stay prepared until the applier, which replays the log from engine_durable_index as far
// as entries are committed, commits them or passes them.
//
// Damage inside the synced log is discarded, to be repaired from a peer, if the group has another
// voter; otherwise it is kDataCorrupted. Blocks. Can be interrupted by a crash at any point.
Result<RecoveredState> RecoverNode(const NodeContext& context);

}  // namespace tallydb

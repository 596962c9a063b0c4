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
  // At or after `durable_point`: the log is committed up to here, and recovery has read the rest.
  DurablePoint committed_point;
  RaftInitialState raft_state;
  std::unique_ptr<PreparedGroups> prepared_groups;
  std::vector<StagingId> staged_ids;
};

// Returns whether the other voters permit the node to discard a file, which causes that loss.
using DiscardPermission = absl::FunctionRef<bool(const LogLoss&, const DurablePoint&)>;

// The first step of recovery: opens the log and the engine, and checks each prepared engine
// transaction against the log by (epoch, index). One whose entry is absent is rolled back. The
// others stay prepared until the applier, which replays the log from engine_durable_index as far
// as entries are committed, commits them or passes them.
//
// Damage to the synced log or the Raft state is discarded, to be repaired from a peer, if the group
// has another voter. If it has another member, a node whose engine does not open, or is known to be
// damaged and not `accepts_damaged_engine`, is recovered without an engine. Other damage is an
// error. Blocks. Can be interrupted by a crash at any point.
// Without `can_discard`, a log or an unreadable raft_state is kept, and its error is returned.
Result<RecoveredState> RecoverNode(NodeContext& context, bool accepts_damaged_engine,
                                   DiscardPermission can_discard);

// Calls DataDirectory::RepairStateFiles, and reports the damage. Blocks.
Status RepairStateFiles(NodeContext& context);

// As DiskConfirmation::IsDirectoryCopy, but also true if the file that shows it stays unreadable.
Result<bool> IsDirectoryCopy(const NodeContext& context, const DiskConfirmation& confirmation);

// Returns the peer addresses of the other members or, before the node has joined, of its group.
std::vector<std::string> ListPeerAddresses(const NodeContext& context,
                                           const Membership& membership);
std::vector<std::string> ListOtherVoterAddresses(const NodeContext& context, Membership membership);

}  // namespace tallydb

#pragma once

// Administrative requests, as conditions for ReplicationDriver::WaitForCondition. CommitNode states
// their contracts.

#include "commit/node_context.h"
#include "commit/pipeline/replication_driver.h"

namespace tallydb {

ReplicationDriver::Condition MakeSwitchover(NodeContext& context, NodeId successor_id,
                                            Duration timeout);
// A switchover that the primary itself starts. At the timeout it resigns instead of giving up.
ReplicationDriver::Condition MakeHandover(NodeContext& context, Epoch epoch,
                                          const Handover& handover);
ReplicationDriver::Condition MakeMemberUpdate(NodeContext& context, const Member& member,
                                              ToleranceCheck check, Duration timeout);
ReplicationDriver::Condition MakeMemberRemoval(NodeContext& context, NodeId id,
                                               ToleranceCheck check, Duration timeout);
ReplicationDriver::Condition MakeZoneChange(NodeContext& context, const ZoneAssignments& zones,
                                            ToleranceCheck check, Duration timeout);
ReplicationDriver::Condition MakeGroupFormatChange(NodeContext& context, GroupFormat format,
                                                   Duration timeout);

// A node without an engine cannot serve, but it can have the only log that wins an election. It
// then stays the primary until another voter holds that log.
// Never completes.
ReplicationDriver::Condition MakeHandoverToEngine(Duration election_timeout);

}  // namespace tallydb

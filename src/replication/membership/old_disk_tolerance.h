#pragma once

#include <span>
#include <vector>

#include "base/status.h"
#include "replication/raft/raft_context.h"
#include "replication/raft/replica_progress.h"

namespace tallydb {

// True if the voters can have changed without a record in the current membership of `log`.
bool IsVoterHistoryUnknown(const RaftLog& log);

// Succeeds if the primary knows that no acknowledged commit is lost should one disk return to an
// older state now; the error says what is missing. Requires that no membership change is in
// progress. The conditions are those of tests/models/membership_change.cc and of the two successive
// old disks in tests/models/read_confirmation.cc. The error is kDuplicateObject if the only risk is
// the disk of a former voter, or a copy of a former only voter, whether recorded or not.
Status CheckVotersTolerateOldDisk(const RaftContext& context,
                                  std::span<const ReplicaProgress> replicas);

}  // namespace tallydb

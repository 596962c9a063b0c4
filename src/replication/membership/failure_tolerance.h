#pragma once

// Which failures of machines and zones a group survives. No quorum depends on these results.

#include <span>
#include <string>
#include <vector>

#include "replication/raft/raft_types.h"

namespace tallydb {

struct FailureTolerance {
  size_t machine_count = 0;  // Commits continue if any this many voters fail.
  // The zones of the voters, ascending, by whether commits continue without that zone. A voter
  // without a zone can be in any, so it fails with each.
  std::vector<std::string> tolerated_zones;
  std::vector<std::string> critical_zones;
  std::vector<std::string> causes;  // For each voter that does not count fully, the reason.
};

// Returns the tolerance now. `members` has the state of every voter, the primary included.
FailureTolerance ComputeFailureTolerance(const Membership& membership,
                                         std::span<const ReplicaStatus> members);

// Fails if `target` takes the vote of a responding replica with an engine while one of its full
// voters has none, or has never responded to this primary. That voter is no known copy.
Status CheckNoCopyLeavesDuringSeed(const Membership& target,
                                   std::span<const ReplicaStatus> replicas);

// The next three assume that all voters are healthy, and that the joining ones have been promoted.
// A layout is zoned if every voter has a zone.

// As CheckFullVoterCount. No flag overrides it, because a promotion would be refused for ever.
Status CheckPlannedFullVoterCount(const Membership& membership);
// Fails if the layout is zoned and does not survive the loss of each zone.
Status CheckZoneLayout(const Membership& membership);
// As CheckZoneLayout for `target` if `current` is not zoned. Otherwise fails if `target` is not
// zoned, or tolerates fewer machines or zones than `current`. In either case, fails if
// `target` has log-only voters and fewer full ones than `current`.
Status CheckZoneLayoutChange(const Membership& current, const Membership& target);

}  // namespace tallydb

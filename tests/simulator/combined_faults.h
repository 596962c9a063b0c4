#pragma once

#include <deque>

#include "machine.h"

namespace tallydb {

// Requires a primary that reports the tolerance of an old disk. Commits while a voter lags, damages
// one or two voters, restores an old disk, and restarts the voters in any order. The group can be
// unavailable meanwhile. At the end, each damaged file that a node has kept is intact again.
// Returns the machine with the old disk.
Machine& InjectDamageBesideOldDisk(SimulationContext& context, std::deque<Machine>& machines,
                                   Duration election_timeout);

// Requires a primary that reports the tolerance of an old disk. The successor of a switchover
// returns to an old disk after a voter has granted its request, and receives the resignation again.
// It then campaigns in the same epoch, without the pre-vote that would tell it that epoch.
void RepeatCampaignOnOldDisk(SimulationContext& context, Machine& primary, Machine& successor,
                             Duration election_timeout);

// Follows the advice of `status` on a voter that waits, but only if its wait is unavoidable: the
// other running voters are no majority, and none of them is known to hold its last entry.
// Requires that no voter runs on an old disk.
void AssertNoOldDiskWhereNeeded(SimulationContext& context, std::deque<Machine>& machines);

// Confirms each node that asks for it. Fails unless a voter is down, erased or damaged and the
// voters are an odd number, because the group must not need the operator otherwise. Omits
// `restored`, which has an old disk, or is null.
void ConfirmDisksWhereNeeded(std::deque<Machine>& machines, const Machine* restored);

// Requires that `machine` is the only voter. Starts it on an older file copy of its directory,
// where it must not serve, and then on a current one, which the operator confirms.
void StartOnlyVoterOnCopies(SimulationContext& context, Machine& machine,
                            Duration election_timeout);

}  // namespace tallydb

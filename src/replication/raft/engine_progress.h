#pragma once

// What the primary derives from the engines of the voters: the limits of a purge, and the progress
// for which writers wait. journal/decisions/zones.md compares the alternatives.

#include <optional>

#include "replication/raft/replica_set.h"

namespace tallydb {

// Returns nullopt if no purge needs a limit, because every voter has an engine.
std::optional<EngineIndexes> ComputeEngineIndexes(const RaftContext& context,
                                                  const ReplicaSet& replicas);

// True if this primary has no engine, and can still hand over to a voter with one or with an
// earlier log. A seed would discard an engine that such a voter can continue.
bool MustDeferSeeds(const RaftContext& context, const ReplicaSet& replicas);

// Returns a voter whose earlier log continues the engine of `lagging`, if the seed that this
// primary would order can leave all engines in its own zone. Unless UsesLogDonors, it is a full
// voter, to which the primary hands over. The limits of LogOnlyCatchUp apply.
const ReplicaProgress* FindVoterThatAvoidsSeed(const RaftContext& context,
                                               const ReplicaSet& replicas,
                                               const ReplicaProgress& lagging);

bool UsesLogDonors(const RaftContext& context);
// Returns the voter from which `lagging` must fetch entries, or nullptr.
const ReplicaProgress* FindLogDonor(const RaftContext& context, const ReplicaSet& replicas,
                                    const ReplicaProgress& lagging);

// Call after each response of `replica`, in which its applied index has or has not advanced.
void UpdateEngineActivity(const RaftContext& context, const ReplicaSet& replicas,
                          ReplicaProgress& replica, bool has_advanced);

// As Raft::GetMajorityApplyProgress.
ApplyProgress ComputeRequiredApplyProgress(const RaftContext& context, const ReplicaSet& replicas);

}  // namespace tallydb

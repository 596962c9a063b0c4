#pragma once

// Access to all groups of a topology.

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <vector>

#include "cli/admin_client.h"
#include "cli/topology.h"

namespace tallydb::cli {

// Runs `function` for the index of every group, in parallel, prints each failure, and fails if
// there was one.
Status RunForEachGroup(const Topology& topology, absl::FunctionRef<Status(size_t)> function);

struct GroupPrimary {
  AdminClient client;
  NodeReport report;
};

// Returns the primary of each group, in the order of the topology.
Result<std::vector<std::unique_ptr<GroupPrimary>>> ConnectToPrimaries(const Topology& topology,
                                                                      Duration timeout);

}  // namespace tallydb::cli

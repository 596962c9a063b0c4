#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "cli/topology.h"

namespace tallydb::cli {

// Logs a restore point at which a payment that any group has committed is prepared or committed in
// all its groups. Delays COMMIT PREPARED by at most `hold_ms`. Returns each group's index.
Result<std::vector<uint64_t>> CreateFleetRestorePoint(const Topology& topology,
                                                      const std::string& name, int hold_ms,
                                                      Duration timeout);

}  // namespace tallydb::cli

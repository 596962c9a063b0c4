#pragma once

#include <vector>

#include "transaction/connection_registry.h"
#include "transaction/primary_state.h"

namespace tallydb {

std::vector<LockHolderInfo> ListBlockers(PrimaryState& primary, ConnectionId connection_id,
                                         const LockWait& wait,
                                         PreparedBlockers prepared = PreparedBlockers::kAll);

// Returns kDeadlockDetected, after ending the lock wait of `connection`, if that wait is part of a
// cycle. If only other members of the cycle are schema changes, one of them is the victim instead.
Status DetectDeadlock(PrimaryState& primary, const ConnectionRegistry& connections,
                      SharedConnection& connection);

}  // namespace tallydb

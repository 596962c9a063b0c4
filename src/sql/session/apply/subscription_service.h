#pragma once

#include <thread>

#include "base/status.h"

namespace tallydb::sql {

struct NodeState;

// While the node is the primary, runs a worker for each enabled subscription. `node` must outlive
// the thread.
Result<std::jthread> StartSubscriptionService(NodeState& node);

}  // namespace tallydb::sql

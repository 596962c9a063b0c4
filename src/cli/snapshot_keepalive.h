#pragma once

#include <memory>
#include <thread>

#include "base/clock.h"
#include "engine/engine.h"

namespace tallydb::cli {

// Reads from `snapshot` after each `interval`, so that its node does not release it as idle.
// The thread retains `snapshot` until it ends.
std::jthread StartSnapshotKeepalive(std::shared_ptr<const EngineSnapshot> snapshot,
                                    Duration interval);

}  // namespace tallydb::cli

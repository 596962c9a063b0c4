#pragma once

#include <thread>

#include "base/clock.h"
#include "engine/engine.h"

namespace tallydb::cli {

// Reads from `snapshot` after each `interval`, so that its node does not release it as idle.
// `snapshot` must outlive the result.
std::jthread StartSnapshotKeepalive(const EngineSnapshot& snapshot, Duration interval);

}  // namespace tallydb::cli

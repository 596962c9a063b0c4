#pragma once

#include <cstdint>

#include "coverage.h"

namespace tallydb {

// Runs one replica group under load and faults, ends the faults, and requires that the group
// recovers completely. A violation aborts the process. The result depends only on `seed`.
Coverage RunSimulation(uint64_t seed);

}  // namespace tallydb

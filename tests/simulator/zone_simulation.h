#pragma once

#include <cstdint>

#include "coverage.h"

namespace tallydb {

// As RunSimulation, for six voters of which two or three are log-only.
Coverage RunZoneSimulation(uint64_t seed);

}  // namespace tallydb

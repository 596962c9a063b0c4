#pragma once

#include <cstdint>

namespace tallydb::transaction_simulator {

// Decides a few gids repeatedly with a short retention, through failovers and the finalization of
// group format 4. No outcome may be deleted before its retention has passed, and all must expire.
void SimulateOutcomeExpiry(uint64_t seed);

}  // namespace tallydb::transaction_simulator

#pragma once

#include <memory>

#include "engine/snapshot.h"

namespace tallydb {

// The density of the rows that a scan has read last.
struct ScanSample {
  KeyRange keys;
  size_t size_bytes = 0;
};

// Returns the rows of `range`, the rest of a long scan. The blocking pool reads the next segments
// while the caller processes the current one. Advance can suspend the calling fiber, and never
// returns kNeedsDisk. The destructor does not wait.
std::unique_ptr<EngineCursor> CreatePrefetchingCursor(
    std::shared_ptr<const EngineSnapshot> snapshot, KeyRange range, ScanDirection direction,
    ScanSample sample);

}  // namespace tallydb

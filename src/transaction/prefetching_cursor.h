#pragma once

#include <memory>

#include "engine/snapshot.h"

namespace tallydb {

// Returns the remaining rows of `cursor`, a cursor of `snapshot`. The blocking pool reads the next
// batch while the caller processes the current one. Advance can suspend the calling fiber, and
// never returns kNeedsDisk. The destructor does not wait.
std::unique_ptr<EngineCursor> CreatePrefetchingCursor(
    std::shared_ptr<const EngineSnapshot> snapshot, std::unique_ptr<EngineCursor> cursor);

}  // namespace tallydb

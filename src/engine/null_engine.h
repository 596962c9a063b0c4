#pragma once

#include <memory>

#include "engine/engine.h"

namespace tallydb {

// The engine of a node that waits for a seed. It has no files and no rows. A call that stores or
// copies rows fails with kCannotConnectNow, and TakeSnapshot returns nullptr.
std::unique_ptr<Engine> CreateNullEngine();

}  // namespace tallydb

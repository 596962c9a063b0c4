#pragma once

#include <memory>

#include "base/file_system.h"
#include "engine/engine.h"

namespace tallydb {

// Returns a factory of deterministic in-memory engines that start no thread. They store their
// durable state in `file_system`, so SimulatedFileSystem gives them I/O errors and crashes, holes
// included. Sync writes the whole content, so its cost grows with the data.
// `is_overloaded`, if not null, holds the result of Engine::IsOverloaded.
std::unique_ptr<EngineFactory> CreateMemoryEngineFactory(FileSystem& file_system,
                                                         const bool* is_overloaded = nullptr);

// Returns an empty engine on a private SimulatedFileSystem.
std::unique_ptr<Engine> CreateMemoryEngine();

}  // namespace tallydb

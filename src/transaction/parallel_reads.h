#pragma once

// Engine reads that a long statement shares with threads of the blocking pool.

#include <functional>
#include <span>
#include <string>

#include "engine/snapshot.h"

namespace tallydb {

// False while the reads of all statements occupy half of the cores.
bool HasIdleReadThread();
// As TryStartBlocking, for a read that counts toward that limit.
bool TryStartRead(std::function<void()> read);

struct PrefetchedRow {
  std::string key;
  std::string value;
  bool is_found = false;  // Otherwise the row is absent or unread, or its read has failed.
};

// Reads the `rows` that are not yet found, until their values reach a size limit. Can suspend.
void ReadRowsInParallel(const EngineSnapshot& snapshot, std::span<PrefetchedRow* const> rows);

}  // namespace tallydb

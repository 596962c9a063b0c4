#pragma once

// Engine reads that a long statement shares with threads of the blocking pool.

#include <atomic>
#include <functional>
#include <span>
#include <string>
#include <utility>

#include "engine/snapshot.h"

namespace tallydb {

// False while the reads of all statements occupy half of the cores.
bool HasIdleReadThread();
// As TryStartBlocking, for a read that counts toward that limit.
bool TryStartRead(std::function<void()> read);

// Allows one scan to buffer rows ahead of its consumer, which takes up to about 1 MiB. The process
// has a fixed number, because cursors and merges of partitions can keep many scans open.
class PrefetchPermit {
 public:
  static constexpr unsigned kMaximumCount = 64;

  PrefetchPermit() = default;
  PrefetchPermit(const PrefetchPermit&) = delete;
  ~PrefetchPermit() { Release(); }

  // Returns true if the permit is now, or was already, held.
  bool TryAcquire();
  void Release() {
    if (std::exchange(is_held_, false)) --held_count_;
  }

 private:
  static inline std::atomic<unsigned> held_count_ = 0;
  bool is_held_ = false;
};

struct PrefetchedRow {
  std::string key;
  std::string value;
  bool is_found = false;  // Otherwise the row is absent or unread, or its read has failed.
  bool has_read_disk = false;
};

// Reads the `rows` that are not yet found, until their values reach a size limit. Can omit any
// row, and omits wide ones. Can suspend.
void ReadRowsInParallel(const EngineSnapshot& snapshot, std::span<PrefetchedRow* const> rows);

}  // namespace tallydb

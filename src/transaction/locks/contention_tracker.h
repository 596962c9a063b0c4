#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/mutex.h"
#include "transaction/types.h"

namespace tallydb {

// Finds the keys and relations with the most waiting time, in constant memory. A new key replaces
// the one with the lowest rank in its partition and inherits that rank (the Space-Saving
// algorithm), so a key with a large share is never lost. Thread-safe.
class ContentionTracker {
 public:
  // `key` is empty for a wait for the lock of `table_id`.
  void RecordWait(std::string_view key, uint32_t table_id, Duration duration);
  // The totals of an entry count from its last insertion.
  std::vector<LockContentionInfo> ListEntries();

 private:
  struct Entry {
    uint64_t hash = 0;
    Duration rank{};
    LockContentionInfo info;
  };
  struct alignas(64) Partition {
    void Add(uint64_t hash, std::string_view key, uint32_t table_id, Duration duration);

    Mutex mutex;
    std::vector<Entry> entries ABSL_GUARDED_BY(mutex);
  };

  std::array<Partition, 32> keys_;
  std::array<Partition, 32> relations_;
};

}  // namespace tallydb

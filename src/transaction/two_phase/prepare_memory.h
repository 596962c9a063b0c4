#pragma once

#include <cstddef>

#include "base/mutex.h"
#include "base/status.h"

namespace tallydb {

struct LockOwner;
struct PrepareRecord;

// Returns the memory that an open prepare needs on a primary.
size_t EstimatePrepareSizeBytes(const PrepareRecord& record, const LockOwner& owner,
                                size_t added_lock_count = 0);

// Limits the memory of the open prepares, so that a node with the same budget can restore them.
// Thread-safe.
class PrepareMemoryQuota {
 public:
  // Fails with kOutOfMemory. A quarter of `limit_bytes` is kept for small prepares. A large one is
  // always accepted if it is the only one, because its transaction already holds the memory.
  Status Reserve(size_t size_bytes, size_t limit_bytes);
  // For a restored prepare, which cannot be refused.
  void Add(size_t size_bytes);
  void Release(size_t size_bytes);

 private:
  size_t& GetTotalBytes(size_t size_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  size_t small_total_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t large_total_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace tallydb

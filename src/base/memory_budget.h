#pragma once

#include <atomic>
#include <cstddef>

namespace tallydb {

// Counts the memory of one class of consumers against a limit. Thread-safe; reserve in steps of
// 64 KiB or more, because every call writes one shared cache line.
class MemoryBudget {
 public:
  explicit MemoryBudget(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Returns false, and reserves nothing, if the total would exceed the limit.
  [[nodiscard]] bool TryReserve(size_t size_bytes) {
    if (used_bytes_.fetch_add(size_bytes) + size_bytes <= limit_bytes_) return true;
    Release(size_bytes);
    return false;
  }
  void Release(size_t size_bytes) { used_bytes_.fetch_sub(size_bytes); }

  size_t GetLimitBytes() const { return limit_bytes_; }
  size_t GetUsedBytes() const { return used_bytes_.load(); }

 private:
  const size_t limit_bytes_;
  std::atomic<size_t> used_bytes_ = 0;
};

}  // namespace tallydb

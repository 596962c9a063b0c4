#pragma once

#include <algorithm>
#include <cstddef>
#include <string>

#include "base/memory_budget.h"
#include "base/test_thresholds.h"

namespace tallydb::sql {

// The share of a MemoryBudget that one sort, hash table or row store holds.
class MemoryReservation {
 public:
  // Needs no reservation, so that small statements never touch the shared counter.
  static inline const size_t kUnreservedSizeBytes = SelectThreshold(128 << 10, 1 << 10);

  MemoryReservation() = default;
  MemoryReservation(const MemoryReservation&) = delete;
  ~MemoryReservation() { Release(); }

  static size_t GetLimitBytes(const MemoryBudget& budget) {
    return std::min(budget.GetLimitBytes() / 4, kMaximumSizeBytes);
  }

  // Returns false if the owner may not hold `size_bytes` in total, and has to spill.
  bool TryGrowTo(MemoryBudget& budget, size_t size_bytes) {
    if (size_bytes <= kUnreservedSizeBytes + reserved_bytes_) return true;
    const size_t step_bytes = size_bytes - reserved_bytes_;
    if (size_bytes > GetLimitBytes(budget) || !budget.TryReserve(step_bytes)) return false;
    budget_ = &budget;
    reserved_bytes_ = size_bytes;
    return true;
  }

  void Release() {
    if (reserved_bytes_ > 0) budget_->Release(reserved_bytes_);
    reserved_bytes_ = 0;
  }

 private:
  static inline const size_t kMaximumSizeBytes = SelectThreshold(128 << 20, 24 << 10);

  MemoryBudget* budget_ = nullptr;
  size_t reserved_bytes_ = 0;
};

// Frees a reused buffer that an unusually large row has enlarged.
inline void TrimBuffer(std::string& buffer) {
  constexpr size_t kMaximumRetainedSizeBytes = 4096;
  if (buffer.capacity() > kMaximumRetainedSizeBytes) std::string().swap(buffer);
}

}  // namespace tallydb::sql

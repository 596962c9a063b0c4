#pragma once

// Accounts for the memory of large values, result rows and statements, which cannot spill to disk.
// The total is per process, because arenas and functions do not know their node. Thread-safe.

#include <cstddef>
#include <utility>

#include "base/status.h"

namespace tallydb::sql {

// A smaller object is neither counted nor refused, so that it never touches the shared counter.
inline constexpr size_t kLargeValueSizeBytes = 256 << 10;

// The default is unlimited.
void SetLargeValueMemoryLimit(size_t limit_bytes);
// Lowers that limit, except for the memory of MemoryAccount::GetOversizedRowMemoryBytes.
void SetUsualLargeValueMemoryLimit(size_t limit_bytes);
size_t GetLargeValueMemoryLimit();
size_t GetLargeValueMemoryUsage();
// Before a refusal, `reclaim` is called to free cached objects until it returns false.
void SetLargeValueReclaimer(bool (*reclaim)());
// Calls that function until it returns false.
void EvictCachedLargeValues();

// Fails with kOutOfMemory if `size_bytes` more would exceed the limit. Reserves nothing.
Status CheckLargeValueMemory(size_t size_bytes);
// Fails with kOutOfMemory if `size_bytes` alone exceeds the limit, or a quarter of a lowered one.
Status CheckLargeValueSize(size_t size_bytes);

// The share of the total that one object holds.
class LargeValueCharge {
 public:
  LargeValueCharge() = default;
  // Counts an allocation that cannot fail, even above the limit. Later checks then fail.
  explicit LargeValueCharge(size_t size_bytes);
  LargeValueCharge(LargeValueCharge&& other) noexcept
      : size_bytes_(std::exchange(other.size_bytes_, 0)) {}
  LargeValueCharge& operator=(LargeValueCharge&& other) noexcept {
    std::swap(size_bytes_, other.size_bytes_);
    return *this;
  }
  ~LargeValueCharge() {
    if (size_bytes_ > 0) Release();
  }

  // Raises the share to `size_bytes`, or fails with kOutOfMemory and leaves it unchanged.
  Status GrowTo(size_t size_bytes) {
    if (size_bytes < kLargeValueSizeBytes || size_bytes <= size_bytes_) [[likely]]
      return {};
    return Reserve(size_bytes - size_bytes_);
  }

 private:
  Status Reserve(size_t step_bytes);
  void Release();

  size_t size_bytes_ = 0;
};

}  // namespace tallydb::sql

#include "sql/types/large_values.h"

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/memory_account.h"

namespace tallydb::sql {
namespace {

std::atomic<size_t> large_value_limit_bytes = SIZE_MAX;
std::atomic<size_t> usual_large_value_limit_bytes = SIZE_MAX;
std::atomic<size_t> large_value_usage_bytes = 0;
std::atomic<bool (*)()> large_value_reclaimer = nullptr;

// Returns the usage, after an attempt to make room for `size_bytes`.
size_t ReclaimLargeValueMemory(size_t size_bytes) {
  const auto reclaim = large_value_reclaimer.load();
  while (large_value_usage_bytes + size_bytes > GetLargeValueMemoryLimit() && reclaim != nullptr &&
         reclaim())
    continue;
  return large_value_usage_bytes;
}

Status MakeLargeValueError(size_t usage_bytes, size_t size_bytes, size_t limit_bytes) {
  return MakeError(StatusCode::kOutOfMemory,
                   "cannot allocate {} bytes: the large values, rows and statements of all "
                   "connections use {} bytes and are limited to {}",
                   size_bytes, usage_bytes, limit_bytes)
      .WithHint("Retry later, or raise memory_budget_mb or max_message_size_mb.");
}

Status CheckLargeValueTotal(size_t usage_bytes, size_t size_bytes) {
  const size_t limit_bytes = GetLargeValueMemoryLimit();
  if (usage_bytes + size_bytes <= limit_bytes) return {};
  return MakeLargeValueError(usage_bytes, size_bytes, limit_bytes);
}

}  // namespace

void SetLargeValueMemoryLimit(size_t limit_bytes) {
  usual_large_value_limit_bytes = large_value_limit_bytes = limit_bytes;
}

void SetUsualLargeValueMemoryLimit(size_t limit_bytes) {
  usual_large_value_limit_bytes = limit_bytes;
}

size_t GetLargeValueMemoryLimit() {
  return std::min(large_value_limit_bytes.load(),
                  usual_large_value_limit_bytes + MemoryAccount::GetOversizedRowMemoryBytes());
}

size_t GetLargeValueMemoryUsage() { return large_value_usage_bytes; }

void SetLargeValueReclaimer(bool (*reclaim)()) { large_value_reclaimer = reclaim; }

void EvictCachedLargeValues() {
  const auto reclaim = large_value_reclaimer.load();
  while (reclaim != nullptr && reclaim()) continue;
}

Status CheckLargeValueMemory(size_t size_bytes) {
  return CheckLargeValueTotal(ReclaimLargeValueMemory(size_bytes), size_bytes);
}

Status CheckLargeValueSize(size_t size_bytes) {
  // The copies of an encoded row are not counted, so it gets only a part of a lowered limit.
  const size_t limit_bytes = usual_large_value_limit_bytes == large_value_limit_bytes
                                 ? GetLargeValueMemoryLimit()
                                 : std::min(large_value_limit_bytes.load(),
                                            usual_large_value_limit_bytes / 4 +
                                                MemoryAccount::GetOversizedRowMemoryBytes());
  return size_bytes <= limit_bytes
             ? Status()
             : MakeLargeValueError(large_value_usage_bytes, size_bytes, limit_bytes);
}

LargeValueCharge::LargeValueCharge(size_t size_bytes) {
  if (size_bytes < kLargeValueSizeBytes) return;
  size_bytes_ = size_bytes;
  large_value_usage_bytes += size_bytes;
}

Status LargeValueCharge::Reserve(size_t step_bytes) {
  size_t usage_bytes = ReclaimLargeValueMemory(step_bytes);
  do {
    RETURN_IF_ERROR(CheckLargeValueTotal(usage_bytes, step_bytes));
  } while (!large_value_usage_bytes.compare_exchange_weak(usage_bytes, usage_bytes + step_bytes));
  size_bytes_ += step_bytes;
  return {};
}

void LargeValueCharge::Release() { large_value_usage_bytes -= std::exchange(size_bytes_, 0); }

}  // namespace tallydb::sql

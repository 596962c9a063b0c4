#include "base/memory_governor.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "base/eager_purge.h"
#include "base/fiber_memory.h"
#include "base/stack_usage.h"

namespace tallydb {
namespace {

constexpr Duration kCacheAdjustmentInterval = std::chrono::milliseconds(100);
constexpr Duration kRequestedAdjustmentDelay = std::chrono::milliseconds(5);
constexpr double kMinimumCacheFraction = 0.05;

std::atomic<double> thread_cache_fraction = 1;

}  // namespace

int64_t MeasurePrivateMemoryBytes() {
  // Stays open, so that it also works at the descriptor limit.
  static const int descriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  if (pread(descriptor, text.data(), text.size() - 1, 0) <= 0) return 0;
  int64_t virtual_page_count = 0;
  int64_t resident_page_count = 0;
  int64_t file_page_count = 0;
  std::istringstream(text.data()) >> virtual_page_count >> resident_page_count >> file_page_count;
  return (resident_page_count - file_page_count) * getpagesize();
}

// The limit, the guarantee and the reserve for small objects add up to 1.2 budgets and 64 MiB.
MemoryGovernor::MemoryGovernor(int64_t budget_bytes, std::function<int64_t()> measure_usage_bytes)
    : budget_bytes_(budget_bytes),
      target_bytes_(budget_bytes + (32 << 20)),
      limit_bytes_(budget_bytes + budget_bytes / 10 + (40 << 20)),
      guaranteed_bytes_(budget_bytes / 10 + (16 << 20)),
      measure_usage_bytes_(std::move(measure_usage_bytes)),
      executor_(GetThreadExecutorFactory().CreateExecutor("memory")) {
  SetDeepStackLimit(budget_bytes / 16);
  executor_->Post([this] { AdjustPeriodically(); });
}

std::shared_ptr<void> MemoryGovernor::RegisterCache(CacheResizer resize) {
  const std::lock_guard lock(mutex_);
  const auto position = caches_.insert(caches_.end(), std::move(resize));
  return {this, [position](MemoryGovernor* governor) {
            const std::lock_guard erase_lock(governor->mutex_);
            governor->caches_.erase(position);
          }};
}

size_t MemoryGovernor::ScaleThreadCacheSize(size_t size_bytes) {
  return std::max(size_bytes / 4,
                  static_cast<size_t>(static_cast<double>(size_bytes) * thread_cache_fraction));
}

void MemoryGovernor::SetWideRowBacklog(bool has_backlog, size_t wide_row_size_bytes) {
  constexpr auto kBacklogLifetime = std::chrono::seconds(5);
  wide_row_size_bytes_ = wide_row_size_bytes;
  wide_row_backlog_end_ =
      has_backlog ? GetSystemMonotonicTime() + kBacklogLifetime : MonotonicTime();
}

void MemoryGovernor::DelayWideRows(Duration duration, size_t wide_row_size_bytes) {
  wide_row_size_bytes_ = wide_row_size_bytes;
  wide_row_delay_end_ = GetSystemMonotonicTime() + duration;
}

bool MemoryGovernor::IsExhausted() const {
  return IsAboveLimit() && cache_fraction_ <= kMinimumCacheFraction;
}

Status MemoryGovernor::RecordRefusal() {
  ++refusal_count_;
  return MakeError(StatusCode::kOutOfMemory,
                   "out of memory: the node uses {} MiB after evicting its caches, and its budget "
                   "is {} MiB",
                   usage_bytes_ >> 20, budget_bytes_ >> 20)
      .WithHint(
          "Retry later, use smaller transactions, close cursors and prepared statements, or raise "
          "memory_budget_mb.");
}

void MemoryGovernor::RecordGrowth(int64_t size_bytes) {
  if (unmeasured_growth_bytes_.fetch_add(size_bytes) + size_bytes < 1 << 20) return;
  unmeasured_growth_bytes_ = 0;
  usage_bytes_ = measure_usage_bytes_();
  if (IsAboveLimit()) RequestAdjustment();
}

void MemoryGovernor::RequestAdjustment() {
  if (is_adjustment_requested_.exchange(true)) return;
  executor_->PostAfter(kRequestedAdjustmentDelay, [this] {
    AdjustCaches();
    is_adjustment_requested_ = false;
  });
}

void MemoryGovernor::AdjustPeriodically() {
  // Each thread's arena would keep its copies of wide rows for seconds.
  if (const auto size_bytes = static_cast<size_t>(budget_bytes_ / 64);
      size_bytes < kDefaultEagerPurgeSizeBytes)
    SetEagerPurgeSize(size_bytes);
  AdjustCaches();
  executor_->PostAfter(kCacheAdjustmentInterval, [this] { AdjustPeriodically(); });
}

void MemoryGovernor::AdjustCaches() {
  usage_bytes_ = measure_usage_bytes_();
  const double excess_fraction =
      static_cast<double>(usage_bytes_ - target_bytes_) / static_cast<double>(budget_bytes_);
  const double fraction = cache_fraction_;
  // Within this distance below the target, the caches keep their size.
  constexpr double kHysteresisFraction = 0.04;
  if (IsAboveLimit()) {
    // A larger step would hold the mutexes of the caches for too long.
    ResizeCaches(std::max(fraction - 0.1, kMinimumCacheFraction));
    ReleaseFreeMemory();
    usage_bytes_ = measure_usage_bytes_();
  } else if (excess_fraction > 0) {
    // jemalloc returns freed pages within 50 intervals. Faster steps would evict too much.
    ResizeCaches(std::max(fraction - excess_fraction / 50, kMinimumCacheFraction));
  } else if (excess_fraction < -kHysteresisFraction && fraction < 1) {
    ResizeCaches(std::min(fraction - excess_fraction / 16, 1.0));
  }
  if (!IsAboveLimit()) {
    reserve_usage_bytes_ = 0;
  } else if (cache_fraction_ <= kMinimumCacheFraction) {
    ++exhaustion_count_;
  }
}

void MemoryGovernor::ResizeCaches(double fraction) {
  cache_fraction_ = fraction;
  thread_cache_fraction = fraction;
  const std::lock_guard lock(mutex_);
  for (const CacheResizer& resize : caches_) resize(fraction);
}

}  // namespace tallydb

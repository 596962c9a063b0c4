#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "base/clock.h"
#include "base/executor.h"
#include "base/status.h"

namespace tallydb {

// Returns the resident anonymous memory of this process.
int64_t MeasurePrivateMemoryBytes();

// Keeps the measured memory of the process near a budget; see journal/decisions/resource-limits.md.
// Above a target it shrinks the caches. Above a limit, MemoryAccount makes growing clients wait for
// that, and refuses them if it is not enough. The log and the engine are never refused.
// Thread-safe.
class MemoryGovernor {
 public:
  // Evicts entries until the cache has at most `fraction` of its configured size.
  using CacheResizer = std::function<void(double fraction)>;

  MemoryGovernor(int64_t budget_bytes, std::function<int64_t()> measure_usage_bytes);

  // `resize` is called on the governor's thread until the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> RegisterCache(CacheResizer resize);
  // For thread-local caches, which only their own thread can shrink.
  static size_t ScaleThreadCacheSize(size_t size_bytes);

  // True if a client that has a more compact form of its state should change to it.
  bool ShouldSpill() const {
    return IsAboveLimit() || (charged_bytes_ > guaranteed_bytes_ && IsMemoryScarce());
  }

  // Divides the share of suspended statements. Call it before any statement runs.
  void SetEventLoopCount(int64_t count) { loop_statement_share_bytes_ = budget_bytes_ / 8 / count; }

  // See MemoryAccount::AdmitRowWrite. Call it before any statement runs.
  void SetRowSizeLimit(int64_t size_bytes) { row_size_limit_bytes_ = size_bytes; }

  // The engine reports whether further rows of `wide_row_size_bytes` would make its next compaction
  // exceed the budget. A report expires, because the engine can have stopped its compactions.
  void SetWideRowBacklog(bool has_backlog, size_t wide_row_size_bytes);
  // For a backlog that is known to last, such as that of other nodes.
  void DelayWideRows(Duration duration, size_t wide_row_size_bytes);
  bool HasBacklogForRow(size_t row_size_bytes) const {
    return row_size_bytes >= wide_row_size_bytes_ &&
           GetSystemMonotonicTime() <
               std::max(wide_row_backlog_end_.load(), wide_row_delay_end_.load());
  }

  double GetCacheFraction() const { return cache_fraction_; }
  uint64_t GetRefusalCount() const { return refusal_count_; }

 private:
  friend class MemoryAccount;
  friend class StatementAdmission;

  int64_t GetLoopStatementShareBytes() const { return loop_statement_share_bytes_; }
  bool IsMemoryScarce() const { return usage_bytes_ > budget_bytes_ / 4 * 3; }
  bool IsAboveTarget() const { return usage_bytes_ > target_bytes_; }
  bool IsAboveLimit(int64_t margin_bytes = 0) const {
    return usage_bytes_ > limit_bytes_ + margin_bytes;
  }
  // True if the usage is above the limit, and nothing is left to evict.
  bool IsExhausted() const;
  // Returns the error for the client.
  Status RecordRefusal();
  // Measures again after each MiB of growth, because a client can allocate faster than the timer.
  void RecordGrowth(int64_t size_bytes);
  void RequestAdjustment();
  void AdjustPeriodically();
  void AdjustCaches();
  void ResizeCaches(double fraction);

  const int64_t budget_bytes_;
  const int64_t target_bytes_;
  const int64_t limit_bytes_;
  // Open transactions together can hold this much, whatever else has taken the memory.
  const int64_t guaranteed_bytes_;
  int64_t loop_statement_share_bytes_ = budget_bytes_ / 8;
  int64_t row_size_limit_bytes_ = INT64_MAX;
  const std::function<int64_t()> measure_usage_bytes_;

  std::mutex mutex_;  // Guards caches_.
  std::list<CacheResizer> caches_;
  std::atomic<double> cache_fraction_ = 1;
  std::atomic<bool> is_adjustment_requested_ = false;
  // Counts the adjustments that ended above the limit with nothing left to evict.
  std::atomic<uint64_t> exhaustion_count_ = 0;
  // Its value at the last refusal. One refusal can free enough for the other waiters.
  std::atomic<uint64_t> refused_exhaustion_count_ = 0;
  std::atomic<uint64_t> refusal_count_ = 0;
  std::atomic<MonotonicTime> wide_row_backlog_end_{};
  std::atomic<MonotonicTime> wide_row_delay_end_{};
  std::atomic<size_t> wide_row_size_bytes_ = 0;

  alignas(64) std::atomic<int64_t> usage_bytes_ = 0;
  alignas(64) std::atomic<int64_t> charged_bytes_ = 0;
  std::atomic<int64_t> charged_account_count_ = 0;
  std::atomic<int64_t> unmeasured_growth_bytes_ = 0;
  // The small objects that were admitted since the usage passed the limit.
  std::atomic<int64_t> reserve_usage_bytes_ = 0;
  const std::unique_ptr<Executor> executor_;  // Last, so that it stops first.
};

}  // namespace tallydb

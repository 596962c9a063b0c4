#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "base/executor.h"
#include "base/mutex.h"
#include "base/status.h"

namespace tallydb {

struct PrimaryState;

// Fills the free space of the row cache after a start, a promotion or a bulk load. It samples the
// keys that miss, and scans the ranges between them in the background, where a row costs a
// tenth of a point read. It abandons a keyspace in which the misses are too sparse for the
// cache to cover. Thread-safe.
class RowCacheLoader {
 public:
  static constexpr size_t kSampleKeyCount = 1024;
  static constexpr uint64_t kMissesPerSampleKey = 16;

  // Works for at most `time_share` of the time. `get_primary` returns null on a replica.
  RowCacheLoader(ExecutorFactory& executor_factory, const Clock& clock, size_t capacity_bytes,
                 double time_share, std::function<std::shared_ptr<PrimaryState>()> get_primary);

  // Reports a locked row that was read from the engine.
  void RecordMiss(std::string_view key);
  bool IsLoading() const { return is_loading_; }

 private:
  void RunStep();
  // Returns false if the cache is nearly full.
  Result<bool> LoadNextRows(PrimaryState& primary);
  void StartNextKeyspace();

  const Clock& clock_;
  const size_t capacity_bytes_;
  const double time_share_;
  const std::function<std::shared_ptr<PrimaryState>()> get_primary_;
  std::atomic<bool> is_sampling_ = true;
  std::atomic<bool> is_loading_ = false;
  Mutex mutex_;
  std::set<std::string> sample_keys_ ABSL_GUARDED_BY(mutex_);

  // Owned by executor_.
  std::set<std::string> remaining_keys_;
  std::string next_key_;
  // Grows at each sample key that the scan passes.
  int64_t scan_budget_bytes_ = 0;

  const std::unique_ptr<Executor> executor_;  // Last, so that it stops first.
};

}  // namespace tallydb

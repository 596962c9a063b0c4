#include "transaction/locks/row_cache_loader.h"

#include <spdlog/spdlog.h>

#include "transaction/engine_reads.h"
#include "transaction/primary_state.h"

namespace tallydb {
namespace {

constexpr size_t kLoadedRowsPerStep = 2048;
constexpr Duration kMaximumStepPause = std::chrono::seconds(1);
constexpr Duration kMissSamplingPause = std::chrono::minutes(1);
// The gaps between random keys vary, so a scan starts with the budget of several.
constexpr int64_t kInitialGapBudgetCount = 4;

// At this distance between sample keys, a full cache would prevent a quarter of the misses.
int64_t ComputeGapBudgetBytes(size_t capacity_bytes) {
  return static_cast<int64_t>(4 * capacity_bytes / RowCacheLoader::kSampleKeyCount);
}

}  // namespace

RowCacheLoader::RowCacheLoader(ExecutorFactory& executor_factory, const Clock& clock,
                               size_t capacity_bytes, double time_share,
                               std::function<std::shared_ptr<PrimaryState>()> get_primary)
    : clock_(clock),
      capacity_bytes_(capacity_bytes),
      time_share_(time_share),
      get_primary_(std::move(get_primary)),
      executor_(executor_factory.CreateExecutor("row-cache-load")) {}

void RowCacheLoader::RecordMiss(std::string_view key) {
  if (!is_sampling_.load(std::memory_order_relaxed) || GetKeyspace(key) < kFirstUserKeyspace ||
      HashRowKey(key) % kMissesPerSampleKey != 0) {
    return;
  }
  MutexLock lock(mutex_);
  if (!is_sampling_) return;
  sample_keys_.emplace(key);
  if (sample_keys_.size() < kSampleKeyCount) return;
  is_sampling_ = false;
  is_loading_ = true;
  std::set<std::string> keys = std::exchange(sample_keys_, {});
  lock.Unlock();
  executor_->Post([this, keys = std::move(keys)]() mutable {
    remaining_keys_ = std::move(keys);
    StartNextKeyspace();
    RunStep();
  });
}

void RowCacheLoader::StartNextKeyspace() {
  if (remaining_keys_.empty()) return;
  next_key_ = *remaining_keys_.begin();
  scan_budget_bytes_ = kInitialGapBudgetCount * ComputeGapBudgetBytes(capacity_bytes_);
}

void RowCacheLoader::RunStep() {
  if (const auto primary = get_primary_(); primary && !remaining_keys_.empty()) {
    const MonotonicTime start_time = clock_.GetMonotonicTime();
    const Result<bool> has_space = LoadNextRows(*primary);
    if (has_space.IsOk() && *has_space) {
      const auto pause = (clock_.GetMonotonicTime() - start_time) * (1 / time_share_ - 1);
      return executor_->PostAfter(
          std::min(std::chrono::duration_cast<Duration>(pause), kMaximumStepPause),
          [this] { RunStep(); });
    }
    if (!has_space.IsOk()) {
      spdlog::info("stopped loading the row cache: {}", has_space.GetStatus().ToString());
    }
  }
  remaining_keys_.clear();
  is_loading_ = false;
  executor_->PostAfter(kMissSamplingPause, [this] { is_sampling_ = true; });
}

Result<bool> RowCacheLoader::LoadNextRows(PrimaryState& primary) {
  if (primary.rows.IsNearlyFull()) return false;
  // Each step takes the newest view, because CacheRow refuses the rows of an old one.
  ASSIGN_OR_RETURN(const auto view, primary.GetReadView());
  const std::string keyspace_end = MakeKeyspaceRange(GetKeyspace(next_key_)).end;
  const auto keys_end = remaining_keys_.lower_bound(keyspace_end);
  const auto cursor =
      view->snapshot->OpenCursor({next_key_, keyspace_end}, ScanDirection::kForward);
  for (size_t row_count = 0; scan_budget_bytes_ > 0 && remaining_keys_.begin() != keys_end;
       ++row_count) {
    ASSIGN_OR_RETURN(const bool has_row, AdvanceEngineCursor(*cursor));
    if (!has_row) break;
    const std::string_view key = cursor->GetKey();
    if (row_count == kLoadedRowsPerStep) {
      next_key_ = key;
      return true;
    }
    const size_t size_bytes = key.size() + cursor->GetValue().size();
    if (size_bytes <= RowTable::kMaximumCachedRowSizeBytes) {
      primary.rows.CacheRow(key, view->applied_index, cursor->GetValue());
    }
    scan_budget_bytes_ -= static_cast<int64_t>(sizeof(RowEntry) + size_bytes);
    while (remaining_keys_.begin() != keys_end && *remaining_keys_.begin() <= key) {
      remaining_keys_.erase(remaining_keys_.begin());
      scan_budget_bytes_ += ComputeGapBudgetBytes(capacity_bytes_);
    }
  }
  remaining_keys_.erase(remaining_keys_.begin(), keys_end);
  StartNextKeyspace();
  return true;
}

}  // namespace tallydb

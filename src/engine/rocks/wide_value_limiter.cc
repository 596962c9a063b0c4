#include "engine/rocks/wide_value_limiter.h"

#include <rocksdb/concurrent_task_limiter.h>
#include <rocksdb/db.h>
#include <rocksdb/table_properties.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <utility>

#include "base/memory_account.h"
#include "base/memory_governor.h"
#include "engine/rocks/properties.h"

namespace tallydb::rocks {
namespace {

constexpr size_t kBudgetToWideValueRatio = 64;
constexpr size_t kBlockCopyCount = 2;

// A compaction runs on one thread, which also calls the listeners. Not each reports its start.
thread_local bool is_automatic_compaction = false;

class WideValueTracker final : public WideValueLimiter {
 public:
  WideValueTracker(const rocksdb::Options& options, size_t budget_bytes, MemoryGovernor& governor)
      : limiter_(options.compaction_thread_limiter),
        level0_trigger_count_(options.level0_file_num_compaction_trigger),
        budget_bytes_(budget_bytes),
        governor_(governor) {}

  size_t GetWideValueBytes() const {
    return std::max(budget_bytes_ / kBudgetToWideValueRatio, MemoryAccount::kWideRowSizeBytes);
  }

  // For a new file outside a compaction.
  void RecordWideValue(size_t size_bytes) {
    const std::lock_guard lock(mutex_);
    widest_value_bytes_ = std::max(widest_value_bytes_, size_bytes);
    recent_wide_bytes_ += size_bytes;
  }

  WideValueBacklog GetBacklog() const override {
    return running_compaction_count_ > 0 ? backlog_.load() : WideValueBacklog::kNone;
  }
  void DelayWideRows(Duration duration) override {
    governor_.DelayWideRows(duration, GetWideValueBytes());
  }

  void OnCompactionBegin(rocksdb::DB* /*database*/,
                         const rocksdb::CompactionJobInfo& /*job*/) override {
    is_automatic_compaction = true;
    ++running_compaction_count_;
  }
  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& /*job*/) override {
    UpdateBacklog(*database, /*has_flushed=*/true);
  }
  void OnCompactionCompleted(rocksdb::DB* database,
                             const rocksdb::CompactionJobInfo& /*job*/) override {
    UpdateBacklog(*database, /*has_flushed=*/false);
    if (std::exchange(is_automatic_compaction, false)) --running_compaction_count_;
  }

 private:
  void UpdateBacklog(rocksdb::DB& database, bool has_flushed) {
    const std::lock_guard lock(mutex_);
    if (widest_value_bytes_ == 0) return;
    if (has_flushed) recent_wide_bytes_ -= recent_wide_bytes_ / level0_trigger_count_;
    if (recent_wide_bytes_ < GetWideValueBytes() / 2) widest_value_bytes_ = 0;
    // An occasional wide value must not slow the compactions of other rows.
    const bool is_limited = recent_wide_bytes_ >= budget_bytes_ / 4;
    limiter_->SetMaxOutstandingTask(is_limited ? 1 : -1);
    const uint64_t file_count =
        GetNumericProperty(database, rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0");
    // Below the trigger, no compaction would end the backlog.
    const auto is_backlog = [&](uint64_t count) {
      return is_limited && count >= level0_trigger_count_ &&
             kBlockCopyCount * count * widest_value_bytes_ >= budget_bytes_ / 2;
    };
    backlog_ = is_backlog(file_count * 2 / 3) ? WideValueBacklog::kCritical
               : is_backlog(file_count)       ? WideValueBacklog::kHigh
                                              : WideValueBacklog::kNone;
    governor_.SetWideRowBacklog(is_backlog(file_count), GetWideValueBytes());
  }

  const std::shared_ptr<rocksdb::ConcurrentTaskLimiter> limiter_;
  const uint64_t level0_trigger_count_;
  const size_t budget_bytes_;
  MemoryGovernor& governor_;
  std::atomic<int> running_compaction_count_ = 0;
  std::atomic<WideValueBacklog> backlog_ = WideValueBacklog::kNone;
  std::mutex mutex_;
  size_t widest_value_bytes_ = 0;
  size_t recent_wide_bytes_ = 0;  // Decays with each flush, and so estimates those in level 0.
};

class WideValueCollector final : public rocksdb::TablePropertiesCollector {
 public:
  // `tracker` is null for the output of a compaction.
  explicit WideValueCollector(WideValueTracker* tracker)
      : tracker_(tracker), wide_value_bytes_(tracker ? tracker->GetWideValueBytes() : SIZE_MAX) {}

  rocksdb::Status AddUserKey(const rocksdb::Slice& /*key*/, const rocksdb::Slice& value,
                             rocksdb::EntryType /*type*/, rocksdb::SequenceNumber /*sequence*/,
                             uint64_t /*file_size_bytes*/) override {
    if (value.size() >= wide_value_bytes_) [[unlikely]]
      tracker_->RecordWideValue(value.size());
    return rocksdb::Status::OK();
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override {
    return rocksdb::Status::OK();
  }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return "WideValueCollector"; }

 private:
  WideValueTracker* const tracker_;
  const size_t wide_value_bytes_;
};

class WideValueCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  explicit WideValueCollectorFactory(std::shared_ptr<WideValueTracker> tracker)
      : tracker_(std::move(tracker)) {}

  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context context) override {
    return new WideValueCollector(context.level_at_creation <= 0 ? tracker_.get() : nullptr);
  }
  const char* Name() const override { return "WideValueCollectorFactory"; }

 private:
  const std::shared_ptr<WideValueTracker> tracker_;
};

}  // namespace

void LimitCompactionsOfWideValues(rocksdb::Options& options, size_t memory_budget_bytes,
                                  MemoryGovernor& governor) {
  options.compaction_thread_limiter.reset(rocksdb::NewConcurrentTaskLimiter("wide values", -1));
  const auto tracker = std::make_shared<WideValueTracker>(options, memory_budget_bytes, governor);
  options.listeners.push_back(tracker);
  options.table_properties_collector_factories.push_back(
      std::make_shared<WideValueCollectorFactory>(tracker));
}

WideValueLimiter* FindWideValueLimiter(const rocksdb::Options& options) {
  for (const auto& listener : options.listeners) {
    if (auto* const limiter = dynamic_cast<WideValueLimiter*>(listener.get())) return limiter;
  }
  return nullptr;
}

}  // namespace tallydb::rocks

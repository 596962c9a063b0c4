#include "engine/rocks/compaction_pacer.h"

#include <rocksdb/db.h>
#include <rocksdb/listener.h>
#include <rocksdb/rate_limiter.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <mutex>
#include <thread>

#include "engine/rocks/properties.h"
#include "engine/rocksdb_engine.h"

namespace tallydb::rocks {
namespace {

using DatabaseProperties = rocksdb::DB::Properties;
using Seconds = std::chrono::duration<double>;

constexpr int64_t kMinimumBytesPerSecond = 32 << 20;
// For a compaction that frees space or was requested, which the backlog does not include.
constexpr int64_t kMinimumRequestedBytesPerSecond = 64 << 20;
constexpr int64_t kMinimumExpeditedBytesPerSecond = 160 << 20;
constexpr Duration kExpeditedDuration = std::chrono::seconds(3);
constexpr double kBacklogSeconds = 45;
constexpr double kBacklogAveragingSeconds = 20;
// Above this backlog the rate rises at once, to 800 MB/s where RocksDB throttles the writers.
constexpr double kUrgentBacklogBytes = uint64_t{32} << 30;
constexpr double kUrgentBacklogSeconds = 40;
// Level 0 ordinarily grows by this many files during its own compaction.
constexpr int64_t kOrdinaryExcessLevel0FileCount = 8;
constexpr double kLevel0FilesPerDoubling = 2.5;
// With kLargeWriteAheadFileAge of the maintenance, a write-ahead file then lives for under 30 s.
constexpr Duration kMaximumFlushPacingDuration = std::chrono::milliseconds(3500);
constexpr int kFlushIntervalToDurationRatio = 4;
constexpr int kMemtableToFileSizeRatio = 2;

// Spaces writes evenly.
class WriteSchedule {
 public:
  // Returns the time for which a write of `size_bytes` must wait.
  Duration ReserveWrite(int64_t size_bytes, int64_t bytes_per_second) {
    const std::lock_guard lock(mutex_);
    const MonotonicTime now = GetSystemMonotonicTime();
    const MonotonicTime write_time = std::max(next_write_time_, now);
    next_write_time_ =
        write_time + Duration(std::chrono::seconds(1)) * size_bytes / bytes_per_second;
    return write_time - now;
  }

 private:
  std::mutex mutex_;
  MonotonicTime next_write_time_;
};

// Of the calling thread's compaction, which also calls the listeners.
thread_local bool is_level0_compaction = false;
thread_local bool is_requested_compaction = false;

// RocksDB's own limiter releases the writes in bursts, and has one rate for all of them.
class BackgroundRateLimiter final : public rocksdb::RateLimiter {
 public:
  void SetBytesPerSecond(int64_t bytes_per_second) override {
    compaction_bytes_per_second_ = bytes_per_second;
  }
  int64_t GetBytesPerSecond() const override { return compaction_bytes_per_second_; }
  int64_t GetSingleBurstBytes() const override { return INT32_MAX; }
  int64_t GetTotalBytesThrough(rocksdb::Env::IOPriority /*priority*/) const override { return 0; }
  int64_t GetTotalRequests(rocksdb::Env::IOPriority /*priority*/) const override { return 0; }

  // Both kinds of job have another priority while writes are stalled.
  using RateLimiter::Request;
  void Request(int64_t size_bytes, rocksdb::Env::IOPriority priority,
               rocksdb::Statistics* /*statistics*/) override {
    if (priority == rocksdb::Env::IO_LOW) PaceCompaction(size_bytes);
    if (priority == rocksdb::Env::IO_HIGH) PaceFlush(size_bytes);
  }

  void StartFlushPacing(int64_t bytes_per_second, MonotonicTime end_time) {
    flush_bytes_per_second_ = bytes_per_second;
    flush_pacing_end_time_ = end_time;
  }
  void EndFlushPacing() { flush_pacing_end_time_ = MonotonicTime(); }

  void ExpediteCompactions() {
    expedited_end_time_ = GetSystemMonotonicTime() + kExpeditedDuration;
  }

  std::atomic<int> flush_waiter_count = 0;

 private:
  void PaceCompaction(int64_t size_bytes) {
    const bool is_expedited = GetSystemMonotonicTime() < expedited_end_time_.load();
    const int64_t bytes_per_second = std::max(
        {GetBytesPerSecond(), is_requested_compaction ? kMinimumRequestedBytesPerSecond : 0,
         is_expedited ? kMinimumExpeditedBytesPerSecond : 0});
    const Duration delay = compaction_schedule_.ReserveWrite(size_bytes, bytes_per_second);
    // The compaction of level 0 has one thread and blocks those of the next level, so it uses the
    // rate first.
    std::this_thread::sleep_for(
        is_level0_compaction ? level0_schedule_.ReserveWrite(size_bytes, bytes_per_second) : delay);
  }

  void PaceFlush(int64_t size_bytes) {
    if (flush_waiter_count > 0 || GetSystemMonotonicTime() >= flush_pacing_end_time_.load()) return;
    std::this_thread::sleep_for(flush_schedule_.ReserveWrite(size_bytes, flush_bytes_per_second_));
  }

  std::atomic<int64_t> compaction_bytes_per_second_ = kMinimumBytesPerSecond;
  std::atomic<int64_t> flush_bytes_per_second_ = kMinimumBytesPerSecond;
  std::atomic<MonotonicTime> flush_pacing_end_time_;
  std::atomic<MonotonicTime> expedited_end_time_;
  WriteSchedule compaction_schedule_;
  WriteSchedule level0_schedule_;
  WriteSchedule flush_schedule_;
};

class PacingListener final : public rocksdb::EventListener {
 public:
  PacingListener(const rocksdb::Options& options, std::shared_ptr<BackgroundRateLimiter> limiter)
      : limiter_(std::move(limiter)),
        level0_trigger_count_(options.level0_file_num_compaction_trigger),
        controller_(options.write_buffer_size) {}

  void OnMemTableSealed(const rocksdb::MemTableInfo& /*memtable*/) override {
    const std::lock_guard lock(mutex_);
    const MonotonicTime now = GetSystemMonotonicTime();
    fill_duration_ = now - std::exchange(seal_time_, now);
    limiter_->EndFlushPacing();
  }
  void OnFlushBegin(rocksdb::DB* database, const rocksdb::FlushJobInfo& /*flush*/) override {
    std::unique_lock lock(mutex_);
    const MonotonicTime seal_time = seal_time_;
    lock.unlock();
    const uint64_t memtable_count =
        GetNumericProperty(*database, DatabaseProperties::kNumImmutableMemTable);
    // It includes the new memtable, which is nearly empty.
    const uint64_t memtable_bytes =
        GetNumericProperty(*database, DatabaseProperties::kCurSizeAllMemTables);
    lock.lock();
    if (memtable_count > 1 || seal_time != seal_time_) return;
    const Duration duration =
        std::clamp<Duration>(fill_duration_ / kFlushIntervalToDurationRatio,
                             std::chrono::milliseconds(1), kMaximumFlushPacingDuration);
    const auto bytes_per_second = static_cast<int64_t>(
        static_cast<double>(memtable_bytes) / kMemtableToFileSizeRatio / Seconds(duration).count());
    limiter_->StartFlushPacing(std::max(bytes_per_second, kMinimumBytesPerSecond),
                               seal_time + duration);
  }
  // Large commits fill level 0 faster than flushes, also on a replica.
  void OnExternalFileIngested(rocksdb::DB* /*database*/,
                              const rocksdb::ExternalFileIngestionInfo& /*file*/) override {
    limiter_->ExpediteCompactions();
  }
  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& /*flush*/) override {
    UpdateCompactionRate(*database);
  }
  void OnCompactionBegin(rocksdb::DB* database,
                         const rocksdb::CompactionJobInfo& compaction) override {
    using Reason = rocksdb::CompactionReason;
    is_level0_compaction = compaction.base_input_level == 0;
    is_requested_compaction = compaction.compaction_reason != Reason::kLevelL0FilesNum &&
                              compaction.compaction_reason != Reason::kLevelMaxLevelSize;
    UpdateCompactionRate(*database);
  }
  void OnCompactionCompleted(rocksdb::DB* database,
                             const rocksdb::CompactionJobInfo& /*compaction*/) override {
    UpdateCompactionRate(*database);
  }

 private:
  void UpdateCompactionRate(rocksdb::DB& database) {
    const uint64_t pending_bytes =
        GetNumericProperty(database, DatabaseProperties::kEstimatePendingCompactionBytes);
    const auto level0_file_count = static_cast<int64_t>(
        GetNumericProperty(database, DatabaseProperties::kNumFilesAtLevelPrefix + "0"));
    const std::lock_guard lock(mutex_);
    limiter_->SetBytesPerSecond(static_cast<int64_t>(controller_.UpdateRate(
        GetSystemMonotonicTime(), pending_bytes, level0_file_count - level0_trigger_count_)));
  }

  const std::shared_ptr<BackgroundRateLimiter> limiter_;
  const int level0_trigger_count_;
  std::mutex mutex_;
  CompactionRateController controller_;
  MonotonicTime seal_time_ = GetSystemMonotonicTime();
  Duration fill_duration_{};  // Of the memtable that was sealed last.
};

}  // namespace

// The usual backlog grows with the memtable, and so does the time until the next one.
CompactionRateController::CompactionRateController(size_t memtable_bytes)
    : backlog_seconds_(
          kBacklogSeconds *
          std::clamp(static_cast<double>(memtable_bytes) / kSmallMemtableBytes, 1.0, 4.0)) {}

uint64_t CompactionRateController::UpdateRate(MonotonicTime now, uint64_t pending_bytes,
                                              int64_t excess_level0_file_count) {
  const double elapsed_seconds = Seconds(now - std::exchange(update_time_, now)).count();
  average_pending_bytes_ = std::lerp(pending_bytes_, average_pending_bytes_,
                                     std::exp(-elapsed_seconds / kBacklogAveragingSeconds));
  pending_bytes_ = static_cast<double>(pending_bytes);
  const double rate = std::max({static_cast<double>(kMinimumBytesPerSecond),
                                average_pending_bytes_ / backlog_seconds_,
                                (pending_bytes_ - kUrgentBacklogBytes) / kUrgentBacklogSeconds});
  const auto file_count = static_cast<double>(
      std::clamp<int64_t>(excess_level0_file_count - kOrdinaryExcessLevel0FileCount, 0, 24));
  return static_cast<uint64_t>(rate * std::exp2(file_count / kLevel0FilesPerDoubling));
}

uint64_t ChooseSoftBacklogLimit(uint64_t pending_bytes, uint64_t current_limit_bytes,
                                uint64_t configured_limit_bytes) {
  if (pending_bytes >= configured_limit_bytes / 2) return configured_limit_bytes;
  const bool is_moderate =
      pending_bytes >= configured_limit_bytes / 64 && pending_bytes < configured_limit_bytes / 3;
  return is_moderate ? 0 : current_limit_bytes;
}

void EnableCompactionPacing(rocksdb::Options& options) {
  const auto limiter = std::make_shared<BackgroundRateLimiter>();
  options.rate_limiter = limiter;
  options.listeners.push_back(std::make_shared<PacingListener>(options, limiter));
}

void ExpediteCompactions(const rocksdb::Options& options) {
  if (auto* const limiter = dynamic_cast<BackgroundRateLimiter*>(options.rate_limiter.get()))
    limiter->ExpediteCompactions();
}

std::shared_ptr<void> SuspendFlushPacing(const rocksdb::Options& options) {
  const auto limiter = std::dynamic_pointer_cast<BackgroundRateLimiter>(options.rate_limiter);
  if (!limiter) return nullptr;
  ++limiter->flush_waiter_count;
  return {limiter.get(), [limiter](void* /*pointer*/) { --limiter->flush_waiter_count; }};
}

}  // namespace tallydb::rocks

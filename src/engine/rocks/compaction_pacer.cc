#include "engine/rocks/compaction_pacer.h"

#include <rocksdb/db.h>
#include <rocksdb/listener.h>
#include <rocksdb/rate_limiter.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "engine/rocksdb_engine.h"

namespace tallydb::rocks {
namespace {

constexpr uint64_t kMinimumCompactionBytesPerSecond = 64 << 20;
constexpr uint64_t kCompactionBacklogSeconds = 20;
constexpr double kLevel0FilesPerDoubling = 4;

// Spaces the writes evenly. RocksDB's own limiter releases them in bursts, and delays flushes too.
class CompactionRateLimiter final : public rocksdb::RateLimiter {
 public:
  void SetBytesPerSecond(int64_t bytes_per_second) override {
    bytes_per_second_ = bytes_per_second;
  }
  int64_t GetBytesPerSecond() const override { return bytes_per_second_; }
  int64_t GetSingleBurstBytes() const override { return INT32_MAX; }
  int64_t GetTotalBytesThrough(rocksdb::Env::IOPriority /*priority*/) const override { return 0; }
  int64_t GetTotalRequests(rocksdb::Env::IOPriority /*priority*/) const override { return 0; }

  // A compaction has a higher priority while writes are stalled.
  using RateLimiter::Request;
  void Request(int64_t size_bytes, rocksdb::Env::IOPriority priority,
               rocksdb::Statistics* /*statistics*/) override {
    if (priority != rocksdb::Env::IO_LOW) return;
    std::unique_lock lock(mutex_);
    const MonotonicTime now = GetSystemMonotonicTime();
    const MonotonicTime write_time = std::max(next_write_time_, now);
    next_write_time_ =
        write_time + Duration(std::chrono::seconds(1)) * size_bytes / bytes_per_second_.load();
    lock.unlock();
    std::this_thread::sleep_for(write_time - now);
  }

 private:
  std::atomic<int64_t> bytes_per_second_ = kMinimumCompactionBytesPerSecond;
  std::mutex mutex_;
  MonotonicTime next_write_time_;
};

class CompactionBacklogListener final : public rocksdb::EventListener {
 public:
  explicit CompactionBacklogListener(const rocksdb::Options& options)
      : limiter_(options.rate_limiter),
        level0_trigger_count_(options.level0_file_num_compaction_trigger),
        memtable_bytes_(
            std::clamp(options.write_buffer_size, kSmallMemtableBytes, 4 * kSmallMemtableBytes)) {}

  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& /*flush*/) override {
    UpdateRate(*database);
  }
  void OnCompactionBegin(rocksdb::DB* database,
                         const rocksdb::CompactionJobInfo& /*compaction*/) override {
    UpdateRate(*database);
  }

 private:
  void UpdateRate(rocksdb::DB& database) {
    using Properties = rocksdb::DB::Properties;
    uint64_t pending_bytes = 0;
    std::string level0_file_count;
    if (database.GetIntProperty(Properties::kEstimatePendingCompactionBytes, &pending_bytes) &&
        database.GetProperty(Properties::kNumFilesAtLevelPrefix + "0", &level0_file_count)) {
      // The usual backlog grows with the memtable, and so does the time until the next one.
      pending_bytes = pending_bytes / (memtable_bytes_ >> 20) * (kSmallMemtableBytes >> 20);
      limiter_->SetBytesPerSecond(static_cast<int64_t>(ComputeCompactionRate(
          pending_bytes, std::stoll(level0_file_count) - level0_trigger_count_)));
    }
  }

  const std::shared_ptr<rocksdb::RateLimiter> limiter_;
  const int level0_trigger_count_;
  // Limited, so that the rate is 800 MB/s before a backlog of 64 GB throttles the writers.
  const size_t memtable_bytes_;
};

}  // namespace

uint64_t ComputeCompactionRate(uint64_t pending_bytes, int64_t excess_level0_file_count) {
  const auto rate = static_cast<double>(
      std::max(kMinimumCompactionBytesPerSecond, pending_bytes / kCompactionBacklogSeconds));
  const auto file_count = static_cast<double>(std::clamp<int64_t>(excess_level0_file_count, 0, 32));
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
  options.rate_limiter = std::make_shared<CompactionRateLimiter>();
  options.listeners.push_back(std::make_shared<CompactionBacklogListener>(options));
}

}  // namespace tallydb::rocks

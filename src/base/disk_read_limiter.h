#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>

#include "base/clock.h"
#include "base/fiber.h"

namespace tallydb {

// Chooses how many disk reads of statements can run at once: as many as the disk completes within
// a target latency. See journal/decisions/load-or-fault.md. Not thread-safe.
class ReadLimitController {
 public:
  size_t GetLimit() const { return limit_; }

  // `running_count` includes this read.
  void RecordRead(MonotonicTime now, Duration latency, size_t running_count, bool has_waiters);
  // Lowers the target latency for a second.
  void ProtectLog(MonotonicTime now);
  // The limit stays at what the disk has completed within that lower target at its peak rate. So
  // the log is still delayed if the disk has lost much of its capacity.
  void RecordReadRate(double reads_per_second);
  void ResetPeakReadRate() { peak_reads_per_second_ = 0; }

 private:
  // The lowest limit while the log is not slow, for disks with a high latency at any queue depth.
  static constexpr size_t kDefaultLimit = 32;

  size_t limit_ = kDefaultLimit;
  MonotonicTime slow_log_end_time_;
  double peak_reads_per_second_ = 0;
  // Of the reads that have started and ended since the last decision.
  MonotonicTime decision_time_;
  size_t read_count_ = 0;
  Duration total_latency_{};
};

// Makes statements wait for the disk in this process, in FIFO order, instead of in the disk's
// queue, where each log sync would wait behind them and a read would look hung. Thread-safe.
class DiskReadLimiter {
 public:
  // Covers one read. Its constructor can suspend the fiber.
  class Permit {
   public:
    explicit Permit(DiskReadLimiter& limiter);
    Permit(const Permit&) = delete;
    ~Permit();

   private:
    DiskReadLimiter& limiter_;
    uint64_t generation_;
    MonotonicTime start_time_;
  };

  // If true, a new permit would wait, and a caller without one must start no disk read.
  bool IsSaturated() const { return is_saturated_.load(std::memory_order_relaxed); }
  struct ReadCounts {
    uint64_t completed_count = 0;
    size_t running_count = 0;
  };
  ReadCounts GetReadCounts();
  // As in ReadLimitController.
  void ProtectLog();
  void RecordReadRate(double reads_per_second);
  void ResetPeakReadRate();
  // The permits from before the previous call no longer count. So hung reads and long computations
  // block no other read, and the queue of a very slow disk grows until HangDetector reports it.
  void ExpirePermits();

 private:
  struct Request {
    uint64_t generation = 0;  // Set with the grant.
    Waiter grant;
  };

  size_t GetRunningCount() const { return running_counts_[0] + running_counts_[1]; }
  void GrantRequestsAndUnlock(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  ReadLimitController controller_;
  std::deque<Request*> requests_;
  uint64_t completed_read_count_ = 0;
  uint64_t generation_ = 0;                 // The number of calls of ExpirePermits.
  std::array<size_t, 2> running_counts_{};  // Of the last two generations, by their parity.
  std::atomic<bool> is_saturated_ = false;
};

DiskReadLimiter& GetDiskReadLimiter();

}  // namespace tallydb

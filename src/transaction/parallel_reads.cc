#include "transaction/parallel_reads.h"

#include <atomic>
#include <thread>

#include "base/disk_read_limiter.h"
#include "base/event_loop.h"
#include "base/fiber.h"
#include "base/fiber_read.h"
#include "transaction/engine_reads.h"

namespace tallydb {
namespace {

std::atomic<unsigned> running_read_count = 0;

// Threads share the CPU time of the lookups, and fibers of the caller's loop overlap their disk
// reads.
class ParallelRead : public std::enable_shared_from_this<ParallelRead> {
 public:
  ParallelRead(const EngineSnapshot& snapshot, std::span<PrefetchedRow* const> rows)
      : snapshot_(snapshot), rows_(rows) {}

  void Run() {
    constexpr size_t kMaximumThreadCount = 5;
    constexpr size_t kMinimumRowsPerThread = 24;  // They take longer than its wakeup.
    const size_t thread_count = std::min(kMaximumThreadCount, rows_.size() / kMinimumRowsPerThread);
    for (size_t count = 1; count < thread_count && IsInFiber() && HasIdleReadThread(); ++count) {
      ++running_count_;
      if (!TryStartRead([this] { ReadAndSignal(); })) --running_count_;
    }
    ReadRows();
    if (--running_count_ != 0) completion_.Wait();
  }

 private:
  static constexpr size_t kMaximumSizeBytes = 512 << 10;
  // A wider row is discarded, because no account covers it while its statement is idle.
  static constexpr size_t kMaximumRowSizeBytes = 64 << 10;
  static constexpr int kMaximumFibersPerRead = 24;
  static constexpr int kMaximumFibersPerThread = 48;

  bool HasUnreadRow() const {
    return next_index_ < rows_.size() && size_bytes_ < kMaximumSizeBytes;
  }

  // A block that a fiber cannot read by itself can be of any size, so one such read runs at a time.
  bool TryReadRow(PrefetchedRow& row) {
    const auto read_row = [&](ReadTier tier) {
      const Result<ReadOutcome> outcome = snapshot_.Get(row.key, tier, row.value);
      return outcome.IsOk() ? *outcome : ReadOutcome::kNotFound;
    };
    if (!IsInFiber()) return read_row(ReadTier::kAllowDisk) == ReadOutcome::kFound;
    ReadOutcome outcome = read_row(ReadTier::kAllowSuspension);
    if (outcome == ReadOutcome::kNeedsDisk && !std::exchange(has_blocking_read_, true)) {
      RunDiskRead([&] { outcome = read_row(ReadTier::kAllowDisk); });
      has_blocking_read_ = false;
    }
    return outcome == ReadOutcome::kFound;
  }

  void ReadRows() {
    const size_t rows_per_step = IsInFiber() ? 1 : 8;
    while (HasUnreadRow()) {
      const size_t first_index = next_index_.fetch_add(rows_per_step);
      if (IsInFiber()) PostFiberStart();
      const size_t end_index = std::min(first_index + rows_per_step, rows_.size());
      for (size_t index = first_index; index < end_index && size_bytes_ < kMaximumSizeBytes;
           ++index) {
        PrefetchedRow& row = *rows_[index];
        const uint64_t initial_read_count = fiber_read_count;
        row.is_found = TryReadRow(row);
        row.has_read_disk = fiber_read_count != initial_read_count;
        size_bytes_ += row.value.size();
        if (row.value.size() > kMaximumRowSizeBytes) {
          std::string().swap(row.value);
          row.is_found = false;
        }
      }
      YieldIfTimeSliceExpired();
    }
  }

  void ReadAndSignal() {
    ReadRows();
    if (--running_count_ == 0) completion_.Signal();
  }

  // The task runs only after the current fiber has suspended, so cached rows start no fiber. It can
  // run after Run has returned, when HasUnreadRow is false.
  void PostFiberStart() {
    if (!HasUnreadRow() || fiber_count_ == kMaximumFibersPerRead ||
        std::exchange(is_start_posted_, true))
      return;
    EventLoop::GetCurrent()->Post([read = shared_from_this()] { read->StartFiberIfNeeded(); });
  }

  void StartFiberIfNeeded() {
    static thread_local int thread_fiber_count = 0;
    is_start_posted_ = false;
    if (!HasUnreadRow() || thread_fiber_count == kMaximumFibersPerThread ||
        fiber_read_count == initial_disk_read_count_)
      return;
    std::ignore = TryStartFiber([this] {
      ++running_count_;
      ++fiber_count_;
      ++thread_fiber_count;
      ReadAndSignal();
      --thread_fiber_count;
    });
  }

  const EngineSnapshot& snapshot_;
  const std::span<PrefetchedRow* const> rows_;
  std::atomic<size_t> next_index_ = 0;
  std::atomic<size_t> size_bytes_ = 0;
  std::atomic<size_t> running_count_ = 1;
  Waiter completion_;
  // Only the caller's thread uses these.
  const uint64_t initial_disk_read_count_ = fiber_read_count;
  int fiber_count_ = 0;
  bool is_start_posted_ = false;
  bool has_blocking_read_ = false;
};

}  // namespace

bool HasIdleReadThread() {
  static const unsigned kMaximumRunningCount = std::thread::hardware_concurrency() / 2;
  return running_read_count < kMaximumRunningCount && !GetDiskReadLimiter().IsSaturated();
}

bool TryStartRead(std::function<void()> read) {
  ++running_read_count;
  const bool is_started = TryStartBlocking([read = std::move(read)] {
    read();
    --running_read_count;
  });
  if (!is_started) --running_read_count;
  return is_started;
}

bool PrefetchPermit::TryAcquire() {
  for (unsigned count = held_count_; !is_held_ && count < kMaximumCount;)
    is_held_ = held_count_.compare_exchange_weak(count, count + 1);
  return is_held_;
}

void ReadRowsInParallel(const EngineSnapshot& snapshot, std::span<PrefetchedRow* const> rows) {
  if (!rows.empty()) std::make_shared<ParallelRead>(snapshot, rows)->Run();
}

}  // namespace tallydb

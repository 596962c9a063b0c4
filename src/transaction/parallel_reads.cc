#include "transaction/parallel_reads.h"

#include <atomic>
#include <thread>

#include "base/fiber.h"
#include "transaction/engine_reads.h"

namespace tallydb {
namespace {

std::atomic<unsigned> running_read_count = 0;

}  // namespace

bool HasIdleReadThread() {
  static const unsigned kMaximumRunningCount = std::thread::hardware_concurrency() / 2;
  return running_read_count < kMaximumRunningCount;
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
  constexpr size_t kMaximumThreadCount = 5;
  constexpr size_t kMinimumRowsPerThread = 24;  // They take longer than its wakeup.
  constexpr size_t kMaximumSizeBytes = 512 << 10;
  std::atomic<size_t> next_index = 0;
  std::atomic<size_t> running_count = 1;
  Waiter completion;
  // Returns true in the thread that finishes last.
  const auto read_rows = [&] {
    constexpr size_t kRowsPerStep = 8;
    for (size_t size_bytes = 0, index = 0; size_bytes < kMaximumSizeBytes / kMaximumThreadCount;
         ++index) {
      if (index % kRowsPerStep == 0) {
        YieldIfTimeSliceExpired();
        index = next_index.fetch_add(kRowsPerStep);
      }
      if (index >= rows.size()) break;
      PrefetchedRow& row = *rows[index];
      const Result<bool> is_found = ReadEngineRow(snapshot, row.key, row.value);
      row.is_found = is_found.IsOk() && *is_found;
      size_bytes += row.value.size();
    }
    return --running_count == 0;
  };
  const auto read_and_signal = [&] {
    if (read_rows()) completion.Signal();
  };
  const size_t thread_count = std::min(kMaximumThreadCount, rows.size() / kMinimumRowsPerThread);
  for (size_t count = 1; count < thread_count && IsInFiber() && HasIdleReadThread(); ++count) {
    ++running_count;
    if (!TryStartRead(read_and_signal)) --running_count;
  }
  if (!read_rows()) completion.Wait();
}

}  // namespace tallydb

#include "base/serial_commit_polling.h"

#include <thread>
#include <utility>

namespace tallydb {
namespace {

constexpr size_t kMaximumSerialWriteSizeBytes = 1024;
constexpr Duration kMaximumSerialInterval = std::chrono::microseconds(2500);
constexpr Duration kMaximumPollDuration = std::chrono::milliseconds(1);
// A longer poll means that the yield has run another thread.
constexpr Duration kMaximumUncontendedPollDuration = std::chrono::microseconds(20);
constexpr int kMinimumSerialWriteCount = 8;

}  // namespace

void SerialCommitPolling::RecordLogWrite(size_t size_bytes) {
  const MonotonicTime now = clock_.GetMonotonicTime();
  const bool is_prompt = now - last_log_write_time_.exchange(now) <= kMaximumSerialInterval;
  if (!is_prompt || size_bytes > kMaximumSerialWriteSizeBytes) {
    serial_write_count_ = 0;
  } else if (serial_write_count_ < kMinimumSerialWriteCount) {
    ++serial_write_count_;
  }
}

void SerialCommitPolling::PollForWork(absl::FunctionRef<bool()> has_work) const {
  if (serial_write_count_ < kMinimumSerialWriteCount) return;
  MonotonicTime now = clock_.GetMonotonicTime();
  if (now - last_log_write_time_.load() > kMaximumSerialInterval) return;
  for (const MonotonicTime end_time = now + kMaximumPollDuration; now < end_time && !has_work();) {
    std::this_thread::yield();
    const MonotonicTime previous_time = std::exchange(now, clock_.GetMonotonicTime());
    if (now - previous_time > kMaximumUncontendedPollDuration) return;
  }
}

}  // namespace tallydb

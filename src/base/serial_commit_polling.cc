#include "base/serial_commit_polling.h"

#include <atomic>
#include <thread>
#include <utility>

#include "base/clock.h"

namespace tallydb {
namespace {

constexpr size_t kMaximumSerialWriteSizeBytes = 1024;
constexpr Duration kMaximumSerialInterval = std::chrono::microseconds(2500);
constexpr Duration kMaximumPollDuration = std::chrono::milliseconds(1);
// A longer poll means that the yield has run another thread.
constexpr Duration kMaximumUncontendedPollDuration = std::chrono::microseconds(20);
constexpr int kMinimumSerialWriteCount = 8;

std::atomic<bool> is_serial_polling_enabled = false;
std::atomic<int> serial_write_count = 0;
std::atomic<MonotonicTime> last_log_write_time;

}  // namespace

void EnableSerialCommitPolling() { is_serial_polling_enabled = true; }

void RecordLogWrite(size_t size_bytes) {
  if (!is_serial_polling_enabled) return;
  const MonotonicTime now = GetSystemMonotonicTime();
  const bool is_prompt = now - last_log_write_time.exchange(now) <= kMaximumSerialInterval;
  if (!is_prompt || size_bytes > kMaximumSerialWriteSizeBytes) {
    serial_write_count = 0;
  } else if (serial_write_count < kMinimumSerialWriteCount) {
    ++serial_write_count;
  }
}

void PollDuringSerialCommits(absl::FunctionRef<bool()> has_work) {
  if (serial_write_count < kMinimumSerialWriteCount) return;
  MonotonicTime now = GetSystemMonotonicTime();
  if (now - last_log_write_time.load() > kMaximumSerialInterval) return;
  for (const MonotonicTime end_time = now + kMaximumPollDuration; now < end_time && !has_work();) {
    std::this_thread::yield();
    const MonotonicTime previous_time = std::exchange(now, GetSystemMonotonicTime());
    if (now - previous_time > kMaximumUncontendedPollDuration) return;
  }
}

}  // namespace tallydb

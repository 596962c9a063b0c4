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
// More than the acknowledgements that arrive between two log writes.
constexpr int kMinimumPromptMessageCount = 32;
constexpr Duration kMaximumConfirmationInterval = std::chrono::microseconds(600);
constexpr Duration kConfirmationPollDuration = std::chrono::microseconds(150);

}  // namespace

void SerialCommitPolling::RecordLogWrite(size_t size_bytes) {
  const MonotonicTime now = clock_.GetMonotonicTime();
  const bool is_prompt = now - last_log_write_time_.exchange(now) <= kMaximumSerialInterval;
  if (!is_prompt || size_bytes > kMaximumSerialWriteSizeBytes) {
    serial_write_count_ = 0;
    if (size_bytes > kMaximumSerialWriteSizeBytes) prompt_message_count_ = 0;
  } else if (serial_write_count_ < kMinimumSerialWriteCount) {
    ++serial_write_count_;
  }
}

void SerialCommitPolling::RecordControlMessage() {
  const MonotonicTime now = clock_.GetMonotonicTime();
  if (now - last_message_time_.exchange(now) > kMaximumConfirmationInterval) {
    prompt_message_count_ = 0;
  } else if (prompt_message_count_ < kMinimumPromptMessageCount) {
    ++prompt_message_count_;
  }
}

Duration SerialCommitPolling::GetPollDuration(MonotonicTime now) const {
  if (serial_write_count_ >= kMinimumSerialWriteCount &&
      now - last_log_write_time_.load() <= kMaximumSerialInterval) {
    return kMaximumPollDuration;
  }
  const bool has_serial_reads = prompt_message_count_ >= kMinimumPromptMessageCount &&
                                now - last_message_time_.load() <= kMaximumConfirmationInterval;
  return has_serial_reads ? kConfirmationPollDuration : Duration();
}

void SerialCommitPolling::PollForWork(absl::FunctionRef<bool()> has_work) const {
  if (serial_write_count_ < kMinimumSerialWriteCount &&
      prompt_message_count_ < kMinimumPromptMessageCount)
    return;
  MonotonicTime now = clock_.GetMonotonicTime();
  for (const MonotonicTime end_time = now + GetPollDuration(now); now < end_time && !has_work();) {
    std::this_thread::yield();
    const MonotonicTime previous_time = std::exchange(now, clock_.GetMonotonicTime());
    if (now - previous_time > kMaximumUncontendedPollDuration) return;
  }
}

}  // namespace tallydb

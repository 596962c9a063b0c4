#include "base/serial_commit_polling.h"

#include <thread>
#include <utility>

namespace tallydb {
namespace {

constexpr size_t kMaximumSerialWriteSizeBytes = 32 << 10;
constexpr Duration kMaximumSerialInterval = std::chrono::milliseconds(5);
constexpr int kMinimumSerialWriteCount = 8;
// More than the acknowledgements that arrive between two log writes.
constexpr int kMinimumControlMessageCount = 32;
constexpr Duration kMaximumControlMessageInterval = std::chrono::milliseconds(2);
constexpr Duration kMaximumPollDuration = std::chrono::milliseconds(1);
// A longer poll means that the yield has run another thread.
constexpr Duration kMaximumUncontendedPollDuration = std::chrono::microseconds(20);
constexpr int kMaximumContendedPollCount = 3;
constexpr int kMaximumClientPollerCount = 2;

}  // namespace

void EventSequence::AddEvent(MonotonicTime now) {
  // One late event does not end a long sequence.
  if (now - last_time_.exchange(now) > maximum_interval_) {
    length_ = length_ / 2;
  } else if (length_ < 2 * minimum_length_) {
    ++length_;
  }
}

SerialCommitPolling::SerialCommitPolling(const Clock& clock)
    : clock_(clock),
      log_writes_(kMinimumSerialWriteCount, kMaximumSerialInterval),
      control_messages_(kMinimumControlMessageCount, kMaximumControlMessageInterval) {}

void SerialCommitPolling::RecordLogWrite(size_t size_bytes, size_t record_count) {
  if (size_bytes <= kMaximumSerialWriteSizeBytes && record_count <= kMaximumSerialRecordCount)
    return log_writes_.AddEvent(clock_.GetMonotonicTime());
  log_writes_.Reset();
  control_messages_.Reset();
}

void SerialCommitPolling::PollForCommit(absl::FunctionRef<bool()> has_work) const {
  if (log_writes_.IsRunning(clock_.GetMonotonicTime())) PollForWork(has_work);
}

void SerialCommitPolling::PollForPeerMessage(absl::FunctionRef<bool()> has_work) const {
  const MonotonicTime now = clock_.GetMonotonicTime();
  if (log_writes_.IsRunning(now) || control_messages_.IsRunning(now)) PollForWork(has_work);
}

void SerialCommitPolling::PollForClientMessage(absl::FunctionRef<bool()> has_work) const {
  if (client_poller_count_ >= kMaximumClientPollerCount) return;
  if (++client_poller_count_ <= kMaximumClientPollerCount) PollForWork(has_work);
  --client_poller_count_;
}

void SerialCommitPolling::PollForWork(absl::FunctionRef<bool()> has_work) const {
  MonotonicTime now = clock_.GetMonotonicTime();
  int contended_count = 0;
  for (const MonotonicTime end_time = now + kMaximumPollDuration; now < end_time && !has_work();) {
    std::this_thread::yield();
    const MonotonicTime previous_time = std::exchange(now, clock_.GetMonotonicTime());
    if (now - previous_time > kMaximumUncontendedPollDuration &&
        ++contended_count == kMaximumContendedPollCount)
      return;
  }
}

}  // namespace tallydb

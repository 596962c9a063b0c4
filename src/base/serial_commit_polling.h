#pragma once

// A client that sends one request after another waits for a wakeup of each thread on their path.
// While a node serves such clients, a few of its threads poll instead of sleeping. Higher
// concurrency turns this off, because it amortizes the wakeups. See
// journal/decisions/commit-latency.md.

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>

#include "base/clock.h"

namespace tallydb {

// Detects events that follow each other closely. Thread-safe.
class EventSequence {
 public:
  EventSequence(int minimum_length, Duration maximum_interval)
      : minimum_length_(minimum_length), maximum_interval_(maximum_interval) {}

  void AddEvent(MonotonicTime now);
  void Reset() { length_ = 0; }
  bool IsRunning(MonotonicTime now) const {
    return length_ >= minimum_length_ && now - last_time_.load() <= maximum_interval_;
  }

 private:
  const int minimum_length_;
  const Duration maximum_interval_;
  std::atomic<int> length_ = 0;
  std::atomic<MonotonicTime> last_time_;
};

// One for each node. Thread-safe.
class SerialCommitPolling {
 public:
  static constexpr size_t kMaximumSerialRecordCount = 3;

  // `clock` must outlive the object.
  explicit SerialCommitPolling(const Clock& clock);

  // Call after each log write. Counting can stop above kMaximumSerialRecordCount.
  void RecordLogWrite(size_t size_bytes, size_t record_count);
  // Call for each request or response that confirms the primary's epoch.
  void RecordControlMessage() { control_messages_.AddEvent(clock_.GetMonotonicTime()); }

  // These call `has_work` until it returns true, for at most about a millisecond. They return at
  // once if another thread needs this core.

  // Polls while commits are serial.
  void PollForCommit(absl::FunctionRef<bool()> has_work) const;
  // Polls while commits or confirmations are serial.
  void PollForPeerMessage(absl::FunctionRef<bool()> has_work) const;
  // Polls unless two other threads do.
  void PollForClientMessage(absl::FunctionRef<bool()> has_work) const;

 private:
  void PollForWork(absl::FunctionRef<bool()> has_work) const;

  const Clock& clock_;
  EventSequence log_writes_;
  EventSequence control_messages_;
  mutable std::atomic<int> client_poller_count_ = 0;
};

}  // namespace tallydb

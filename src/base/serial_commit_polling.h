#pragma once

// A client that sends one commit after another waits for a wakeup of each thread on the commit
// path. While the log receives such commits, those threads poll instead of sleeping. Larger commit
// groups turn this off, because they amortize the wakeups. Likewise for the confirmations of one
// read after another. See journal/event-loop-polling.md.

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>

#include "base/clock.h"

namespace tallydb {

// One for each node. Thread-safe.
class SerialCommitPolling {
 public:
  // `clock` must outlive the object.
  explicit SerialCommitPolling(const Clock& clock) : clock_(clock) {}

  // Call after each log write.
  void RecordLogWrite(size_t size_bytes);
  // Call for each peer message without entries.
  void RecordControlMessage();

  // While commits are serial, calls `has_work` until it returns true, for at most about a
  // millisecond. Returns at once if another thread needs this core.
  void PollForWork(absl::FunctionRef<bool()> has_work) const;

 private:
  Duration GetPollDuration(MonotonicTime now) const;

  const Clock& clock_;
  std::atomic<int> serial_write_count_ = 0;
  std::atomic<MonotonicTime> last_log_write_time_;
  std::atomic<int> prompt_message_count_ = 0;
  std::atomic<MonotonicTime> last_message_time_;
};

}  // namespace tallydb

#include "bench/run_context.h"

namespace tallydb::bench {

void RunContext::Abort(Status error) {
  const std::lock_guard lock(mutex_);
  if (status_.IsOk()) status_ = std::move(error);
  is_stopping = true;
  is_aborted_ = true;
}

Status RunContext::GetStatus() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

void RunContext::RecordCommitTime(MonotonicTime time) {
  MonotonicTime previous_time = last_commit_time_.load(std::memory_order_relaxed);
  // One write per millisecond keeps the cache line shared between the threads.
  if (time - previous_time < std::chrono::milliseconds(1) ||
      !last_commit_time_.compare_exchange_strong(previous_time, time)) {
    return;
  }
  if (previous_time != MonotonicTime() && time - previous_time > longest_commit_gap_.load()) {
    longest_commit_gap_ = time - previous_time;
  }
}

}  // namespace tallydb::bench

#pragma once

#include <pthread.h>

#include <atomic>
#include <ctime>
#include <utility>

#include "base/executor.h"

namespace tallydb {

// Tells an executor's thread that is blocked, as in a system call, from one that is idle or busy.
// Must outlive the executor's tasks. One thread polls it.
class BlockedThreadDetector {
 public:
  // Returns for how many consecutive calls the thread has neither run a posted task nor used the
  // CPU.
  int CountBlockedPolls(Executor& executor) {
    if (!has_pending_task_.exchange(true)) {
      executor.Post([this] {
        clockid_t clock = 0;
        if (pthread_getcpuclockid(pthread_self(), &clock) == 0) cpu_clock_ = clock;
        has_pending_task_ = false;
      });
      return blocked_poll_count_ = 0;
    }
    timespec time{};
    clock_gettime(cpu_clock_, &time);
    const Duration cpu_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    blocked_poll_count_ =
        std::exchange(cpu_time_, cpu_time) == cpu_time ? blocked_poll_count_ + 1 : 0;
    return blocked_poll_count_;
  }

 private:
  std::atomic<bool> has_pending_task_ = false;
  std::atomic<clockid_t> cpu_clock_ = CLOCK_MONOTONIC;  // Until the first task has run.
  Duration cpu_time_{};
  int blocked_poll_count_ = 0;
};

}  // namespace tallydb

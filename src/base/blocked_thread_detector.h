#pragma once

#include <pthread.h>

#include <atomic>
#include <ctime>
#include <optional>
#include <utility>

#include "base/executor.h"

namespace tallydb {

// Tells an executor's thread that is blocked, as in a system call, or that spins in one task, from
// one that is idle or busy. Must outlive the executor's tasks. One thread polls it.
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
      spin_start_cpu_time_.reset();
      return blocked_poll_count_ = 0;
    }
    timespec time{};
    const clockid_t cpu_clock = cpu_clock_;
    clock_gettime(cpu_clock, &time);
    const Duration cpu_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    blocked_poll_count_ =
        std::exchange(cpu_time_, cpu_time) == cpu_time ? blocked_poll_count_ + 1 : 0;
    if (!spin_start_cpu_time_ && cpu_clock != CLOCK_MONOTONIC) spin_start_cpu_time_ = cpu_time;
    return blocked_poll_count_;
  }

  // The CPU time that the thread had used at the last poll without running a posted task. Time in
  // which other threads had the CPU does not count.
  Duration GetSpinDuration() const { return cpu_time_ - spin_start_cpu_time_.value_or(cpu_time_); }

 private:
  std::atomic<bool> has_pending_task_ = false;
  std::atomic<clockid_t> cpu_clock_ = CLOCK_MONOTONIC;  // Until the first task has run.
  Duration cpu_time_{};
  std::optional<Duration> spin_start_cpu_time_;
  int blocked_poll_count_ = 0;
};

}  // namespace tallydb

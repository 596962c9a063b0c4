#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "base/clock.h"

namespace tallydb {

// Decides when a waiting request holds back new requests that are compatible with the holders, so
// that it does not starve. A window opens only if it can succeed: every blocker is younger than the
// longest window, and those of the previous window have ended. So an old prepare or an idle
// transaction delays only the waiter itself. See journal/decisions/lock-fairness.md.
class PriorityWindow {
 public:
  static constexpr Duration kFirstDuration = std::chrono::milliseconds(100);
  static constexpr Duration kMaximumDuration = kFirstDuration * 32;

  // `get_oldest_start_time` returns the LockOwner::start_time of the oldest blocker.
  bool IsOpen(MonotonicTime now, absl::FunctionRef<MonotonicTime()> get_oldest_start_time) {
    if (now < next_test_time_) return now < end_time_;
    const MonotonicTime oldest_start_time = get_oldest_start_time();
    if (oldest_start_time < now - kMaximumDuration || oldest_start_time < start_time_) {
      next_test_time_ = now + kTestInterval;
      return false;
    }
    start_time_ = now;
    end_time_ = now + duration_;
    next_test_time_ = end_time_ + duration_ * kClosedDurationFactor;
    duration_ = std::min(duration_ * 2, kMaximumDuration);
    return true;
  }

 private:
  static constexpr int kClosedDurationFactor = 4;
  static constexpr Duration kTestInterval = std::chrono::milliseconds(10);

  Duration duration_ = kFirstDuration;
  MonotonicTime start_time_ = MonotonicTime::min();
  MonotonicTime end_time_ = MonotonicTime::min();
  MonotonicTime next_test_time_ = MonotonicTime::min();
};

}  // namespace tallydb

#pragma once

#include <chrono>

namespace tallydb {

using Duration = std::chrono::nanoseconds;
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using WallTime = std::chrono::time_point<std::chrono::system_clock, std::chrono::microseconds>;

inline constexpr MonotonicTime kNoDeadline = MonotonicTime::max();

// The source of time for code that also runs in the simulator. Thread-safe.
class Clock {
 public:
  virtual ~Clock() = default;
  virtual MonotonicTime GetMonotonicTime() const = 0;
  virtual WallTime GetWallTime() const = 0;
};

// The system's monotonic time includes suspended time, so that a lease expires during a suspend.
MonotonicTime GetSystemMonotonicTime();
WallTime GetSystemWallTime();
const Clock& GetSystemClock();

}  // namespace tallydb

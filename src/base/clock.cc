#include "base/clock.h"

#include <ctime>

namespace tallydb {
namespace {

class SystemClock final : public Clock {
 public:
  MonotonicTime GetMonotonicTime() const override { return GetSystemMonotonicTime(); }
  WallTime GetWallTime() const override { return GetSystemWallTime(); }
};

}  // namespace

MonotonicTime GetSystemMonotonicTime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return MonotonicTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

WallTime GetSystemWallTime() {
  return std::chrono::time_point_cast<WallTime::duration>(std::chrono::system_clock::now());
}

const Clock& GetSystemClock() {
  static const SystemClock clock;
  return clock;
}

}  // namespace tallydb

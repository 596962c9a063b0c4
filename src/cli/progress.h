#pragma once

#include <fmt/format.h>

#include <string_view>

#include "base/clock.h"

namespace tallydb::cli {

// Prints "<activity>: <percentage>" lines to stderr, at most one per second, and none for an
// operation that takes less.
class ProgressPrinter {
 public:
  void ReportProgress(std::string_view activity, double completed_fraction) {
    const MonotonicTime now = GetSystemMonotonicTime();
    if (now - last_print_time_ < std::chrono::seconds(1)) return;
    last_print_time_ = now;
    fmt::print(stderr, "{}: {:.0f}%\n", activity, 100 * completed_fraction);
  }

 private:
  MonotonicTime last_print_time_ = GetSystemMonotonicTime();
};

}  // namespace tallydb::cli

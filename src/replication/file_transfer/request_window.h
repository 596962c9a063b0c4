#pragma once

#include <algorithm>
#include <array>

#include "base/clock.h"

namespace tallydb {

// Chooses the number of concurrent requests that fills a path and keeps its queues short, by
// comparing recent round trips with the shortest one. See journal/decisions/seeding.md.
class RequestWindow {
 public:
  size_t GetRequestCount() const { return request_count_; }

  void AddRoundTrip(Duration round_trip) {
    minimum_round_trip_ = std::min(minimum_round_trip_, round_trip);
    round_trips_[sample_count_++ % round_trips_.size()] = round_trip;
    if (sample_count_ % round_trips_.size() != 0) return;
    std::ranges::sort(round_trips_);
    const Duration queue_delay = round_trips_[round_trips_.size() / 2] - minimum_round_trip_;
    const Duration target_delay = kMinimumTargetDelay + minimum_round_trip_ / 2;
    request_count_ = queue_delay < target_delay ? request_count_ + 1 : request_count_ * 3 / 4;
    request_count_ = std::clamp<size_t>(request_count_, 1, kMaximumRequestCount);
  }

 private:
  static constexpr Duration kMinimumTargetDelay = std::chrono::milliseconds(2);
  static constexpr size_t kMaximumRequestCount = 64;

  size_t request_count_ = 1;
  Duration minimum_round_trip_ = Duration::max();
  std::array<Duration, 16> round_trips_{};
  size_t sample_count_ = 0;
};

}  // namespace tallydb

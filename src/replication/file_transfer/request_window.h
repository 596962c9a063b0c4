#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/clock.h"

namespace tallydb {

// Chooses the number of concurrent requests that fills a path and keeps its queues short. It
// compares recent round trips with those of single requests, so that only the delay which its own
// requests cause reduces their number. See journal/decisions/seeding.md.
class RequestWindow {
 public:
  size_t GetRequestCount() const { return is_probing_ ? 1 : request_count_; }

  void AddRoundTrip(Duration round_trip) {
    if (ignored_sample_count_ > 0) {
      --ignored_sample_count_;
      return;
    }
    round_trips_[sample_count_++ % round_trips_.size()] = round_trip;
    if (sample_count_ % round_trips_.size() != 0) return;
    std::ranges::sort(round_trips_);
    const Duration median = round_trips_[round_trips_.size() / 2];
    const size_t previous_count = GetRequestCount();
    if (previous_count == 1) {
      base_round_trip_ = median;
      sample_count_ = 0;
    }
    if (std::exchange(is_probing_, false)) return;
    const bool is_queue_short = median < base_round_trip_ * 3 / 2 + kMinimumTargetDelay;
    request_count_ = std::clamp<size_t>(
        is_queue_short ? request_count_ + 1 : request_count_ * 3 / 4, 1, kMaximumRequestCount);
    is_probing_ = sample_count_ >= kSampleCountPerProbe;
    // The pending requests have queued behind each other.
    if (GetRequestCount() == 1) ignored_sample_count_ = previous_count - 1;
  }

 private:
  static constexpr Duration kMinimumTargetDelay = std::chrono::milliseconds(2);
  static constexpr size_t kMaximumRequestCount = 64;
  // A probe measures base_round_trip_ again. With 16 concurrent requests, it takes 6% of the time.
  static constexpr size_t kSampleCountPerProbe = 4096;

  size_t request_count_ = 1;
  bool is_probing_ = false;
  Duration base_round_trip_{};  // The median of the last single requests.
  std::array<Duration, 16> round_trips_{};
  size_t sample_count_ = 0;  // Since base_round_trip_ was set.
  size_t ignored_sample_count_ = 0;
};

}  // namespace tallydb

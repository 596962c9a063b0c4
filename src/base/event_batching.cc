#include "base/event_batching.h"

#include <absl/hash/hash.h>

namespace tallydb {
namespace {

constexpr size_t kMinimumSourceCount = 24;
constexpr int kMinimumEventCountPerInterval = 3;
constexpr int kMaximumEmptyPollCount = 2;
// A shorter pause costs more than it saves.
constexpr Duration kMinimumPauseDuration = std::chrono::microseconds(60);

}  // namespace

void EventBatching::RecordEvent(const void* source) {
  ++event_count_;
  source_hashes_.set(absl::HashOf(source) % source_hashes_.size());
}

void EventBatching::StartWindow(MonotonicTime now) {
  is_active_ =
      source_hashes_.count() >= kMinimumSourceCount &&
      event_count_ * interval_ >= kMinimumEventCountPerInterval * (now - window_start_time_);
  window_start_time_ = now;
  event_count_ = 0;
  source_hashes_.reset();
}

std::optional<MonotonicTime> EventBatching::PlanNextPoll(MonotonicTime now, bool has_worked) {
  if (now - window_start_time_ >= kWindowDuration) StartWindow(now);
  if (has_worked) empty_poll_count_ = 0;
  if (!is_active_ || empty_poll_count_ == kMaximumEmptyPollCount) return std::nullopt;
  ++empty_poll_count_;
  // Other work can have ended the previous pause early.
  if (now >= poll_time_) poll_time_ += interval_;
  if (poll_time_ - now < kMinimumPauseDuration) poll_time_ = now;
  return poll_time_;
}

}  // namespace tallydb

#pragma once

#include <bitset>
#include <cstddef>
#include <optional>

#include "base/clock.h"

namespace tallydb {

// Decides when an event loop pauses between polls, as a network card moderates its interrupts. A
// sender need not wake a paused loop, and the loop stays on its core. It pauses only while many
// sockets are active, because a few clients would wait for each pause in turn. See
// journal/decisions/latency-tail.md. Not thread-safe.
class EventBatching {
 public:
  // The load of one window decides about the next one.
  static constexpr Duration kWindowDuration = std::chrono::milliseconds(20);

  // `interval` is the time from the end of one pause to the end of the next. Zero: no pauses.
  explicit EventBatching(Duration interval) : interval_(interval) {}

  // `source` identifies the socket.
  void RecordEvent(const void* source);
  // Call when the loop is idle. Returns the time of its next poll, which can be `now`, or nullopt
  // if the loop must wait for an event.
  std::optional<MonotonicTime> PlanNextPoll(MonotonicTime now, bool has_worked);

 private:
  void StartWindow(MonotonicTime now);

  const Duration interval_;
  MonotonicTime window_start_time_;
  int64_t event_count_ = 0;
  std::bitset<256> source_hashes_;
  bool is_active_ = false;
  int empty_poll_count_ = 0;
  MonotonicTime poll_time_;
};

}  // namespace tallydb

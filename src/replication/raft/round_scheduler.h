#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <utility>

#include "base/clock.h"

namespace tallydb {

enum class RoundKind : uint8_t {
  kNone,
  kReadQuorum,  // To the replicas that answered the last full round first.
  kFull,
};

// Decides when the primary starts a round of requests that the replicas answer at once. See
// journal/decisions/read-confirmation.md.
class RoundScheduler {
 public:
  // A read waits for `round` or a later one.
  void RequestRound(uint64_t round) { requested_round_ = std::max(requested_round_, round); }
  void RequestFullRound(MonotonicTime now) { full_round_time_ = now; }

  bool HasRoundInFlight() const { return !in_flight_rounds_.empty(); }
  MonotonicTime GetDeadline() const { return full_round_time_; }

  RoundKind GetDueRound(MonotonicTime now) const {
    if (now >= full_round_time_) return RoundKind::kFull;
    // A deferred request is due at a later request or response.
    const bool can_start =
        !HasRoundInFlight() ||
        (in_flight_rounds_.size() < kMaximumInFlightCount && now >= start_time_ + kMinimumInterval);
    return requested_round_ > started_round_ && can_start ? RoundKind::kReadQuorum
                                                          : RoundKind::kNone;
  }

  void RecordStart(uint64_t round, RoundKind kind, MonotonicTime now) {
    started_round_ = round;
    start_time_ = now;
    in_flight_rounds_.emplace_back(round, kind);
    full_round_time_ =
        kind == RoundKind::kFull ? kNoDeadline : std::min(full_round_time_, now + kHedgeDelay);
  }

  // Returns the newest full round that `confirmed_round` completes, or zero.
  uint64_t RecordConfirmation(uint64_t confirmed_round, MonotonicTime now) {
    uint64_t full_round = 0;
    while (HasRoundInFlight() && in_flight_rounds_.front().first <= confirmed_round) {
      if (in_flight_rounds_.front().second == RoundKind::kFull)
        full_round = in_flight_rounds_.front().first;
      in_flight_rounds_.pop_front();
      if (full_round_time_ > now && full_round_time_ != kNoDeadline) {
        full_round_time_ = HasRoundInFlight() ? now + kHedgeDelay : kNoDeadline;
      }
    }
    return full_round;
  }

 private:
  static constexpr size_t kMaximumInFlightCount = 4;
  static constexpr Duration kMinimumInterval = std::chrono::microseconds(30);
  // Without an answer for this long, the other replicas are asked too.
  static constexpr Duration kHedgeDelay = std::chrono::milliseconds(2);

  uint64_t requested_round_ = 0;
  uint64_t started_round_ = 0;
  MonotonicTime start_time_;
  MonotonicTime full_round_time_ = kNoDeadline;
  std::deque<std::pair<uint64_t, RoundKind>> in_flight_rounds_;
};

}  // namespace tallydb

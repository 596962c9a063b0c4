#pragma once

#include <algorithm>

#include "base/clock.h"
#include "base/ids.h"

namespace tallydb {

// How long a replica waits for a silent primary: three times the longest silence that a primary has
// recently survived, so that a noisy host keeps the whole election timeout. A silence beyond that
// timeout is an outage, which no permitted wait would have covered.
class SilenceDetector {
 public:
  explicit SilenceDetector(Duration election_timeout) : election_timeout_(election_timeout) {}

  void RecordContact(Epoch epoch, MonotonicTime now) {
    if (now >= window_end_) {
      previous_longest_silence_ = longest_silence_;
      longest_silence_ = {};
      window_end_ = now + kWindowTimeoutCount * election_timeout_;
    }
    if (epoch != epoch_) {
      former_epoch_contact_time_ = contact_time_;
    } else if (now - contact_time_ < election_timeout_) {
      longest_silence_ = std::max(longest_silence_, now - contact_time_);
    }
    epoch_ = epoch;
    contact_time_ = now;
  }

  // The deposed primary of `epoch` is still running, so its silence was noise too.
  void RecordFalseSuspicion(Epoch epoch, MonotonicTime now) {
    if (now - (epoch == epoch_ ? contact_time_ : former_epoch_contact_time_) < election_timeout_)
      longest_silence_ = election_timeout_;
  }

  Duration GetTimeout() const {
    return std::clamp(3 * std::max(longest_silence_, previous_longest_silence_),
                      election_timeout_ * 2 / 5, election_timeout_);
  }

 private:
  static constexpr int kWindowTimeoutCount = 3600;

  const Duration election_timeout_;
  Epoch epoch_{};
  MonotonicTime contact_time_;
  MonotonicTime former_epoch_contact_time_;
  MonotonicTime window_end_;
  Duration longest_silence_{};
  Duration previous_longest_silence_{};
};

}  // namespace tallydb

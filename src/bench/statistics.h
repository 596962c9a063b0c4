#pragma once

#include <array>
#include <cstdint>

#include "base/clock.h"

namespace tallydb::bench {

// Counts durations in buckets of at most 1/128 relative width, with a resolution of 1 microsecond.
class LatencyHistogram {
 public:
  void Record(Duration latency, uint64_t sample_count = 1);
  void Merge(const LatencyHistogram& other);

  uint64_t GetCount() const { return count_; }
  Duration GetMaximum() const { return maximum_; }
  // Returns an upper bound of the quantile at `fraction`, or zero without samples.
  Duration GetQuantile(double fraction) const;

 private:
  static constexpr int kMantissaBitCount = 7;
  static constexpr int kValueBitCount = 36;  // 19 hours.

  std::array<uint64_t, (kValueBitCount - kMantissaBitCount + 1) << kMantissaBitCount> buckets_{};
  uint64_t count_ = 0;
  Duration maximum_{0};
};

struct Statistics {
  LatencyHistogram commit_latency;  // From the scheduled start to the acknowledgement.
  LatencyHistogram read_latency;
  int64_t committed_amount = 0;
  uint64_t decline_count = 0;
  uint64_t duplicate_count = 0;
  uint64_t retry_count = 0;
  uint64_t unknown_outcome_count = 0;  // Attempts; a retry determines each one's outcome.

  void Merge(const Statistics& other);
};

}  // namespace tallydb::bench

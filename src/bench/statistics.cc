#include "bench/statistics.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tallydb::bench {

using std::chrono::microseconds;

void LatencyHistogram::Record(Duration latency, uint64_t sample_count) {
  const uint64_t value = std::clamp<int64_t>(std::chrono::floor<microseconds>(latency).count(), 0,
                                             (int64_t{1} << kValueBitCount) - 1);
  const int shift = std::max(static_cast<int>(std::bit_width(value)) - kMantissaBitCount - 1, 0);
  buckets_[(shift << kMantissaBitCount) + (value >> shift)] += sample_count;
  count_ += sample_count;
  maximum_ = std::max(maximum_, latency);
}

void LatencyHistogram::Merge(const LatencyHistogram& other) {
  std::ranges::transform(buckets_, other.buckets_, buckets_.begin(), std::plus());
  count_ += other.count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration LatencyHistogram::GetQuantile(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  int64_t index = 0;
  for (uint64_t cumulative_count = buckets_[0]; cumulative_count < rank;) {
    cumulative_count += buckets_[++index];
  }
  const int64_t shift = std::max<int64_t>((index >> kMantissaBitCount) - 1, 0);
  const microseconds upper_bound((index - (shift << kMantissaBitCount) + 1) << shift);
  return std::min<Duration>(upper_bound, maximum_);
}

void Statistics::Merge(const Statistics& other) {
  commit_latency.Merge(other.commit_latency);
  read_latency.Merge(other.read_latency);
  committed_amount += other.committed_amount;
  decline_count += other.decline_count;
  duplicate_count += other.duplicate_count;
  retry_count += other.retry_count;
  unknown_outcome_count += other.unknown_outcome_count;
}

}  // namespace tallydb::bench

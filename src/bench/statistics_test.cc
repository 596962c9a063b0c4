#include "bench/statistics.h"

#include <gtest/gtest.h>

namespace tallydb::bench {
namespace {

using namespace std::chrono_literals;

TEST(LatencyHistogramTest, BoundsEachQuantileWithinOnePercent) {
  LatencyHistogram even_samples;
  LatencyHistogram histogram;
  for (int sample = 1; sample <= 100'000; ++sample) {
    (sample % 2 == 0 ? even_samples : histogram).Record(sample * 10us);
  }
  histogram.Merge(even_samples);
  for (const double fraction : {0.01, 0.5, 0.99, 0.999, 1.0}) {
    EXPECT_GE(histogram.GetQuantile(fraction), fraction * 1s) << fraction;
    EXPECT_LE(histogram.GetQuantile(fraction), fraction * 1010ms) << fraction;
  }
}

TEST(LatencyHistogramTest, AcceptsNoSamplesAndExtremeSamples) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.GetQuantile(0.99), 0s);
  histogram.Record(-1s);
  histogram.Record(1000h);
  EXPECT_EQ(histogram.GetQuantile(0.5), 1us);
  EXPECT_EQ(histogram.GetMaximum(), 1000h);
}

}  // namespace
}  // namespace tallydb::bench

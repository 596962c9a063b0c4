#include "server/load_monitor.h"

#include <gtest/gtest.h>

namespace tallydb {
namespace {

using namespace std::chrono_literals;

// Returns nine samples of 2 s, which grow by `step` in the last `busy_interval_count` intervals.
std::deque<LoadSample> MakeSamples(const LoadSample& step, int busy_interval_count) {
  std::deque<LoadSample> samples;
  for (int index = 0; index <= 8; ++index) {
    const int count = std::max(0, index - 8 + busy_interval_count);
    samples.push_back({.time = MonotonicTime(index * 250ms),
                       .cpu_time = count * step.cpu_time,
                       .disk_bytes = count * step.disk_bytes.value_or(0),
                       .total_ticks = 100U * (index + 1),
                       .idle_ticks = count * step.idle_ticks,
                       .stolen_ticks = count * step.stolen_ticks});
  }
  return samples;
}

TEST(LoadMonitorTest, CpuIsSaturatedAfterHalfSecondAtItsQuota) {
  const std::deque<LoadSample> samples = MakeSamples({.cpu_time = 35ms}, 2);
  EXPECT_TRUE(ComputeNodeLoad(samples, 0.15).is_cpu_saturated);
  EXPECT_FALSE(ComputeNodeLoad(samples, 1).is_cpu_saturated);
}

TEST(LoadMonitorTest, DiskIsIdleOnlyWithLowMeasuredTraffic) {
  EXPECT_FALSE(ComputeNodeLoad(MakeSamples({.disk_bytes = 1 << 20}, 8), 1).is_disk_idle);
  std::deque<LoadSample> samples = MakeSamples({.disk_bytes = 8192}, 8);
  EXPECT_TRUE(ComputeNodeLoad(samples, 1).is_disk_idle);
  samples.back().disk_bytes.reset();
  EXPECT_FALSE(ComputeNodeLoad(samples, 1).is_disk_idle);
}

TEST(LoadMonitorTest, DiskWithQueuedReadsIsNotIdle) {
  std::deque<LoadSample> samples = MakeSamples({.disk_bytes = 8192}, 8);
  samples[4].reads.running_count = 16;
  EXPECT_FALSE(ComputeNodeLoad(samples, 1).is_disk_idle);
}

TEST(LoadMonitorTest, CpuWaitIsLongestLatenessOfTimer) {
  std::deque<LoadSample> samples = MakeSamples({}, 0);
  EXPECT_EQ(ComputeNodeLoad(samples, 1).cpu_wait, 0ms);
  samples[3].time += 50ms;
  EXPECT_EQ(ComputeNodeLoad(samples, 1).cpu_wait, 50ms);
}

TEST(LoadMonitorTest, ReadRateExcludesPageCacheHitsAndReadahead) {
  const LoadSample first{.disk_bytes = 0};
  LoadSample last{.time = MonotonicTime(1s),
                  .disk_bytes = 409'600,
                  .disk_read_bytes = 409'600,
                  .reads = {.completed_count = 5000}};
  EXPECT_EQ(ComputeReadRate(first, last), 100);
  last.reads.completed_count = 10;
  EXPECT_EQ(ComputeReadRate(first, last), 10);
}

TEST(LoadMonitorTest, StolenTimeCountsAsRunnable) {
  const NodeLoad load = ComputeNodeLoad(MakeSamples({.idle_ticks = 25, .stolen_ticks = 50}, 8), 1);
  EXPECT_EQ(load.stolen_share, 0.5);
  EXPECT_EQ(load.runnable_share, 0.75);
}

}  // namespace
}  // namespace tallydb

#include "base/disk_read_limiter.h"

#include <gtest/gtest.h>

#include <list>
#include <thread>

namespace tallydb {
namespace {

using namespace std::chrono_literals;

// Returns the limit after ten seconds with a backlog of reads, on a disk with one FIFO queue.
size_t SimulateDisk(Duration read_interval, Duration base_latency, Duration sync_latency,
                    double peak_reads_per_second = 0) {
  ReadLimitController controller;
  controller.RecordReadRate(peak_reads_per_second);
  for (MonotonicTime now{1s}; now < MonotonicTime(11s);) {
    const auto limit = static_cast<int64_t>(controller.GetLimit());
    const Duration latency = std::max(base_latency, limit * read_interval);
    now += latency / limit;
    if (sync_latency + 6 * (latency - base_latency) > 25ms) controller.ProtectLog(now);
    controller.RecordRead(now, latency, limit, /*has_waiters=*/true);
  }
  return controller.GetLimit();
}

TEST(DiskReadLimiterTest, KeepsQueueOfSaturatedDiskShort) {
  EXPECT_LE(SimulateDisk(1ms, 1ms, 2ms), 8);
  EXPECT_LE(SimulateDisk(1ms, 1ms, 2ms, /*peak_reads_per_second=*/1000), 8);
}

TEST(DiskReadLimiterTest, DoesNotHideLossOfCapacityFromLog) {
  EXPECT_GE(SimulateDisk(3ms, 3ms, 2ms, /*peak_reads_per_second=*/10'000), 32);
}

TEST(DiskReadLimiterTest, DoesNotHideVerySlowDiskFromLog) {
  EXPECT_GE(SimulateDisk(10ms, 10ms, 2ms), 32);
}

TEST(DiskReadLimiterTest, AllowsEnoughReadsToSaturateFastDisk) {
  EXPECT_GE(SimulateDisk(10us, 1ms, 2ms), 100);
}

TEST(DiskReadLimiterTest, SlowSyncsDoNotRestrictFastReads) {
  EXPECT_GE(SimulateDisk(10us, 1ms, 100ms), 100);
}

TEST(DiskReadLimiterTest, HungReadsBlockOthersOnlyUntilTheirPermitsExpire) {
  DiskReadLimiter limiter;
  std::list<DiskReadLimiter::Permit> hung_permits;
  while (!limiter.IsSaturated()) hung_permits.emplace_back(limiter);
  std::atomic<bool> has_read = false;
  std::jthread reader([&] {
    const DiskReadLimiter::Permit permit(limiter);
    has_read = true;
  });
  limiter.ExpirePermits();
  std::this_thread::sleep_for(20ms);
  EXPECT_FALSE(has_read);
  limiter.ExpirePermits();
  reader.join();
  hung_permits.clear();
  EXPECT_FALSE(limiter.IsSaturated());
}

}  // namespace
}  // namespace tallydb

#include "base/disk_read_limiter.h"

#include <gtest/gtest.h>

#include <list>
#include <thread>

namespace tallydb {
namespace {

using namespace std::chrono_literals;

// Returns the limit after ten seconds with a backlog of reads, on a disk with one FIFO queue.
size_t SimulateDisk(Duration read_interval, Duration base_latency, Duration sync_latency) {
  ReadLimitController controller;
  for (MonotonicTime now{1s}; now < MonotonicTime(11s);) {
    const auto limit = static_cast<int64_t>(controller.GetLimit());
    const Duration latency = std::max(base_latency, limit * read_interval);
    now += latency / limit;
    controller.RecordLogWrite(now, sync_latency + 6 * (latency - base_latency));
    controller.RecordRead(now, latency, limit, /*has_waiters=*/true);
  }
  return controller.GetLimit();
}

TEST(DiskReadLimiterTest, KeepsQueueOfSaturatedDiskShort) {
  EXPECT_LE(SimulateDisk(1ms, 1ms, 2ms), 8);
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

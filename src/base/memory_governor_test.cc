#include "base/memory_governor.h"

#include <gmock/gmock.h>

#include "base/fiber.h"
#include "base/memory_account.h"
#include "base/testing/status_assertions.h"

namespace tallydb {
namespace {

class MemoryGovernorTest : public ::testing::Test {
 protected:
  static Status SleepWithoutError(Duration duration) {
    SleepFor(duration);
    return {};
  }

  StatusCode GrowAccount(MemoryAccount& account, int64_t size_mb) {
    account.StartMeasuring();
    AddFiberHeapBytes(size_mb << 20);
    client_size_mb_ += size_mb;
    const Status status = account.AdmitGrowth(SleepWithoutError);
    account.StopMeasuring();
    return status.GetCode();
  }

  // The limit is 1,140 MiB, and the guarantee 116 MiB.
  std::atomic<int64_t> cache_size_mb_ = 800;
  std::atomic<int64_t> client_size_mb_ = 0;
  MemoryGovernor governor_{1000 << 20, [this] { return (cache_size_mb_ + client_size_mb_) << 20; }};
  std::shared_ptr<void> registration_ = governor_.RegisterCache(
      [this](double fraction) { cache_size_mb_ = static_cast<int64_t>(800 * fraction); });
  MemoryAccount account_{&governor_};
  MemoryAccount other_account_{&governor_};
};

TEST_F(MemoryGovernorTest, EvictsCachesInsteadOfRefusing) {
  EXPECT_EQ(GrowAccount(account_, 900), StatusCode::kSuccessfulCompletion);
  EXPECT_LE(cache_size_mb_, 240);
}

TEST_F(MemoryGovernorTest, RefusesOnlyAccountsAboveTheirShare) {
  EXPECT_EQ(GrowAccount(account_, 1200), StatusCode::kOutOfMemory);
  EXPECT_EQ(cache_size_mb_, 40);
  EXPECT_EQ(GrowAccount(other_account_, 50), StatusCode::kSuccessfulCompletion);
  // The error is repeated until the memory is freed.
  EXPECT_EQ(GrowAccount(account_, 0), StatusCode::kOutOfMemory);
  EXPECT_EQ(GrowAccount(account_, -700), StatusCode::kSuccessfulCompletion);
}

TEST_F(MemoryGovernorTest, SmallObjectsHaveAFiniteReserve) {
  EXPECT_EQ(GrowAccount(other_account_, 1200), StatusCode::kOutOfMemory);
  account_.StartMeasuring();
  EXPECT_FALSE(account_.AdmitObject(/*held_count=*/100, SleepWithoutError).IsOk());
  int admitted_count = 0;
  for (; admitted_count < 1000; ++admitted_count) {
    AddFiberHeapBytes(130 << 10);
    if (!account_.AdmitObject(/*held_count=*/1, SleepWithoutError).IsOk()) break;
  }
  EXPECT_EQ(admitted_count, 64);
}

}  // namespace
}  // namespace tallydb

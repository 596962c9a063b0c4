#include "base/blocked_thread_detector.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace tallydb {
namespace {

TEST(BlockedThreadDetectorTest, CountsOnlyWhileThreadIsBlocked) {
  BlockedThreadDetector detector;
  const std::unique_ptr<Executor> executor = GetThreadExecutorFactory().CreateExecutor("test");
  const auto reaches_count = [&](int expected_count) {
    for (int poll_count = 0; poll_count < 30'000; ++poll_count) {
      if (detector.CountBlockedPolls(*executor) == expected_count) return true;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return false;
  };
  EXPECT_EQ(detector.CountBlockedPolls(*executor), 0);
  std::promise<void> release;
  executor->Post([released = release.get_future()] { released.wait(); });
  EXPECT_TRUE(reaches_count(5));
  release.set_value();
  EXPECT_TRUE(reaches_count(0));
}

}  // namespace
}  // namespace tallydb

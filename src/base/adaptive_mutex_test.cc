#include "base/adaptive_mutex.h"

#include <gtest/gtest.h>

#include <mutex>
#include <thread>
#include <vector>

namespace tallydb {
namespace {

TEST(AdaptiveMutexTest, ExcludesSpinningAndSleepingThreads) {
  constexpr int kThreadCount = 8;
  constexpr int kIncrementCount = 20'000;
  AdaptiveMutex mutex;
  int total = 0;
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int count = 0; count < kIncrementCount; ++count) {
        const std::lock_guard lock(mutex);
        const int previous_total = total;
        if (count % 500 == 0) std::this_thread::sleep_for(std::chrono::microseconds(200));
        total = previous_total + 1;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(total, kThreadCount * kIncrementCount);
}

}  // namespace
}  // namespace tallydb

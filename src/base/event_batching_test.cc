#include "base/event_batching.h"

#include <gtest/gtest.h>

#include <array>

namespace tallydb {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInterval = 400us;

class EventBatchingTest : public testing::Test {
 protected:
  // Returns whether the loop pauses after a window with these events.
  bool RunWindow(size_t event_count, size_t source_count, EventBatching& batching) {
    batching.PlanNextPoll(now_, /*has_worked=*/true);
    for (size_t index = 0; index < event_count; ++index)
      batching.RecordEvent(&sources_.at(index % source_count));
    now_ += EventBatching::kWindowDuration;
    return batching.PlanNextPoll(now_, /*has_worked=*/true).has_value();
  }

  std::array<int, 100> sources_{};
  MonotonicTime now_{1h};
  EventBatching batching_{kInterval};
};

TEST_F(EventBatchingTest, PausesOnlyForFrequentEventsOfManySockets) {
  EXPECT_TRUE(RunWindow(1000, 100, batching_));
  EXPECT_FALSE(RunWindow(1000, 10, batching_));
  EXPECT_FALSE(RunWindow(100, 100, batching_));
  EventBatching disabled{Duration::zero()};
  EXPECT_FALSE(RunWindow(1000, 100, disabled));
}

TEST_F(EventBatchingTest, WorkCountsTowardTheInterval) {
  ASSERT_TRUE(RunWindow(1000, 100, batching_));
  EXPECT_EQ(batching_.PlanNextPoll(now_ + 100us, true), now_ + kInterval);
  EXPECT_EQ(batching_.PlanNextPoll(now_ + 200us, true), now_ + kInterval);
  EXPECT_EQ(batching_.PlanNextPoll(now_ + 5 * kInterval, true), now_ + 5 * kInterval);
}

TEST_F(EventBatchingTest, IdleLoopWaitsForAnEvent) {
  ASSERT_TRUE(RunWindow(1000, 100, batching_));
  EXPECT_TRUE(batching_.PlanNextPoll(now_, false));
  EXPECT_FALSE(batching_.PlanNextPoll(now_ + kInterval, false));
  EXPECT_TRUE(batching_.PlanNextPoll(now_ + 2 * kInterval, true));
}

}  // namespace
}  // namespace tallydb

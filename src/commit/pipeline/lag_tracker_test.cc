#include "commit/pipeline/lag_tracker.h"

#include <gtest/gtest.h>

namespace tallydb {
namespace {

using namespace std::chrono_literals;

TEST(LagTrackerTest, EntriesCanBeAsOldAsThePreviousObservation) {
  const MonotonicTime start(1h);
  LagTracker tracker(start);
  tracker.AddObservation(LogIndex{10}, start + 1s);
  tracker.SetAppliedIndex(LogIndex{10});
  EXPECT_EQ(tracker.GetLag(start + 2s), 0s);

  tracker.AddObservation(LogIndex{500}, start + 29s);
  tracker.AddObservation(LogIndex{600}, start + 30s);
  tracker.SetAppliedIndex(LogIndex{499});
  EXPECT_EQ(tracker.GetLag(start + 30s), 29s);
  tracker.SetAppliedIndex(LogIndex{500});
  EXPECT_EQ(tracker.GetLag(start + 30s), 1s);
}

}  // namespace
}  // namespace tallydb

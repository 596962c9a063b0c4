#include "base/hang_detector.h"

#include <gtest/gtest.h>

#include <memory>
#include <optional>

namespace tallydb {
namespace {

TEST(HangDetectorTest, CountsOneHungOperationAmongCompletedOnes) {
  HangDetector detector;
  std::optional<HangDetector::OperationScope> hung_operation(std::in_place, detector);
  for (int poll_count = 0; poll_count < 5; ++poll_count) {
    const HangDetector::OperationScope short_operation(detector);
    EXPECT_EQ(detector.CountHungPolls(), poll_count);
  }
  hung_operation.reset();
  EXPECT_EQ(detector.CountHungPolls(), 0);
}

TEST(HangDetectorTest, IgnoresOverlappingOperationsThatComplete) {
  HangDetector detector;
  std::unique_ptr<HangDetector::OperationScope> operation;
  for (int poll_count = 0; poll_count < 5; ++poll_count) {
    operation = std::make_unique<HangDetector::OperationScope>(detector);
    EXPECT_EQ(detector.CountHungPolls(), 0);
  }
}

}  // namespace
}  // namespace tallydb

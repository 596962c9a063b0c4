#include "base/serial_commit_polling.h"

#include <gtest/gtest.h>

namespace tallydb {
namespace {

class SerialCommitPollingTest : public ::testing::Test, public Clock {
 public:
  MonotonicTime GetMonotonicTime() const override { return now_; }
  WallTime GetWallTime() const override { return {}; }

 protected:
  static constexpr size_t kSmallSizeBytes = 200;

  // Returns whether a thread polls after `write_count` further log writes of `size_bytes`.
  bool PollsAfterWrites(int write_count, size_t size_bytes, size_t record_count = 1) {
    for (int count = 0; count < write_count; ++count)
      polling_.RecordLogWrite(size_bytes, record_count);
    bool has_polled = false;
    polling_.PollForCommit([&] { return has_polled = true; });
    return has_polled;
  }

  MonotonicTime now_;
  SerialCommitPolling polling_{*this};
};

TEST_F(SerialCommitPollingTest, OnlyRunOfSmallWritesStartsPolling) {
  EXPECT_TRUE(PollsAfterWrites(20, kSmallSizeBytes));
  EXPECT_FALSE(PollsAfterWrites(1, 100'000));
  EXPECT_FALSE(PollsAfterWrites(3, kSmallSizeBytes));
  EXPECT_FALSE(PollsAfterWrites(20, kSmallSizeBytes, /*record_count=*/50));
}

TEST_F(SerialCommitPollingTest, IdleLogEndsPolling) {
  EXPECT_TRUE(PollsAfterWrites(20, kSmallSizeBytes));
  now_ += std::chrono::milliseconds(10);
  EXPECT_FALSE(PollsAfterWrites(0, kSmallSizeBytes));
  EXPECT_TRUE(PollsAfterWrites(1, kSmallSizeBytes));
  now_ += std::chrono::milliseconds(10);
  EXPECT_FALSE(PollsAfterWrites(1, kSmallSizeBytes));
}

}  // namespace
}  // namespace tallydb

#include "base/serial_commit_polling.h"

#include <gtest/gtest.h>

namespace tallydb {
namespace {

// Returns whether a thread polls after `write_count` further log writes of `size_bytes`.
bool PollsAfterWrites(int write_count, size_t size_bytes) {
  for (int count = 0; count < write_count; ++count) RecordLogWrite(size_bytes);
  bool has_polled = false;
  PollDuringSerialCommits([&] { return has_polled = true; });
  return has_polled;
}

TEST(SerialCommitPollingTest, OnlyRunOfSmallWritesStartsPolling) {
  constexpr size_t kSmallSizeBytes = 200;
  EXPECT_FALSE(PollsAfterWrites(20, kSmallSizeBytes));

  EnableSerialCommitPolling();
  // A preemption between two writes ends the run, so one attempt is not conclusive.
  bool has_polled = false;
  for (int attempt = 0; attempt < 1000 && !has_polled; ++attempt)
    has_polled = PollsAfterWrites(20, kSmallSizeBytes);
  EXPECT_TRUE(has_polled);

  EXPECT_FALSE(PollsAfterWrites(1, 100'000));
  EXPECT_FALSE(PollsAfterWrites(3, kSmallSizeBytes));
}

}  // namespace
}  // namespace tallydb

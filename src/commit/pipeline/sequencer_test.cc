#include "commit/pipeline/sequencer.h"

#include <gtest/gtest.h>

#include "replication/testing/simulated_scheduler.h"

namespace tallydb {
namespace {

class SequencerTest : public testing::Test {
 protected:
  // Leaves the entry at index 1 in flight, and that at index 2 open.
  SequencerTest() {
    options_.group_delay = std::chrono::hours(1);
    sequencer_.StartEpoch({Epoch{1}, LogIndex{1}},
                          std::make_shared<std::function<void()>>([this] { ++wake_count_; }));
    EXPECT_TRUE(sequencer_.TakeEntry());
    sequencer_.FinishEntry();
    EXPECT_TRUE(sequencer_.SequenceRecord(Epoch{1}, {}).IsOk());
  }

  CommitOptions options_;
  Publisher publisher_{GetSystemClock()};
  Sequencer sequencer_{options_, GetSystemClock(), publisher_};
  int wake_count_ = 0;
};

TEST_F(SequencerTest, ExpeditedGroupDoesNotWaitForPublication) {
  sequencer_.HandleLogSync({Epoch{1}, LogIndex{1}});
  EXPECT_EQ(wake_count_, 1);
  sequencer_.ExpediteEntry(LogIndex{2});
  EXPECT_EQ(wake_count_, 2);
  EXPECT_TRUE(sequencer_.TakeEntry());
}

TEST_F(SequencerTest, ExpeditedGroupStaysOpenDuringLocalSync) {
  sequencer_.ExpediteEntry(LogIndex{2});
  EXPECT_EQ(*sequencer_.SequenceRecord(Epoch{1}, {}), LogIndex{2});
  EXPECT_EQ(wake_count_, 1);
  sequencer_.HandleLogSync({Epoch{1}, LogIndex{1}});
  EXPECT_EQ(wake_count_, 2);
}

TEST_F(SequencerTest, CallbackRunsOnlyForSequencedRecord) {
  int call_count = 0;
  const std::function<void()> count_call = [&] { ++call_count; };
  EXPECT_FALSE(sequencer_.SequenceRecord(Epoch{2}, {}, &count_call).IsOk());
  EXPECT_EQ(call_count, 0);
  EXPECT_TRUE(sequencer_.SequenceRecord(Epoch{1}, {}, &count_call).IsOk());
  EXPECT_EQ(call_count, 1);
}

TEST(GroupDelayTest, GrowsWithTheRateOfCommitsUnlessClientsCommitAgainSoon) {
  using namespace std::chrono_literals;
  for (const auto& [record_interval, commit_interval, expected_delay] :
       {std::tuple{100us, 100ms, 1000us},
        {40us, 100ms, 1950us},
        {5us, 100ms, 3000us},
        {5us, 24ms, 2000us},
        {5us, 5ms, 1000us},
        {5us, 0ms, 1000us}}) {
    SimulatedScheduler scheduler(/*seed=*/1);
    const SimulatedProcess process(scheduler);
    const CommitOptions options;
    Publisher publisher(process);
    Sequencer sequencer(options, process, publisher);
    sequencer.StartEpoch({Epoch{1}, LogIndex{1}}, std::make_shared<std::function<void()>>([] {}));
    ASSERT_TRUE(sequencer.TakeEntry());  // It stays unpublished.
    const MonotonicTime start_time = process.GetMonotonicTime();
    while (!sequencer.TakeEntry()) {
      ASSERT_TRUE(sequencer.SequenceRecord(Epoch{1}, {}, nullptr, commit_interval).IsOk());
      scheduler.RunFor(record_interval);
    }
    EXPECT_LE(std::chrono::abs(process.GetMonotonicTime() - start_time - expected_delay), 50us)
        << "record_interval_us=" << record_interval.count()
        << ", commit_interval_ms=" << commit_interval.count();
  }
}

}  // namespace
}  // namespace tallydb

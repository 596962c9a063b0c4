#include <gmock/gmock.h>

#include "base/testing/status_assertions.h"
#include "replication/raft/log_offset_index.h"
#include "replication/testing/raft_test_group.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

// Node 0 is the primary, and nodes 4 and 5 are log-only. The load is 100 entries per second.
class EngineProgressTest : public RaftTestGroup {
 protected:
  void SetUp() override {
    StartGroup(6);
    ASSERT_EQ(WaitForPrimary(), 0);
    for (const size_t index : {4, 5}) {
      Member member = machines_[index].options.self;
      member.is_log_only = true;
      ASSERT_OK(GetRaft(0).SetMember(member, ToleranceCheck::kSkipped));
      GetNode(0).ExecuteOutput();
      ASSERT_TRUE(WaitUntilConverged());
    }
    RunLoad({1, 1, 1, 1}, 1s);
  }

  // Engine `i` applies `speeds[i]` entries for each new one. Returns the highest count of committed
  // entries for which the writers have waited.
  uint64_t RunLoad(const std::array<double, 4>& speeds, Duration duration,
                   size_t entry_size_bytes = 3) {
    uint64_t maximum_lag = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      GetNode(0).AppendEntry(std::string(entry_size_bytes, 'x'));
      scheduler_.RunFor(10ms);
      for (size_t index = 0; index < speeds.size(); ++index) {
        if (machines_[index].node == nullptr) continue;
        const auto commit_index = static_cast<double>(GetRaft(index).GetCommitIndex());
        applied_indexes_[index] = std::min(applied_indexes_[index] + speeds[index], commit_index);
        GetRaft(index).SetApplyProgress({LogIndex{static_cast<uint64_t>(applied_indexes_[index])}});
      }
      const LogIndex commit_index = GetRaft(0).GetCommitIndex();
      const LogIndex applied_index = GetRaft(0).GetMajorityApplyProgress().applied_index;
      maximum_lag = std::max(maximum_lag, commit_index - std::min(applied_index, commit_index));
    }
    return maximum_lag;
  }

  static constexpr uint64_t kThrottledLag = 50;  // CommitOptions::maximum_apply_lag.
  std::array<double, 4> applied_indexes_ = {10, 10, 10, 10};
};

TEST_F(EngineProgressTest, WritersWaitForAllEnginesButOne) {
  EXPECT_LT(RunLoad({1, 1, 1, 0.5}, 3s), kThrottledLag);
  EXPECT_GT(RunLoad({1, 1, 0.5, 0.5}, 3s), kThrottledLag);
}

TEST_F(EngineProgressTest, WritersWaitForBothOfTwoEngines) {
  StopNodes({2, 3});
  EXPECT_LT(RunLoad({1, 1, 0, 0}, 3s), kThrottledLag);
  EXPECT_GT(RunLoad({1, 0.5, 0, 0}, 3s), kThrottledLag);
}

TEST_F(EngineProgressTest, BacklogOfReturningEnginesCountsOnlyIfItGrows) {
  StopNodes({2, 3});
  RunLoad({1, 1, 0, 0}, 10s);
  RestartNode(2);
  RestartNode(3);
  EXPECT_LT(RunLoad({1, 1, 2, 2}, 3s), kThrottledLag);
  EXPECT_EQ(std::ranges::count_if(GetRaft(0).GetReplicaStatuses(),
                                  [](const ReplicaStatus& status) {
                                    return status.member.IsFullVoter() && status.has_apply_backlog;
                                  }),
            2);
  EXPECT_GT(RunLoad({1, 1, 0.5, 0.5}, 3s), kThrottledLag);
}

TEST_F(EngineProgressTest, BacklogOfLargeEntriesDoesNotCountWhileItsSizeShrinks) {
  StopNodes({2, 3});
  RunLoad({1, 1, 0, 0}, 3s, /*entry_size_bytes=*/20'000);
  RestartNode(2);
  RestartNode(3);
  EXPECT_LT(RunLoad({1, 1, 0.5, 0.5}, 3s), kThrottledLag);
  EXPECT_GT(RunLoad({1, 1, 0.5, 0.5}, 3s, /*entry_size_bytes=*/20'000), kThrottledLag);
}

TEST_F(EngineProgressTest, NewPrimaryReportsBacklogAtOnce) {
  RunLoad({1, 1, 1, 0}, 3s);
  GetRaft(0).ResignAsPrimary(GetId(1), GetNode(0).GetProcess().GetMonotonicTime());
  GetNode(0).ExecuteOutput();
  ASSERT_EQ(WaitForPrimary(), 1);
  for (const size_t index : {0, 1, 2})
    GetRaft(index).SetApplyProgress({GetRaft(1).GetCommitIndex()});
  scheduler_.RunFor(200ms);
  EXPECT_FALSE(GetRaft(1).HasApplyBacklog());
  for (const ReplicaStatus& status : GetRaft(1).GetReplicaStatuses()) {
    if (!status.member.IsFullVoter()) continue;
    EXPECT_EQ(status.has_apply_backlog, status.member.id == GetId(3));
  }
  GetRaft(1).SetApplyProgress({LogIndex{10}});
  EXPECT_TRUE(GetRaft(1).HasApplyBacklog());
}

// Each stall of over 400 ms exempts a further backlog from the throttle.
TEST_F(EngineProgressTest, EnginesThatStallRepeatedlyAreReportedWithBacklog) {
  for (int round = 0; round < 10; ++round) {
    RunLoad({1, 1, 0, 0}, 800ms);
    RunLoad({1, 1, 1, 1}, 300ms);
  }
  EXPECT_LT(RunLoad({1, 1, 1, 1}, 1s), kThrottledLag);
  for (const ReplicaStatus& status : GetRaft(0).GetReplicaStatuses()) {
    if (!status.member.IsFullVoter()) continue;
    EXPECT_EQ(status.has_apply_backlog, status.member.id != GetId(1));
  }
}

TEST(LogOffsetIndexTest, InterpolatesAcrossTruncationAndPurge) {
  constexpr uint64_t kMiB = 1 << 20;
  LogOffsetIndex offsets(LogIndex{10});
  offsets.AppendEntries(LogIndex{20}, 10 * kMiB);
  for (uint64_t index = 21; index <= 30; ++index) offsets.AppendEntries(LogIndex{index}, 100);
  EXPECT_EQ(offsets.GetOffset(LogIndex{5}), 0);
  EXPECT_EQ(offsets.GetOffset(LogIndex{13}), 3 * kMiB);
  EXPECT_EQ(offsets.FindIndex(10 * kMiB + 450), LogIndex{24});
  EXPECT_EQ(offsets.FindIndex(UINT64_MAX), LogIndex{30});
  offsets.TruncateAfter(LogIndex{25});
  offsets.AppendEntries(LogIndex{26}, kMiB);
  offsets.PurgeThrough(LogIndex{22});
  EXPECT_EQ(offsets.GetOffset(LogIndex{13}), 10 * kMiB);
  EXPECT_EQ(offsets.GetOffset(LogIndex{26}), 11 * kMiB + 500);
}

}  // namespace
}  // namespace tallydb

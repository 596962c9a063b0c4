#include "commit/testing/simulated_group.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

class HandoverTest : public SimulatedGroupTest {
 protected:
  // Sequences a record on the primary every 50 ms for `duration`.
  void RunLoad(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      std::ignore = Sequence(WaitForPrimary(), {.mutation_list = MakePut("a", "1")});
      scheduler_.RunFor(50ms);
    }
  }

  void SetSyncDelay(size_t index, Duration delay) {
    machines_[index].process->SetTaskDelay("log-write", delay);
  }
};

TEST_F(HandoverTest, PrimaryWithHungDiskIsReplacedWithinTwoSeconds) {
  const size_t primary = StartGroup(4);
  RunLoad(1s);
  for (const std::string& name : machines_[primary].process->ListExecutorNames()) {
    if (name != "transport" && name != "raft-timer")
      machines_[primary].process->StallExecutor(name, 1h);
  }
  RunLoad(1900ms);
  EXPECT_NE(WaitForPrimary(), primary);
}

TEST_F(HandoverTest, RareStallsCauseNoHandover) {
  const size_t primary = StartGroup(4);
  for (int stall_count = 0; stall_count < 10; ++stall_count) {
    machines_[primary].process->StallExecutor("log-write", 1s);
    RunLoad(15s);
  }
  EXPECT_EQ(GetStatus(primary).statistics.handover_count, 0);
}

TEST_F(HandoverTest, DelayThatFollowsTheRoleCausesOneHandover) {
  const size_t first_primary = StartGroup(4);
  SetSyncDelay(first_primary, 500ms);
  RunLoad(4s);
  const size_t second_primary = WaitForPrimary();
  ASSERT_NE(second_primary, first_primary);
  SetSyncDelay(first_primary, 0ms);
  SetSyncDelay(second_primary, 500ms);
  RunLoad(2min);
  EXPECT_EQ(GetStatus(second_primary).statistics.handover_count, 0);
}

TEST_F(HandoverTest, FullDiskIsHandedOverOnlyToReplicaWithMargin) {
  const size_t primary = StartGroup(4);
  for (size_t index = 0; index < 4; ++index)
    GetFileSystem(index).SetAvailableBytes(options_.minimum_free_space_bytes / 4 * 5);
  scheduler_.RunFor(1s);
  GetFileSystem(primary).SetAvailableBytes(options_.minimum_free_space_bytes / 2);
  scheduler_.RunFor(5s);
  EXPECT_EQ(WaitForPrimary(), primary);

  const size_t replica = (primary + 2) % 4;
  GetFileSystem(replica).SetAvailableBytes(uint64_t{1} << 40);
  scheduler_.RunFor(1s);
  EXPECT_EQ(WaitForPrimary(), replica);
}

TEST_F(HandoverTest, NodeThatShutsDownIsNotElected) {
  const size_t primary = StartGroup(4);
  for (const size_t offset : {1, 2}) GetNode((primary + offset) % 4).BeginShutdown();
  KillNode(primary);
  EXPECT_EQ(WaitForPrimary(), (primary + 3) % 4);
}

}  // namespace
}  // namespace tallydb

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

  // Returns the primary after `duration`.
  size_t RunLoadWithSlowPrimary(Duration duration) {
    const size_t primary = WaitForPrimary();
    SetSyncDelay(primary, 500ms);
    RunLoad(duration);
    SetSyncDelay(primary, 0ms);
    return WaitForPrimary();
  }

  // As under a CPU quota, most log writes of `primary` are slow, and some are not.
  void RunLoadWithIntermittentDelay(size_t primary, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      SetSyncDelay(primary, 300ms);
      RunLoad(600ms);
      SetSyncDelay(primary, 0ms);
      RunLoad(400ms);
    }
  }

  // Keeps more entries of 1 MB queued than can be in flight. Returns the number of elections.
  uint64_t SaturateNetwork(size_t primary, Duration duration) {
    const Epoch epoch = GetStatus(primary).epoch;
    const std::string mutation_list = MakePut("a", std::string(1 << 20, 'x'));
    for (int entry_count = 0; entry_count < 24; ++entry_count)
      EXPECT_TRUE(Sequence(primary, {.mutation_list = mutation_list}).IsOk());
    scheduler_.RunFor(duration);
    return ToInteger(GetStatus((primary + 1) % 4).epoch) - ToInteger(epoch);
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

TEST_F(HandoverTest, SuccessorThatBecomesSlowHandsOverToThirdNode) {
  const size_t first_primary = StartGroup(4);
  const size_t second_primary = RunLoadWithSlowPrimary(4s);
  ASSERT_NE(second_primary, first_primary);
  const size_t third_primary = RunLoadWithSlowPrimary(4s);
  EXPECT_NE(third_primary, second_primary);
  EXPECT_NE(third_primary, first_primary);
}

TEST_F(HandoverTest, DelayThatFollowsTheRoleTwiceCausesOneHandoverInTenMinutes) {
  StartGroup(4);
  RunLoadWithSlowPrimary(4s);
  const size_t third_primary = RunLoadWithSlowPrimary(4s);
  SetSyncDelay(third_primary, 500ms);
  RunLoad(2min);
  scheduler_.RunFor(7min + 55s);
  EXPECT_EQ(GetStatus(third_primary).statistics.handover_count, 0);
  const size_t fourth_primary = RunLoadWithSlowPrimary(8s);
  ASSERT_NE(fourth_primary, third_primary);
  EXPECT_EQ(RunLoadWithSlowPrimary(20s), fourth_primary);
}

TEST_F(HandoverTest, ThirdSlowPrimaryHandsOverIfItHardlyUsesItsDisk) {
  size_t primary = StartGroup(4);
  for (size_t index = 0; index < 4; ++index) GetNode(index).SetLoad({.is_disk_idle = true});
  for (int handover_count = 0; handover_count < 4; ++handover_count) {
    const size_t successor = RunLoadWithSlowPrimary(4s);
    ASSERT_NE(successor, std::exchange(primary, successor)) << "handover_count=" << handover_count;
  }
}

TEST_F(HandoverTest, SaturatedCpuCausesHandoverOnlyToLargerMachine) {
  const size_t primary = StartGroup(4);
  for (size_t index = 0; index < 4; ++index)
    GetNode(index).SetLoad(
        {.is_cpu_saturated = index == primary, .core_count = 2, .cpu_wait = 300ms});
  RunLoadWithIntermittentDelay(primary, 1min);
  EXPECT_EQ(GetStatus(primary).statistics.handover_count, 0);

  const size_t replica = (primary + 2) % 4;
  GetNode(replica).SetLoad({.core_count = 8});
  RunLoadWithIntermittentDelay(primary, 10s);
  EXPECT_EQ(WaitForPrimary(), replica);
}

TEST_F(HandoverTest, SaturatedCpuDoesNotHideStallsThatExceedCpuWait) {
  const size_t primary = StartGroup(4);
  GetNode(primary).SetLoad({.is_cpu_saturated = true, .core_count = 2, .cpu_wait = 5ms});
  RunLoadWithIntermittentDelay(primary, 10s);
  EXPECT_NE(WaitForPrimary(), primary);
}

TEST_F(HandoverTest, SaturatedCpuDoesNotDelayHandoverFromHungDisk) {
  const size_t primary = StartGroup(4);
  GetNode(primary).SetLoad({.is_cpu_saturated = true, .core_count = 2, .cpu_wait = 1s});
  RunLoad(1s);
  machines_[primary].process->StallExecutor("log-write", 1h);
  RunLoad(1900ms);
  EXPECT_NE(WaitForPrimary(), primary);
}

TEST_F(HandoverTest, WritesThatSaturateAllDisksCauseNoHandover) {
  const size_t primary = StartGroup(4);
  GetNode(primary).SetLoad({.is_disk_busy = true});
  SetSyncDelay(primary, 300ms);
  for (int period_count = 0; period_count < 60; ++period_count) {
    for (const size_t offset : {1, 2, 3})
      SetSyncDelay((primary + offset) % 4, period_count % 2 == 0 ? 200ms : 0ms);
    RunLoad(500ms);
  }
  EXPECT_EQ(GetStatus(primary).statistics.handover_count, 0);
  RunLoad(2s);
  EXPECT_NE(WaitForPrimary(), primary);
}

TEST_F(HandoverTest, CpuStealCausesHandoverOnlyToBetterHost) {
  const size_t primary = StartGroup(4);
  for (size_t index = 0; index < 4; ++index) {
    GetNode(index).SetLoad(index == primary
                               ? NodeLoad{.stolen_share = 0.2, .runnable_share = 0.8}
                               : NodeLoad{.stolen_share = 0.03, .runnable_share = 0.2});
  }
  RunLoad(1min);
  EXPECT_EQ(GetStatus(primary).statistics.handover_count, 0);

  const size_t replica = (primary + 2) % 4;
  GetNode(replica).SetLoad({.stolen_share = 0.01, .runnable_share = 0.2});
  RunLoad(35s);
  EXPECT_EQ(WaitForPrimary(), replica);
}

TEST_F(HandoverTest, CpuStealThatFollowsTheRoleCausesTwoHandovers) {
  size_t primary = StartGroup(4);
  const Epoch epoch = GetStatus(primary).epoch;
  for (Duration elapsed{}; elapsed < 5min; elapsed += 1s) {
    primary = WaitForPrimary();
    for (size_t index = 0; index < 4; ++index)
      GetNode(index).SetLoad({.stolen_share = index == primary ? 0.3 : 0, .runnable_share = 0.5});
    scheduler_.RunFor(1s);
  }
  EXPECT_EQ(ToInteger(GetStatus(primary).epoch), ToInteger(epoch) + 2);
}

TEST_F(HandoverTest, SaturatedSharedNetworkCausesNoElection) {
  const size_t primary = StartGroup(4);
  network_.LimitBandwidth(2'500'000);
  EXPECT_EQ(SaturateNetwork(primary, 40s), 0);
}

TEST_F(HandoverTest, PrimaryResignsIfOnlyItsOwnLinkIsSaturated) {
  const size_t primary = StartGroup(4);
  network_.LimitBandwidth(2'500'000, GetAddress(primary));
  EXPECT_GT(SaturateNetwork(primary, options_.disk_timeout + 2s), 0);
}

TEST_F(HandoverTest, BlockedPrimaryHandsOverToMarginalReplicaIfNoneIsFit) {
  const size_t primary = StartGroup(4);
  for (size_t index = 0; index < 4; ++index)
    GetFileSystem(index).SetAvailableBytes(options_.minimum_free_space_bytes / 4 * 5);
  scheduler_.RunFor(1s);
  GetNode(primary).SetServiceBlocked(true);
  scheduler_.RunFor(12s);
  EXPECT_NE(WaitForPrimary(), primary);
}

TEST_F(HandoverTest, LastingEngineOverloadCausesHandoverUnlessReplicasShareIt) {
  const size_t primary = StartGroup(4);
  for (Machine& machine : machines_) machine.is_engine_overloaded = true;
  scheduler_.RunFor(1min);
  for (Machine& machine : machines_) machine.is_engine_overloaded = false;
  scheduler_.RunFor(30s);
  machines_[primary].is_engine_overloaded = true;
  scheduler_.RunFor(29s);
  EXPECT_EQ(GetStatus(primary).statistics.handover_count, 0);
  scheduler_.RunFor(2s);
  EXPECT_NE(WaitForPrimary(), primary);
}

TEST_F(HandoverTest, PrimaryWithDamagedEngineResignsAlthoughStateFilesAreUnreadable) {
  options_.scrub_interval = 1s;
  const size_t primary = StartGroup(4);
  scheduler_.RunFor(2s);
  GetFileSystem(primary).SetFaultInjector([](FileOperation operation, const std::string& path) {
    return operation == FileOperation::kRead && path.find("durable_point") != std::string::npos
               ? EIO
               : 0;
  });
  GetFileSystem(primary).CorruptByte(JoinPath(kDirectory, "engine/image"), 13);
  scheduler_.RunFor(8s);
  EXPECT_NE(WaitForPrimary(), primary);
}

TEST_F(HandoverTest, PausesOfAllProcessesCauseNoElection) {
  const size_t primary = StartGroup(4);
  const Epoch epoch = GetStatus(primary).epoch;
  for (size_t index = 0; index < 4; ++index) SetSyncDelay(index, 20ms);
  for (const Duration pause : {4990ms, 6000ms, 60'000ms}) {
    ASSERT_TRUE(Sequence(primary, {.mutation_list = MakePut("a", "1")}).IsOk());
    for (Machine& machine : machines_) machine.process->Pause(pause);
    scheduler_.RunFor(pause + 1s);
    EXPECT_EQ(GetStatus(WaitForPrimary()).epoch, epoch);
  }
}

TEST_F(HandoverTest, LongQueueThatAdvancesCausesNoElection) {
  const size_t primary = StartGroup(4);
  const Epoch epoch = GetStatus(primary).epoch;
  for (size_t index = 0; index < 4; ++index) SetSyncDelay(index, 500ms);
  // Each of these records needs an entry of its own, and few entries are in flight at once.
  for (int entry_count = 0; entry_count < 160; ++entry_count)
    ASSERT_TRUE(GetNode(primary).LogComparisonPoint().IsOk());
  const Duration start_time = scheduler_.GetElapsedTime();
  EXPECT_OK(CommitPut(primary, "a", "1"));
  EXPECT_GT(scheduler_.GetElapsedTime() - start_time, options_.disk_timeout);
  EXPECT_EQ(GetStatus(WaitForPrimary()).epoch, epoch);
}

TEST_F(HandoverTest, PrimaryResignsIfEntriesExceedDiskTimeoutWhileOthersArePublished) {
  const size_t primary = StartGroup(4);
  // The first delay fills the pipeline, so no interval between publications reaches disk_timeout.
  for (const Duration delay : {2s, 4s}) {
    ASSERT_EQ(WaitForPrimary(), primary);
    machines_[primary].process->SetTaskDelay("prepare", delay);
    machines_[primary].process->SetTaskDelay("apply", delay);
    RunLoad(20s);
  }
  EXPECT_NE(WaitForPrimary(), primary);
}

TEST_F(HandoverTest, FullDiskIsHandedOverToReplicaThatWasBlockedRecently) {
  const size_t primary = StartGroup(4);
  for (const bool is_blocked : {true, false}) {
    for (const size_t offset : {1, 2, 3})
      GetNode((primary + offset) % 4).SetServiceBlocked(is_blocked);
    scheduler_.RunFor(1s);
  }
  GetFileSystem(primary).SetAvailableBytes(options_.minimum_free_space_bytes / 2);
  scheduler_.RunFor(1s);
  EXPECT_NE(WaitForPrimary(), primary);
}

TEST_F(HandoverTest, SlowPrimaryHandsOverToReplicaThatWasOverloadedRecently) {
  const size_t primary = StartGroup(4);
  for (const bool is_overloaded : {true, false}) {
    for (Machine& machine : machines_) machine.is_engine_overloaded = is_overloaded;
    scheduler_.RunFor(1s);
  }
  EXPECT_NE(RunLoadWithSlowPrimary(4s), primary);
}

TEST_F(HandoverTest, VotersWithSlowDisksElectPrimary) {
  options_.disk_timeout = 1min;
  size_t primary = StartGroup(4);
  for (size_t slow_count = 1; slow_count <= 3; ++slow_count) {
    for (size_t offset = 1; offset <= slow_count; ++offset)
      SetSyncDelay((primary + offset) % 4, 8s);
    KillNode(primary);
    const size_t replica = (primary + 1) % 4;
    ASSERT_TRUE(scheduler_.RunUntil(
        [&, epoch = GetStatus(replica).epoch] {
          const CommitNodeStatus status = GetStatus(replica);
          return status.epoch > epoch && status.primary_id != NodeId{};
        },
        2min))
        << "slow_count=" << slow_count;
    for (size_t offset = 1; offset <= slow_count; ++offset)
      SetSyncDelay((primary + offset) % 4, 0s);
    ASSERT_OK(OpenNode(primary));
    scheduler_.RunFor(30s);
    primary = WaitForPrimary();
  }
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

TEST_F(HandoverTest, ReplicaHasAcceptableDelayUnlessAnotherVoterIsMuchFaster) {
  const size_t primary = StartGroup(4);
  const auto count_acceptable_replicas = [&] {
    GetNode(primary).MeasureCommitDelays(2s);
    scheduler_.RunFor(1s);
    return std::ranges::count_if(GetStatus(primary).replicas, &ReplicaStatus::has_acceptable_delay);
  };
  EXPECT_EQ(count_acceptable_replicas(), 3);
  SetSyncDelay((primary + 1) % 4, 150ms);
  EXPECT_EQ(count_acceptable_replicas(), 2);
  for (size_t index = 0; index < 4; ++index) SetSyncDelay(index, 150ms);
  EXPECT_EQ(count_acceptable_replicas(), 3);
}

TEST_F(HandoverTest, ShortStallOfOtherVotersDoesNotMakeSlowReplicaAcceptable) {
  const size_t primary = StartGroup(4);
  const auto count_acceptable_replicas = [&](Duration duration) {
    GetNode(primary).MeasureCommitDelays(duration + 1s);
    scheduler_.RunFor(duration);
    return std::ranges::count_if(GetStatus(primary).replicas, &ReplicaStatus::has_acceptable_delay);
  };
  EXPECT_EQ(count_acceptable_replicas(1s), 3);
  for (size_t index = 0; index < 4; ++index) SetSyncDelay(index, 100ms);
  SetSyncDelay((primary + 1) % 4, 300ms);
  EXPECT_EQ(count_acceptable_replicas(2s), 2);
  EXPECT_EQ(count_acceptable_replicas(12s), 3);
}

TEST_F(HandoverTest, NodeThatShutsDownIsNotElected) {
  const size_t primary = StartGroup(4);
  for (const size_t offset : {1, 2}) GetNode((primary + offset) % 4).BeginShutdown();
  KillNode(primary);
  EXPECT_EQ(WaitForPrimary(), (primary + 3) % 4);
}

}  // namespace
}  // namespace tallydb

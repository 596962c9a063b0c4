#include <gtest/gtest.h>

#include "replication/testing/raft_test_group.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

class RaftElectionTest : public RaftTestGroup, public testing::WithParamInterface<uint64_t> {
 protected:
  RaftElectionTest() : RaftTestGroup(GetParam()) {}

  // Also checks that node 0's lease has ended by then.
  bool WaitUntilOtherPrimary(Duration timeout) {
    return scheduler_.RunUntil([&] { return FindPrimary().value_or(0) != 0; }, timeout) &&
           (machines_[0].node == nullptr || !GetNode(0).HasLease());
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RaftElectionTest, testing::Range<uint64_t>(0, 20));

TEST_P(RaftElectionTest, FirstVoterOfNewGroupBecomesPrimaryAtOnce) {
  StartGroup(4);
  EXPECT_EQ(FindPrimary(), 0);
  EXPECT_LT(scheduler_.GetElapsedTime(), 50ms);
  EXPECT_TRUE(GetNode(0).HasLease());
}

TEST_P(RaftElectionTest, OnlyVoterStartsNewEpochAtEachRestart) {
  StartGroup(1);
  const Epoch first_epoch = GetRaft(0).GetEpoch();
  RestartNode(0);
  scheduler_.RunFor(310ms);
  EXPECT_EQ(FindPrimary(), 0);
  EXPECT_GT(GetRaft(0).GetEpoch(), first_epoch);
  EXPECT_EQ(GetRaft(0).GetLeaseExpiry(), kNoDeadline);
}

TEST_P(RaftElectionTest, ReplacesCrashedPrimary) {
  StartGroup(4);
  StopNodes({0});
  EXPECT_TRUE(WaitUntilOtherPrimary(1400ms));
}

TEST_P(RaftElectionTest, ReplacesPausedPrimaryAfterItsLeaseEnds) {
  StartGroup(4);
  GetNode(0).GetProcess().Pause(5s);
  EXPECT_TRUE(WaitUntilOtherPrimary(1400ms));
  EXPECT_TRUE(WaitUntilConverged());
}

TEST_P(RaftElectionTest, ReplacesPrimaryThatSendsButDoesNotReceive) {
  StartGroup(4);
  for (size_t index = 1; index < 4; ++index) network_.BlockLink(GetAddress(index), GetAddress(0));
  EXPECT_TRUE(WaitUntilOtherPrimary(1500ms));
}

TEST_P(RaftElectionTest, HealthProbesDoNotDelayTheVoteOfASlowReplica) {
  StartGroup(4);
  GetNode(3).GetProcess().SetTaskDelay("transport", 30ms);
  for (Duration elapsed{}; elapsed < 60s; elapsed += 100ms) {
    GetRaft(0).HandlePipelineStall();
    scheduler_.RunFor(100ms);
  }
  StopNodes({0});
  EXPECT_TRUE(WaitUntilOtherPrimary(3s));
}

TEST_P(RaftElectionTest, DistantVotersElectPrimary) {
  base_options_.uses_lease = false;
  StartGroup(4);
  for (const Duration delay : {100ms, 200ms, 300ms, 400ms}) {
    network_.SetConditions({.minimum_delay = delay, .maximum_delay = delay + 2ms});
    for (int count = 0; count < 5; ++count) {
      scheduler_.RunFor(6s);
      const size_t primary = WaitForPrimary();
      StopNodes({primary});
      network_.ReportUnreachable(GetAddress(primary));
      ASSERT_TRUE(scheduler_.RunUntil([&] { return FindPrimary().has_value(); }, 8s))
          << "delay_ms=" << delay / 1ms;
      RestartNode(primary);
    }
  }
}

TEST_P(RaftElectionTest, IsolatedPrimaryStepsDown) {
  StartGroup(4);
  network_.IsolateAddress(GetAddress(0));
  scheduler_.RunFor(1200ms);
  EXPECT_NE(GetRaft(0).GetRole(), RaftRole::kPrimary);
}

TEST_P(RaftElectionTest, ReturningReplicaDoesNotDisturbPrimary) {
  StartGroup(4);
  const Epoch epoch = GetRaft(0).GetEpoch();
  network_.BlockLink(GetAddress(0), GetAddress(3));
  scheduler_.RunFor(10s);
  network_.HealLinks();
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(GetRaft(0).GetEpoch(), epoch);
}

TEST_P(RaftElectionTest, PauseOfWholeMachineCausesNoElection) {
  StartGroup(4);
  const Epoch epoch = GetRaft(0).GetEpoch();
  for (size_t index = 0; index < 4; ++index) GetNode(index).GetProcess().Pause(3s + index * 20ms);
  scheduler_.RunFor(6s);
  EXPECT_EQ(FindPrimary(), 0);
  EXPECT_EQ(GetRaft(0).GetEpoch(), epoch);
}

TEST_P(RaftElectionTest, RestartedVotersRespectLease) {
  StartGroup(4);
  network_.IsolateAddress(GetAddress(0));
  for (size_t index = 1; index < 4; ++index) RestartNode(index);
  EXPECT_TRUE(WaitUntilOtherPrimary(1500ms));
}

TEST_P(RaftElectionTest, SuccessorTakesOverWithoutTimeout) {
  StartGroup(4);
  GetRaft(0).ResignAsPrimary(GetId(2), GetNode(0).GetProcess().GetMonotonicTime());
  EXPECT_FALSE(GetNode(0).HasLease());
  GetNode(0).ExecuteOutput();
  EXPECT_TRUE(WaitUntilOtherPrimary(10ms));
  EXPECT_EQ(FindPrimary(), 2);
}

TEST_P(RaftElectionTest, ElectsPrimaryAlthoughEachVoteTakesLongToSync) {
  StartGroup(4);
  StopNodes({0});
  for (Duration elapsed{}; elapsed < 30s && !FindPrimary(); elapsed += 701ms) {
    for (size_t index = 1; index < 4; ++index) {
      GetNode(index).GetProcess().StallExecutor(RaftTestNode::kStateExecutorName, 700ms);
    }
    scheduler_.RunFor(701ms);
  }
  EXPECT_TRUE(FindPrimary().has_value());
}

TEST_P(RaftElectionTest, ReadSurvivesLossOfAnyReplicaAndEntryConfirmsEarlierRead) {
  StartGroup(4);
  for (const size_t index : {1, 2, 3}) {
    network_.IsolateAddress(GetAddress(index));
    const uint64_t round = GetRaft(0).GetNextRound();
    GetRaft(0).RequestRound(round);
    GetNode(0).ExecuteOutput();
    scheduler_.RunFor(5ms);
    EXPECT_GE(GetRaft(0).GetConfirmedRound(), round);
    network_.HealLinks();
  }
  const uint64_t round = GetRaft(0).GetNextRound();
  ASSERT_TRUE(CommitEntry(0, "entry"));
  EXPECT_GE(GetRaft(0).GetConfirmedRound(), round);
}

TEST_P(RaftElectionTest, WithoutLeaseElectsSoonAfterSilenceAndAtOnceAfterRefusal) {
  base_options_.uses_lease = false;
  StartGroup(5);
  scheduler_.RunFor(2s);
  StopNodes({0});
  scheduler_.RunFor(450ms);
  const size_t primary = FindPrimary().value();
  StopNodes({primary});
  network_.ReportUnreachable(GetAddress(primary));
  scheduler_.RunFor(50ms);
  EXPECT_TRUE(FindPrimary().has_value());
}

TEST_P(RaftElectionTest, RecoveringVotersElectSoonButYieldToAFitOne) {
  base_options_.uses_lease = false;
  StartGroup(6);
  scheduler_.RunFor(2s);
  for (size_t index = 1; index < 5; ++index) GetRaft(index).SetFitness(NodeFitness::kRecovering);
  StopNodes({0});
  network_.ReportUnreachable(GetAddress(0));
  scheduler_.RunFor(1s);
  ASSERT_EQ(FindPrimary(), 5);
  StopNodes({5});
  network_.ReportUnreachable(GetAddress(5));
  scheduler_.RunFor(350ms);
  EXPECT_TRUE(FindPrimary().has_value());
}

class RebuildingVoterElectionTest : public RaftElectionTest {
 protected:
  // Node 3 rebuilds its engine. Only `receivers` get the last entry of the primary, which crashes.
  void CrashPrimaryAfterEntryFor(std::initializer_list<size_t> receivers) {
    base_options_.uses_lease = false;
    StartGroup(4);
    GetRaft(3).SetApplyProgress({.is_rebuilding = is_rebuilding_});
    GetRaft(3).SetFitness(NodeFitness::kMarginal);
    scheduler_.RunFor(2s);
    for (const size_t index : {1, 2, 3}) {
      if (std::ranges::count(receivers, index) == 0)
        network_.BlockLink(GetAddress(0), GetAddress(index));
    }
    GetNode(0).AppendEntry("entry");
    scheduler_.RunFor(10ms);
    StopNodes({0});
    network_.ReportUnreachable(GetAddress(0));
  }

  bool is_rebuilding_ = true;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RebuildingVoterElectionTest, testing::Range<uint64_t>(0, 20));

TEST_P(RebuildingVoterElectionTest, WinsSoonWithTheOnlyNewestLog) {
  CrashPrimaryAfterEntryFor({3});
  scheduler_.RunFor(200ms);
  EXPECT_EQ(FindPrimary(), 3);
}

TEST_P(RebuildingVoterElectionTest, YieldsToAVoterWithAnEngineAndTheSameLog) {
  CrashPrimaryAfterEntryFor({2, 3});
  scheduler_.RunFor(200ms);
  EXPECT_EQ(FindPrimary(), 2);
}

// Node 3 has an engine, but a backlog or little disk space.
class MarginalVoterElectionTest : public RebuildingVoterElectionTest {
 protected:
  MarginalVoterElectionTest() { is_rebuilding_ = false; }
};

INSTANTIATE_TEST_SUITE_P(Seeds, MarginalVoterElectionTest, testing::Range<uint64_t>(0, 20));

TEST_P(MarginalVoterElectionTest, WinsSoonWithTheOnlyNewestLog) {
  CrashPrimaryAfterEntryFor({3});
  scheduler_.RunFor(200ms);
  EXPECT_EQ(FindPrimary(), 3);
}

TEST_P(MarginalVoterElectionTest, YieldsToAFitVoterWithTheSameLog) {
  CrashPrimaryAfterEntryFor({2, 3});
  scheduler_.RunFor(200ms);
  EXPECT_EQ(FindPrimary(), 2);
}

TEST_F(RaftTestGroup, HourOfStallsAndFalseReportsCausesNoElection) {
  base_options_.uses_lease = false;
  StartGroup(4);
  const Epoch epoch = GetRaft(0).GetEpoch();
  SeededRandom& random = scheduler_.GetRandom();
  while (scheduler_.GetElapsedTime() < 1h) {
    const size_t index = random.DrawBelow(4);
    const Duration pause = random.DrawDuration({}, index == 0 ? 290ms : 2s);
    GetNode(index).GetProcess().Pause(pause);
    scheduler_.RunFor(pause * 19 / 20);
    for (const size_t observer : {1 + index % 3, 1 + (index + 1) % 3}) {
      network_.ReportUnreachable(GetAddress(0), GetAddress(observer));
    }
    scheduler_.RunFor(500ms);
  }
  EXPECT_EQ(GetRaft(0).GetEpoch(), epoch);
}

TEST_F(RaftTestGroup, PrimaryStallsDuringThePauseOfAReplicaCauseNoElection) {
  base_options_.uses_lease = false;
  StartGroup(4);
  const Epoch epoch = GetRaft(0).GetEpoch();
  SeededRandom& random = scheduler_.GetRandom();
  while (scheduler_.GetElapsedTime() < 20min) {
    GetNode(1 + random.DrawBelow(3)).GetProcess().Pause(2s);
    scheduler_.RunFor(random.DrawDuration({}, 2s));
    GetNode(0).GetProcess().Pause(random.DrawDuration({}, 290ms));
    scheduler_.RunFor(2500ms);
  }
  EXPECT_EQ(GetRaft(0).GetEpoch(), epoch);
}

TEST_P(RaftElectionTest, StallsThatGrowGraduallyCauseNoElection) {
  base_options_.uses_lease = false;
  StartGroup(4);
  const Epoch epoch = GetRaft(0).GetEpoch();
  for (const Duration stall : {250ms, 600ms, 850ms, 850ms}) {
    GetNode(0).GetProcess().Pause(stall);
    scheduler_.RunFor(5s);
  }
  EXPECT_EQ(GetRaft(0).GetEpoch(), epoch);
}

TEST_P(RaftElectionTest, OnlyAShortSilenceOfAPrimaryDelaysTheNextFailover) {
  base_options_.uses_lease = false;
  StartGroup(4);
  for (const auto& [silence, is_replaced] :
       {std::pair{3000ms, true}, {3000ms, true}, {3000ms, true}, {700ms, true}, {700ms, false}}) {
    scheduler_.RunFor(3s);
    const size_t primary = FindPrimary().value();
    // The primary resumes before it can learn of the election.
    for (size_t index = 0; index < 4; ++index)
      network_.BlockLink(GetAddress(index), GetAddress(primary));
    GetNode(primary).GetProcess().Pause(silence);
    scheduler_.RunFor(650ms);
    EXPECT_EQ(FindPrimary() != primary, is_replaced) << "silence_ms=" << silence.count();
    scheduler_.RunFor(silence - 600ms);
    network_.HealLinks();
  }
}

TEST_P(RaftElectionTest, ConfirmationNeedsTwoOfFourVotersAfterRequest) {
  StartGroup(4);
  uint64_t round = GetRaft(0).GetNextRound();
  GetRaft(0).RequestRound(round);
  GetNode(0).ExecuteOutput();
  const auto is_confirmed = [&] { return GetRaft(0).GetConfirmedRound() >= round; };
  EXPECT_FALSE(is_confirmed());
  EXPECT_TRUE(scheduler_.RunUntil(is_confirmed, 5ms));
  StopNodes({1, 2, 3});
  round = GetRaft(0).GetNextRound();
  GetRaft(0).RequestRound(round);
  GetNode(0).ExecuteOutput();
  EXPECT_FALSE(scheduler_.RunUntil(is_confirmed, kTimeout));
}

}  // namespace
}  // namespace tallydb

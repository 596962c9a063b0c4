#include <gtest/gtest.h>

#include "replication/testing/raft_test_group.h"
#include "replication/wire_format.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

class RestartedVoterTest : public RaftTestGroup {
 protected:
  bool HasPrimaryAfterTimeout() {
    scheduler_.RunFor(kTimeout);
    return FindPrimary().has_value();
  }
};

TEST_F(RestartedVoterTest, OldDiskAndLaggingVoterWaitForTheVoterWithTheCommit) {
  StartGroup(3);
  const RaftTestDisk old_disk = machines_[1].disk;
  network_.IsolateAddress(GetAddress(2));
  ASSERT_TRUE(CommitEntry(0, "acknowledged"));
  StopNodes({0, 1});
  machines_[1].disk = old_disk;
  RestartNode(1);
  network_.HealLinks();
  EXPECT_FALSE(HasPrimaryAfterTimeout());
  EXPECT_TRUE(GetRaft(1).NeedsConfirmation());
  EXPECT_FALSE(GetRaft(2).NeedsConfirmation());

  RestartNode(0);
  ASSERT_TRUE(HasPrimaryAfterTimeout());
  for (const size_t index : {0, 1, 2}) {
    EXPECT_TRUE(HasPayload(index, "acknowledged"));
    EXPECT_TRUE(GetRaft(index).IsConfirmed());
  }
}

TEST_F(RestartedVoterTest, RestartBesideDeadVoterNeedsTheOperator) {
  StartGroup(3);
  StopNodes({2});
  RestartNode(1);
  const uint64_t round = GetRaft(0).GetNextRound();
  GetRaft(0).RequestRound(round);
  scheduler_.RunFor(300ms);
  EXPECT_LT(GetRaft(0).GetConfirmedRound(), round);
  EXPECT_FALSE(CommitEntry(0, "first"));
  EXPECT_FALSE(HasPrimaryAfterTimeout());
  GetRaft(1).ConfirmDisk();
  EXPECT_TRUE(CommitEntry(WaitForPrimary(), "second"));
}

TEST_F(RestartedVoterTest, ConfirmedVoterCompletesMajority) {
  StartGroup(3);
  RestartNode(1);
  ASSERT_TRUE(WaitUntilConverged());
  StopNodes({0});
  EXPECT_TRUE(CommitEntry(WaitForPrimary(), "entry"));
}

TEST_F(RestartedVoterTest, BoundCoversEveryEarlierCommitDespiteTheOperator) {
  StartGroup(3);
  StopNodes({1});
  ASSERT_TRUE(CommitEntry(0, "acknowledged"));
  RestartNode(1);
  GetNode(1).GetProcess().StallExecutor(RaftTestNode::kLogExecutorName, kTimeout);
  scheduler_.RunFor(1s);
  GetRaft(1).ConfirmDisk();
  EXPECT_EQ(GetRaft(1).GetConfirmation().value().bound, GetRaft(0).GetLastPosition());
  EXPECT_FALSE(GetRaft(1).IsConfirmed());
}

TEST_F(RestartedVoterTest, ConfirmationSurvivesReopenOnlyIfDiskHoldsVoteAndLog) {
  StartGroup(3);
  const Confirmation confirmation = GetRaft(0).GetConfirmation().value();
  const auto is_confirmed = [&](RaftPersistentState state, LogPosition last) {
    const RaftInitialState initial{.persistent_state = state,
                                   .base_position = last,
                                   .last_index = last.index,
                                   .commit_index = last.index,
                                   .confirmation = confirmation};
    return Raft(machines_[0].options, initial, MonotonicTime()).IsConfirmed();
  };
  const RaftPersistentState state = machines_[0].disk.state;
  const LogPosition last = GetRaft(0).GetLastPosition();
  EXPECT_TRUE(is_confirmed(state, last));
  EXPECT_FALSE(is_confirmed(state, {last.epoch, last.index - 1}));
  EXPECT_FALSE(is_confirmed({.epoch = state.epoch}, last));
}

TEST_F(RestartedVoterTest, MinorityNeedsNoConfirmation) {
  StartGroup(3);
  StopNodes({0, 1});
  RestartNode(2);
  scheduler_.RunFor(kTimeout);
  EXPECT_FALSE(GetRaft(2).NeedsConfirmation());
}

TEST_F(RestartedVoterTest, ThreeOfFourVotersSufficeAfterPowerLoss) {
  StartGroup(4);
  StopNodes({0});
  for (const size_t index : {1, 2, 3}) RestartNode(index);
  EXPECT_TRUE(CommitEntry(WaitForPrimary(), "entry"));
}

TEST_F(RestartedVoterTest, FourOfFiveVotersSufficeAfterPowerLossButStayUnconfirmed) {
  StartGroup(5);
  StopNodes({0, 1});
  for (const size_t index : {2, 3, 4}) RestartNode(index);
  EXPECT_FALSE(HasPrimaryAfterTimeout());
  RestartNode(1);
  EXPECT_TRUE(CommitEntry(WaitForPrimary(), "entry"));
  scheduler_.RunFor(1s);
  for (const size_t index : {1, 2, 3, 4}) EXPECT_FALSE(GetRaft(index).IsConfirmed());
}

TEST_F(RestartedVoterTest, DelayedAcknowledgementOfEndedProcessCommitsNothing) {
  StartGroup(3);
  scheduler_.RunFor(1s);
  const RaftTestDisk old_disk = machines_[1].disk;
  GetNode(2).GetProcess().StallExecutor(RaftTestNode::kLogExecutorName, kTimeout);
  GetNode(0).GetProcess().StallExecutor(RaftTestNode::kLogExecutorName, 200ms);
  std::optional<PeerMessage> delayed_response;
  network_.SetObserver([&](const OutgoingMessage& outgoing) {
    wire::Message message;
    if (message.ParseFromString(outgoing.message.header) && NodeId{message.sender_id()} == GetId(1))
      delayed_response = outgoing.message;
  });
  const LogIndex index = GetNode(0).AppendEntry("forgotten");
  scheduler_.RunFor(50ms);
  network_.SetObserver(nullptr);
  StopNodes({1});
  machines_[1].disk = old_disk;
  RestartNode(1);
  GetNode(1).GetProcess().StallExecutor(RaftTestNode::kLogExecutorName, kTimeout);
  scheduler_.RunFor(250ms);
  network_.IsolateAddress(GetAddress(1));
  scheduler_.RunFor(20ms);
  const MonotonicTime now = GetNode(0).GetProcess().GetMonotonicTime();
  ASSERT_TRUE(GetRaft(0).HandleMessage(*delayed_response, now).IsOk());
  scheduler_.RunFor(300ms);
  EXPECT_LT(GetRaft(0).GetCommitIndex(), index);
}

TEST_F(RestartedVoterTest, ReadNeedsThreeOfFourVoters) {
  StartGroup(4);
  scheduler_.RunFor(1s);
  EXPECT_EQ(GetRaft(0).ListReadWitnesses().required_count, 2);
  for (const size_t index : {2, 3}) network_.IsolateAddress(GetAddress(index));
  const uint64_t round = GetRaft(0).GetNextRound();
  GetRaft(0).RequestRound(round);
  scheduler_.RunFor(150ms);
  EXPECT_LT(GetRaft(0).GetConfirmedRound(), round);
  network_.HealLinks();
  scheduler_.RunFor(150ms);
  EXPECT_GE(GetRaft(0).GetConfirmedRound(), round);
}

}  // namespace
}  // namespace tallydb

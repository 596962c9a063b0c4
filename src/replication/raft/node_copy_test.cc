// Copies of a node's disk or memory.

#include <gtest/gtest.h>

#include "replication/testing/raft_test_group.h"
#include "replication/wire_format.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

class NodeCopyTest : public RaftTestGroup {
 protected:
  // Isolates node 0 in the state of a primary that has sent the entry "forgotten" to `holders`, and
  // has then returned to a memory snapshot.
  void ForgetEntry(std::initializer_list<size_t> holders) {
    network_.IsolateAddress(GetAddress(0));
    const LogEntry entry =
        LogEntry::Create({GetRaft(0).GetEpoch(), GetRaft(0).GetLastPosition().index + 1},
                         EntryType::kCommitGroup, {}, "forgotten");
    StopNodes(holders);
    for (const size_t index : holders) {
      machines_[index].disk.entries.push_back(entry);
      RestartNode(index);
    }
  }

  void RunWithRestarts() {
    for (Duration elapsed{}; elapsed < kTimeout; elapsed += 10ms) {
      scheduler_.RunFor(10ms);
      for (size_t index = 0; index < machines_.size(); ++index) {
        if (machines_[index].node && GetNode(index).NeedsRestart()) RestartNode(index);
      }
    }
  }

  void ExpectForgottenEntrySurvives() {
    network_.HealLinks();
    RunWithRestarts();
    EXPECT_TRUE(WaitUntilConverged());
    EXPECT_TRUE(HasPayload(0, "forgotten"));
    EXPECT_FALSE(HasPayload(0, "reused"));
  }

  void StartCopy(size_t original_index) {
    const size_t copy_index = machines_.size();
    machines_.push_back({machines_[original_index].options, machines_[original_index].disk});
    machines_.back().options.self.peer_address = GetAddress(copy_index);
    RestartNode(copy_index);
  }

  // Separates the first `node_count` nodes from the others.
  void SplitNetwork(size_t node_count) {
    for (size_t first = 0; first < node_count; ++first) {
      for (size_t second = node_count; second < machines_.size(); ++second) {
        network_.BlockLink(GetAddress(first), GetAddress(second));
        network_.BlockLink(GetAddress(second), GetAddress(first));
      }
    }
  }

  // Passes node 0 an acknowledgement of its whole log from a process of node `sender_index`.
  void AcknowledgeLog(size_t sender_index, uint64_t boot_nonce) {
    wire::Message message;
    message.set_format_version(kReplicationFormatVersion);
    message.set_supported_group_format(ToInteger(kLatestGroupFormat));
    message.set_sender_id(ToInteger(GetId(sender_index)));
    message.set_sender_address(GetAddress(sender_index));
    message.set_sender_boot_nonce(boot_nonce);
    message.set_recipient_id(ToInteger(GetId(0)));
    message.set_epoch(ToInteger(GetRaft(0).GetEpoch()));
    wire::AppendResponse& response = *message.mutable_append_response();
    response.set_round(GetRaft(0).GetNextRound() - 1);
    response.set_received_index(ToInteger(GetRaft(0).GetLastPosition().index));
    EncodePosition(GetRaft(0).GetLastPosition(), *response.mutable_durable_position());
    const MonotonicTime now = GetNode(0).GetProcess().GetMonotonicTime();
    ASSERT_TRUE(GetRaft(0).HandleMessage({message.SerializeAsString(), {}}, now).IsOk());
    GetNode(0).ExecuteOutput();
  }

  // Restarts every node at a new address. Node 0 has lost its vote.
  void MoveGroupWithLostVote() {
    const size_t node_count = machines_.size();
    std::vector<std::string> addresses;
    for (size_t index = 0; index < node_count; ++index) {
      StopNodes({index});
      addresses.push_back(GetAddress(node_count + index));
    }
    machines_[0].disk.state.has_lost_entries = machines_[0].disk.state.has_lost_vote = true;
    for (size_t index = 0; index < node_count; ++index) {
      machines_[index].options.self.peer_address = addresses[index];
      machines_[index].options.join_addresses = addresses;
      RestartNode(index);
    }
    scheduler_.RunFor(kTimeout);
  }

  // Returns the disk of node 0 from before the growth.
  RaftTestDisk GrowFromOneToFourVoters() {
    StartGroup(1);
    RaftTestDisk old_disk = machines_[0].disk;
    for (const size_t index : {1, 2, 3}) {
      StartEmptyNode(index);
      EXPECT_TRUE(GetRaft(0).SetMember(machines_[index].options.self).IsOk());
      GetNode(0).ExecuteOutput();
      scheduler_.RunFor(1s);
    }
    return old_disk;
  }
};

TEST_F(NodeCopyTest, NextPrimaryReplacesEntryAtReusedPosition) {
  StartGroup(4);
  ForgetEntry({1, 2, 3});
  GetNode(0).AppendEntry("reused");
  scheduler_.RunFor(3s);
  ExpectForgottenEntrySurvives();
}

TEST_F(NodeCopyTest, NextPrimaryReadsChecksumOfReusedPositionFromItsLog) {
  StartGroup(4);
  ForgetEntry({1, 2, 3});
  GetNode(0).AppendEntry("reused");
  scheduler_.RunFor(3s);
  for (int count = 0; count < 200; ++count)
    ASSERT_TRUE(CommitEntry(WaitForPrimary(), std::to_string(count)));
  RestartNode(0);
  ExpectForgottenEntrySurvives();
}

TEST_F(NodeCopyTest, NodeIsSeededIfReusedPositionIsTheLastPurgedOne) {
  StartGroup(4);
  ForgetEntry({1, 2, 3});
  const LogIndex reused_index = GetNode(0).AppendEntry("reused");
  scheduler_.RunFor(3s);
  const size_t primary_index = WaitForPrimary();
  GetRaft(primary_index).HandleLogPurged(reused_index);
  for (int count = 0; count < 200; ++count)
    ASSERT_TRUE(CommitEntry(primary_index, std::to_string(count)));
  network_.HealLinks();
  RunWithRestarts();
  EXPECT_FALSE(HasPayload(0, "reused"));
  EXPECT_EQ(GetNode(0).GetSeedSource(), GetAddress(primary_index));
}

TEST_F(NodeCopyTest, ResumedPrimaryCommitsNothingInItsEpoch) {
  StartGroup(4);
  ForgetEntry({1, 2});
  GetNode(0).AppendEntry("reused");
  GetNode(0).AppendEntry("later");
  ExpectForgottenEntrySurvives();
}

TEST_F(NodeCopyTest, LongerSecondHistoryWinsNoElection) {
  StartGroup(4);
  ForgetEntry({2, 3});
  network_.HealLinks();
  SplitNetwork(2);
  GetNode(0).AppendEntry("reused");
  GetNode(0).AppendEntry("later");
  scheduler_.RunFor(3s);
  ASSERT_TRUE(HasPayload(1, "later"));
  machines_[0].disk.state = *DecodeRaftState(EncodeRaftState(machines_[0].disk.state));
  RestartNode(0);
  ExpectForgottenEntrySurvives();
}

TEST_F(NodeCopyTest, ReplicaCatchesUpAfterItsProcessHasForgottenAnAcknowledgement) {
  StartGroup(4);
  network_.IsolateAddress(GetAddress(3));
  ASSERT_TRUE(CommitEntry(0, "forgotten"));
  AcknowledgeLog(3, GetRaft(3).GetBootNonce());
  ExpectForgottenEntrySurvives();
}

TEST_F(NodeCopyTest, NewProcessDoesNotCompleteAcknowledgementsFromBeforeItsStart) {
  StartGroup(5);
  network_.IsolateAddress(GetAddress(0));
  const LogIndex index = GetNode(0).AppendEntry("entry");
  AcknowledgeLog(2, GetRaft(2).GetBootNonce());
  RestartNode(1);
  network_.HealLinks();
  SplitNetwork(2);
  scheduler_.RunFor(300ms);
  ASSERT_TRUE(HasPayload(1, "entry"));
  EXPECT_LT(GetRaft(0).GetCommitIndex(), index);
}

TEST_F(NodeCopyTest, RunningCopyElectsNoSecondPrimary) {
  StartGroup(3);
  StartCopy(1);
  SplitNetwork(2);
  scheduler_.RunFor(kTimeout);
  EXPECT_EQ(WaitForPrimary(), 0);
  EXPECT_NE(GetRaft(3).DescribeLogLoss().find("new address"), std::string::npos);
}

TEST_F(NodeCopyTest, RunningCopyConfirmsNeitherCommitNorRead) {
  StartGroup(4);
  network_.IsolateAddress(GetAddress(1));
  scheduler_.RunFor(2s);
  StartCopy(1);
  scheduler_.RunFor(900ms);  // The copy reports its address after one election timeout.
  StopNodes({3});
  scheduler_.RunFor(200ms);
  const LogIndex index = GetNode(0).AppendEntry("entry");
  scheduler_.RunFor(300ms);
  ASSERT_TRUE(HasPayload(4, "entry"));
  EXPECT_LT(GetRaft(0).GetCommitIndex(), index);
  StopNodes({2});
  const uint64_t round = GetRaft(0).GetNextRound();
  scheduler_.RunFor(200ms);
  ASSERT_EQ(GetRaft(0).GetRole(), RaftRole::kPrimary);
  EXPECT_LT(GetRaft(0).GetConfirmedRound(), round);
  EXPECT_EQ(
      std::ranges::count(GetRaft(0).ListReadWitnesses().processes, GetId(1), &ReadWitness::id), 0);
}

TEST_F(NodeCopyTest, NodeReportsCommitThatThreeVotersHaveLost) {
  StartGroup(3);
  const RaftTestDisk old_disk = machines_[1].disk;
  StopNodes({2});
  ASSERT_TRUE(CommitEntry(0, "lost"));
  network_.IsolateAddress(GetAddress(0));
  scheduler_.RunFor(10ms);
  StopNodes({1});
  machines_[1].disk = old_disk;
  for (const size_t index : {1, 2}) {
    RestartNode(index);
    GetRaft(index).ConfirmDisk();  // The assertion is false for node 1.
  }
  scheduler_.RunFor(kTimeout);
  network_.HealLinks();
  scheduler_.RunFor(kTimeout);
  EXPECT_NE(GetRaft(0).DescribeLogLoss().find("commits that the group lacks"), std::string::npos);
  StopNodes({0, 1, 2});
  machines_[0].disk.state = *DecodeRaftState(EncodeRaftState(machines_[0].disk.state));
  RestartNode(0);
  EXPECT_NE(GetRaft(0).DescribeLogLoss().find("commits that the group lacks"), std::string::npos);
  EXPECT_TRUE(HasPayload(0, "lost"));
}

TEST_F(NodeCopyTest, CopyOfFormerOnlyVoterFollowsGroupThatRestartsWithIt) {
  const RaftTestDisk old_disk = GrowFromOneToFourVoters();
  StopNodes({0, 1, 2, 3});
  machines_[0].disk = old_disk;
  for (const size_t index : {0, 1, 2, 3}) RestartNode(index);
  ASSERT_FALSE(scheduler_.RunUntil([&] { return GetRaft(0).GetRole() == RaftRole::kPrimary; }, 1s));
  EXPECT_TRUE(WaitUntilConverged());
}

TEST_F(NodeCopyTest, CopyOfFormerOnlyVoterStopsOnceTheGroupReachesIt) {
  const RaftTestDisk old_disk = GrowFromOneToFourVoters();
  StopNodes({0, 1, 2, 3});
  machines_[0].disk = old_disk;
  RestartNode(0);
  ASSERT_TRUE(CommitEntry(WaitForPrimary(), "second history"));
  for (const size_t index : {1, 2, 3}) RestartNode(index);
  scheduler_.RunFor(300ms);
  EXPECT_NE(GetRaft(0).GetRole(), RaftRole::kPrimary);
  EXPECT_TRUE(GetRaft(0).HasLostEntries());
}

TEST_F(NodeCopyTest, ErasureOfFormerOnlyVoterDoesNotRestoreOldDiskTolerance) {
  GrowFromOneToFourVoters();
  EXPECT_EQ(GetRaft(0).CheckOldDiskTolerance().GetCode(), StatusCode::kDuplicateObject);
  StartEmptyNode(0);
  scheduler_.RunFor(kTimeout);
  const Raft& primary = GetRaft(WaitForPrimary());
  ASSERT_TRUE(primary.GetMembership().IsVoter(GetId(0)));
  EXPECT_EQ(primary.CheckOldDiskTolerance().GetCode(), StatusCode::kDuplicateObject);
}

TEST_F(NodeCopyTest, RemovalOfFormerOnlyVoterKeepsItsRecord) {
  const RaftTestDisk old_disk = GrowFromOneToFourVoters();
  StopNodes({0});
  const size_t primary_index = WaitForPrimary();
  Raft& primary = GetRaft(primary_index);
  const auto complete_change = [&](const Status& status) {
    EXPECT_TRUE(status.IsOk()) << status.GetMessage();
    GetNode(primary_index).ExecuteOutput();
    scheduler_.RunFor(2s);
  };
  complete_change(primary.RemoveMember(GetId(0)));
  StartEmptyNode(4);
  complete_change(primary.SetMember(machines_[4].options.self));
  EXPECT_EQ(primary.CheckOldDiskTolerance().GetCode(), StatusCode::kDuplicateObject);

  machines_[0].disk = old_disk;
  RestartNode(0);
  ASSERT_FALSE(scheduler_.RunUntil([&] { return GetRaft(0).GetRole() == RaftRole::kPrimary; }, 1s));

  Member member = machines_[primary_index].options.self;
  member.are_only_voter_copies_deleted = true;
  complete_change(primary.SetMember(member));
  EXPECT_TRUE(primary.CheckOldDiskTolerance().IsOk());
}

TEST_F(NodeCopyTest, PrimaryOfTwoVotersConfirmsNoReadAlone) {
  StartGroup(2);
  network_.IsolateAddress(GetAddress(0));
  const uint64_t round = GetRaft(0).GetNextRound();
  scheduler_.RunFor(200ms);
  ASSERT_EQ(GetRaft(0).GetRole(), RaftRole::kPrimary);
  EXPECT_LT(GetRaft(0).GetConfirmedRound(), round);
}

TEST_F(NodeCopyTest, CommittedAddressCountsAfterEveryNodeHasRestarted) {
  StartGroup(3);
  StopNodes({1});
  machines_[1].options.self.peer_address = GetAddress(3);
  RestartNode(1);
  ASSERT_TRUE(scheduler_.RunUntil(
      [&] {
        return GetRaft(0).GetCommittedMembership().FindMember(GetId(1))->peer_address ==
               GetAddress(3);
      },
      kTimeout));
  ASSERT_TRUE(CommitEntry(0, "after the move"));
  StopNodes({0, 1, 2});
  for (const size_t index : {1, 2}) {
    RestartNode(index);
    GetRaft(index).ConfirmDisk();
  }
  EXPECT_TRUE(WaitUntilConverged());
}

TEST_F(NodeCopyTest, FourMovedVotersRepairLostVote) {
  StartGroup(4);
  MoveGroupWithLostVote();
  EXPECT_TRUE(WaitUntilConverged());
  EXPECT_FALSE(GetRaft(0).HasLostEntries());
}

// One of the two intact voters can be a copy whose original has committed with node 0.
TEST_F(NodeCopyTest, ThreeMovedVotersDoNotExemptDamagedVoter) {
  StartGroup(3);
  MoveGroupWithLostVote();
  EXPECT_EQ(FindPrimary(), std::nullopt);
}

}  // namespace
}  // namespace tallydb

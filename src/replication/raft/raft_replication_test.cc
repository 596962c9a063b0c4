#include <gtest/gtest.h>

#include "replication/testing/raft_test_group.h"
#include "replication/wire_format.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;
using RaftReplicationTest = RaftTestGroup;

TEST_F(RaftReplicationTest, CommitsOnThreeOfFourVotersButNotOnTwo) {
  StartGroup(4);
  StopNodes({3});
  EXPECT_TRUE(CommitEntry(0, "three"));
  StopNodes({2});
  EXPECT_FALSE(CommitEntry(0, "two"));
}

TEST_F(RaftReplicationTest, CommitWaitsForOwnDisk) {
  StartGroup(4);
  GetNode(0).GetProcess().StallExecutor(RaftTestNode::kLogExecutorName, 500ms);
  const LogIndex index = GetNode(0).AppendEntry("entry");
  scheduler_.RunFor(400ms);
  for (size_t node = 0; node < 4; ++node) EXPECT_LT(GetRaft(node).GetCommitIndex(), index);
  EXPECT_TRUE(WaitUntilConverged());
}

TEST_F(RaftReplicationTest, CommitWaitsForReplicaDisks) {
  StartGroup(4);
  for (const size_t node : {2, 3}) {
    GetNode(node).GetProcess().StallExecutor(RaftTestNode::kLogExecutorName, 2s);
  }
  EXPECT_FALSE(CommitEntry(0, "entry"));
  EXPECT_TRUE(WaitUntilConverged());
}

TEST_F(RaftReplicationTest, IdleReplicasLearnCommitIndexBeforeNextHeartbeat) {
  StartGroup(4);
  const LogIndex index = GetNode(0).AppendEntry("entry");
  scheduler_.RunFor(6ms);
  EXPECT_EQ(GetRaft(3).GetCommitIndex(), index);
}

TEST_F(RaftReplicationTest, TruncatesUncommittedEntriesOfDeposedPrimary) {
  StartGroup(4);
  network_.IsolateAddress(GetAddress(0));
  for (int count = 0; count < 5; ++count) GetNode(0).AppendEntry("lost" + std::to_string(count));
  scheduler_.RunFor(2s);
  ASSERT_TRUE(HasPayload(0, "lost4"));
  ASSERT_TRUE(CommitEntry(WaitForPrimary(), "kept"));
  network_.HealLinks();
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_FALSE(HasPayload(0, "lost0"));
  EXPECT_TRUE(HasPayload(0, "kept"));
}

TEST_F(RaftReplicationTest, ConvergesOverLossyNetworkWithSmallWindows) {
  base_options_.entry_cache_size_bytes = 500;
  base_options_.maximum_message_size_bytes = 200;
  base_options_.maximum_in_flight_size_bytes = 600;
  StartGroup(4);
  network_.SetConditions({.loss_percent = 5, .duplicate_percent = 10, .reorder_percent = 10});
  for (int count = 0; count < 300; ++count) {
    GetNode(0).AppendEntry("entry" + std::to_string(count));
    scheduler_.RunFor(1ms);
  }
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_TRUE(HasPayload(3, "entry299"));
}

// The interval of 1 ms leaves no time for commit notices, and that of 6 ms adds one to each entry.
TEST_F(RaftReplicationTest, ReplicaWithHighCostPerMessageKeepsUp) {
  StartGroup(4);
  GetNode(3).GetProcess().SetTaskDelay("transport", 8ms);
  for (const Duration interval : {1ms, 6ms}) {
    for (Duration elapsed{}; elapsed < 5s; elapsed += interval) {
      GetNode(0).AppendEntry("entry");
      scheduler_.RunFor(interval);
    }
    const LogIndex last_index = GetRaft(0).GetLastPosition().index;
    EXPECT_TRUE(scheduler_.RunUntil([&] { return GetRaft(3).GetCommitIndex() == last_index; }, 1s))
        << "interval_ns=" << interval.count();
  }
}

TEST_F(RaftReplicationTest, ReplicaBehindPurgePointAsksForSeedAndContinuesAfterIt) {
  StartGroup(4);
  StopNodes({3});
  ASSERT_TRUE(CommitEntry(0, "purged"));
  GetNode(0).PurgeCommittedEntries();
  const RaftTestDisk checkpoint = machines_[0].disk;
  ASSERT_TRUE(CommitEntry(0, "retained"));
  RestartNode(3);
  scheduler_.RunFor(500ms);
  EXPECT_EQ(GetNode(3).GetSeedSource(), GetAddress(0));
  EXPECT_TRUE(GetRaft(0).GetReplicaStatuses()[2].needs_seed);
  machines_[3].disk.entries = checkpoint.entries;
  machines_[3].disk.purged_index = checkpoint.purged_index;
  RestartNode(3);
  EXPECT_TRUE(WaitUntilConverged());
}

TEST_F(RaftReplicationTest, ReplicaAtPurgePointNeedsNoSeed) {
  StartGroup(4);
  ASSERT_TRUE(CommitEntry(0, "purged"));
  ASSERT_TRUE(WaitUntilConverged());
  GetNode(0).PurgeCommittedEntries();
  StopNodes({3});
  ASSERT_TRUE(CommitEntry(0, "retained"));
  RestartNode(3);
  EXPECT_TRUE(WaitUntilConverged());
  EXPECT_EQ(GetNode(3).GetSeedSource(), "");
}

TEST_F(RaftReplicationTest, SilentlyOldDiskLosesNoCommit) {
  StartGroup(4);
  const RaftTestDisk old_disk = machines_[2].disk;
  StopNodes({3});
  ASSERT_TRUE(CommitEntry(0, "acknowledged"));
  StopNodes({0, 1, 2});
  machines_[2].disk = old_disk;
  RestartNode(2);
  RestartNode(3);
  scheduler_.RunFor(kTimeout);
  EXPECT_EQ(FindPrimary(), std::nullopt);
  EXPECT_EQ(GetRaft(2).GetCatchUpIndex(), std::nullopt);
  RestartNode(1);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_TRUE(HasPayload(2, "acknowledged"));
}

TEST_F(RaftReplicationTest, PrimaryRevealsOldDiskAndRefillsIt) {
  StartGroup(4);
  const RaftTestDisk old_disk = machines_[2].disk;
  ASSERT_TRUE(CommitEntry(0, "acknowledged"));
  ASSERT_TRUE(WaitUntilConverged());
  const LogIndex commit_index = GetRaft(0).GetCommitIndex();
  machines_[2].disk = old_disk;
  RestartNode(2);
  EXPECT_TRUE(scheduler_.RunUntil([&] { return machines_[2].disk.state.has_lost_entries; }, 1s));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(GetRaft(2).GetCatchUpIndex(), commit_index);
}

TEST_F(RaftReplicationTest, VoterRefusesSameCandidateWithAnotherBootNonce) {
  const auto request_vote = [raft = std::make_unique<Raft>(RaftOptions{.self = {.id = NodeId{1}}},
                                                           RaftInitialState(),
                                                           MonotonicTime())](uint64_t boot_nonce) {
    wire::Message message;
    message.set_format_version(kReplicationFormatVersion);
    message.set_supported_group_format(ToInteger(kLatestGroupFormat));
    message.set_sender_id(2);
    message.set_sender_boot_nonce(boot_nonce);
    message.set_recipient_id(1);
    message.set_epoch(5);
    message.mutable_vote_request();
    EXPECT_TRUE(raft->HandleMessage({.header = message.SerializeAsString()}, {}).IsOk());
    RaftOutput output = raft->TakeOutput();
    if (output.state_to_persist) {
      EXPECT_TRUE(output.messages.empty());
      raft->HandleStatePersisted({});
      output = raft->TakeOutput();
    }
    return message.ParseFromString(output.messages.at(0).message.header) &&
           message.vote_response().is_granted();
  };
  EXPECT_TRUE(request_vote(7));
  EXPECT_TRUE(request_vote(7));
  EXPECT_FALSE(request_vote(8));
}

TEST_F(RaftReplicationTest, RefusesUnknownMessageVersion) {
  StartGroup(1);
  wire::Message message;
  message.set_format_version(kReplicationFormatVersion + 1);
  EXPECT_EQ(GetRaft(0).HandleMessage({.header = message.SerializeAsString()}, {}).GetCode(),
            StatusCode::kFeatureNotSupported);
}

}  // namespace
}  // namespace tallydb

#include <gtest/gtest.h>

#include "replication/testing/raft_test_group.h"
#include "replication/wire_format.h"

namespace tallydb {
namespace {

class RaftRepairTest : public RaftTestGroup {
 protected:
  // Stops machine `index`, which loses its last `entry_count` entries. From then on it must not
  // vote or campaign without `required_payload`.
  void DamageLog(size_t index, size_t entry_count, const std::string& required_payload) {
    StopNodes({index});
    RaftTestDisk& disk = machines_[index].disk;
    disk.state.loss.position_bound = disk.entries.back().GetPosition();
    disk.entries.erase(disk.entries.end() - static_cast<ptrdiff_t>(entry_count),
                       disk.entries.end());
    disk.state.has_lost_entries = true;
    required_payloads_[GetId(index)] = {index, required_payload};
    network_.SetObserver([this](const OutgoingMessage& outgoing) {
      wire::Message message;
      ASSERT_TRUE(message.ParseFromString(outgoing.message.header));
      const auto required = required_payloads_.find(NodeId{message.sender_id()});
      if (required != required_payloads_.end() &&
          (message.has_vote_request() || message.vote_response().is_granted())) {
        EXPECT_TRUE(HasPayload(required->second.first, required->second.second));
      }
    });
  }

  void RestartNodes(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) RestartNode(index);
  }

 private:
  std::map<NodeId, std::pair<size_t, std::string>> required_payloads_;
};

TEST_F(RaftRepairTest, DamagedVoterCannotHelpElectStaleNode) {
  StartGroup(3);
  StopNodes({2});
  ASSERT_TRUE(CommitEntry(0, "acknowledged"));
  StopNodes({0});
  DamageLog(1, 1, "acknowledged");
  RestartNodes({1, 2});
  scheduler_.RunFor(kTimeout);
  EXPECT_EQ(FindPrimary(), std::nullopt);
  RestartNode(0);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_TRUE(HasPayload(1, "acknowledged"));
}

TEST_F(RaftRepairTest, CopiesMostRecentLogOfTwoIntactVotersBeforeItVotes) {
  base_options_.maximum_message_size_bytes = 100;
  StartGroup(4);
  StopNodes({3});
  for (int number = 0; number < 20; ++number) ASSERT_TRUE(CommitEntry(0, std::to_string(number)));
  StopNodes({0, 1});
  DamageLog(2, 20, "19");
  RestartNodes({1, 2, 3});
  network_.SetConditions({.loss_percent = 5, .duplicate_percent = 20, .reorder_percent = 20});
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_TRUE(HasPayload(3, "19"));
}

TEST_F(RaftRepairTest, OneIntactVoterOfFourIsNoDonor) {
  StartGroup(4);
  StopNodes({3});
  ASSERT_TRUE(CommitEntry(0, "acknowledged"));
  StopNodes({0});
  DamageLog(1, 1, "acknowledged");
  DamageLog(2, 1, "acknowledged");
  RestartNodes({1, 2, 3});
  scheduler_.RunFor(kTimeout);
  EXPECT_EQ(FindPrimary(), std::nullopt);
  RestartNode(0);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_TRUE(HasPayload(3, "acknowledged"));
}

TEST_F(RaftRepairTest, OldDiskAndLaggingVoterAreNoDonor) {
  StartGroup(4);
  ASSERT_TRUE(WaitUntilConverged());
  StopNodes({3});
  const RaftTestDisk old_disk = machines_[2].disk;
  ASSERT_TRUE(CommitEntry(0, "acknowledged"));
  StopNodes({0, 2});
  machines_[2].disk = old_disk;
  DamageLog(1, 1, "acknowledged");
  RestartNodes({1, 2, 3});
  scheduler_.RunFor(kTimeout);
  EXPECT_EQ(FindPrimary(), std::nullopt);

  StopNodes({1});
  machines_[1].disk.state.loss = {};  // As release 0.2.0 stores it.
  RestartNode(1);
  scheduler_.RunFor(kTimeout);
  EXPECT_EQ(FindPrimary(), std::nullopt);
  RestartNode(0);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_TRUE(HasPayload(1, "acknowledged"));
}

TEST_F(RaftRepairTest, ReplacesEntriesThatContradictTheDonor) {
  StartGroup(4);
  network_.IsolateAddress(GetAddress(0));
  GetNode(0).AppendEntry("uncommitted");
  GetNode(0).AppendEntry("damaged");
  ASSERT_TRUE(scheduler_.RunUntil([&] { return FindPrimary().value_or(0) != 0; }, kTimeout));
  const size_t primary = *FindPrimary();
  ASSERT_TRUE(CommitEntry(primary, "acknowledged"));
  StopNodes({primary});
  DamageLog(0, 1, "acknowledged");
  network_.HealLinks();
  RestartNode(0);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_FALSE(HasPayload(0, "uncommitted"));
}

TEST_F(RaftRepairTest, WaitsForSeedFromDonorWithoutFurtherEpochs) {
  StartGroup(4);
  ASSERT_TRUE(CommitEntry(0, "purged"));
  ASSERT_TRUE(WaitUntilConverged());
  for (const size_t index : {1, 3}) GetNode(index).PurgeCommittedEntries();
  StopNodes({0});
  DamageLog(2, 1, "purged");
  RestartNode(2);
  ASSERT_TRUE(scheduler_.RunUntil([&] { return !GetNode(2).GetSeedSource().empty(); }, kTimeout));
  const Epoch epoch = GetRaft(1).GetEpoch();
  scheduler_.RunFor(kTimeout);
  EXPECT_EQ(GetRaft(1).GetEpoch(), epoch);

  StopNodes({2});
  machines_[2].disk.entries = machines_[1].disk.entries;
  RestartNode(2);
  ASSERT_TRUE(WaitUntilConverged());
}

}  // namespace
}  // namespace tallydb

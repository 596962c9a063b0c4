#include <gtest/gtest.h>

#include "replication/testing/raft_test_group.h"

namespace tallydb {
namespace {

class RaftBootstrapTest : public RaftTestGroup {
 protected:
  // Starts machine `index` of three with an empty disk. Machine 0 is the founder.
  void StartNewMachine(size_t index, MemberRole role = MemberRole::kVoter) {
    ResetMachine(index, role);
    machines_[index].options.join_addresses = {GetAddress(0), GetAddress(1), GetAddress(2)};
    machines_[index].disk.state.is_bootstrap_node = index == 0;
    RestartNode(index);
  }
};

TEST_F(RaftBootstrapTest, FoundsGroupOnceEveryNodeHasAnswered) {
  StartNewMachine(0);
  StartNewMachine(1);
  scheduler_.RunFor(kTimeout);
  EXPECT_TRUE(machines_[0].disk.entries.empty());
  StartNewMachine(2);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(GetRaft(2).GetCommittedMembership().GetVoterCount(), 3);
}

TEST_F(RaftBootstrapTest, AcceptsAliasOfPeerAddressUnlessItRepeatsNode) {
  size_t alias_target_index = 1;
  network_.SetObserver([&](OutgoingMessage outgoing) {
    if (std::exchange(outgoing.peer_address, GetAddress(alias_target_index)) == "alias")
      network_.DeliverDuplicate(outgoing);
  });
  for (const size_t index : {0, 1, 2}) StartNewMachine(index);
  machines_[0].options.join_addresses = {GetAddress(1), "alias"};
  RestartNode(0);
  scheduler_.RunFor(kTimeout);
  EXPECT_TRUE(machines_[0].disk.entries.empty());

  alias_target_index = 2;
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(GetRaft(0).GetCommittedMembership().members.back(), machines_[2].options.self);
}

TEST_F(RaftBootstrapTest, NonVoterJoinsAfterTheBootstrapEntry) {
  StartNewMachine(0);
  StartNewMachine(1);
  StartNewMachine(2, MemberRole::kNonVoter);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(DecodeMembership(machines_[2].disk.entries[0].GetPayload())->members.size(), 2);
}

TEST_F(RaftBootstrapTest, ErasedBootstrapNodeJoinsTheExistingGroup) {
  for (const size_t index : {0, 1, 2}) StartNewMachine(index);
  ASSERT_TRUE(WaitUntilConverged());
  ASSERT_TRUE(CommitEntry(0, "acknowledged"));
  ASSERT_TRUE(WaitUntilConverged());
  const NodeId erased_id = GetId(0);
  network_.IsolateAddress(GetAddress(0));
  StartNewMachine(0);
  scheduler_.RunFor(kTimeout);
  EXPECT_TRUE(machines_[0].disk.entries.empty());
  network_.HealLinks();
  scheduler_.RunFor(kTimeout);
  EXPECT_TRUE(HasPayload(0, "acknowledged"));
  EXPECT_TRUE(GetRaft(1).GetCommittedMembership().IsVoter(GetId(0)));
  EXPECT_FALSE(GetRaft(1).GetCommittedMembership().IsVoter(erased_id));
}

TEST_F(RaftBootstrapTest, OneNodeWithDataPreventsBootstrap) {
  for (const size_t index : {0, 1, 2}) StartNewMachine(index);
  ASSERT_TRUE(WaitUntilConverged());
  StartNewMachine(0);
  StartNewMachine(1);
  scheduler_.RunFor(kTimeout);
  EXPECT_TRUE(machines_[0].disk.entries.empty());
}

}  // namespace
}  // namespace tallydb

#include <gtest/gtest.h>

#include "replication/testing/raft_test_group.h"
#include "replication/wire_format.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;
using MembershipChangeTest = RaftTestGroup;

TEST_F(MembershipChangeTest, NewNodeVotesOnlyAfterCatchingUp) {
  StartGroup(3);
  StartEmptyNode(3);
  GetNode(3).GetProcess().StallExecutor(RaftTestNode::kLogExecutorName, 2s);
  scheduler_.RunFor(1900ms);
  EXPECT_EQ(GetRaft(0).GetMembership().FindMember(GetId(3))->role, MemberRole::kJoiningVoter);
  scheduler_.RunFor(1s);
  EXPECT_TRUE(GetRaft(0).GetCommittedMembership().IsVoter(GetId(3)));
}

TEST_F(MembershipChangeTest, ErasedNodeReplacesItsOldIdentityWithoutFewerVoters) {
  StartGroup(4);
  const NodeId old_id = GetId(3);
  StartEmptyNode(3);
  EXPECT_TRUE(scheduler_.RunUntil(
      [&] {
        const Membership& membership = GetRaft(0).GetCommittedMembership();
        EXPECT_GE(membership.GetVoterCount(), 4);
        return membership.FindMember(old_id) == nullptr;
      },
      kTimeout));
  EXPECT_TRUE(GetRaft(0).GetCommittedMembership().IsVoter(GetId(3)));
}

TEST_F(MembershipChangeTest, TwoOfThreeVotersRemainMajorityDuringReplacement) {
  StartGroup(3);
  StartEmptyNode(2);
  ASSERT_TRUE(
      scheduler_.RunUntil([&] { return GetRaft(0).GetMembership().IsVoter(GetId(2)); }, kTimeout));
  StopNodes({2});
  EXPECT_TRUE(CommitEntry(0, "entry"));
}

TEST_F(MembershipChangeTest, AdmitsNodeThatWasErasedMoreOftenThanMemberLimit) {
  StartGroup(4);
  for (size_t count = 0; count < 2 * kMaximumMemberCount; ++count) {
    StartEmptyNode(3);
    GetNode(3).GetProcess().StallExecutor(RaftTestNode::kLogExecutorName, 1s);
    scheduler_.RunFor(20ms);
  }
  ASSERT_EQ(GetRaft(0).GetMembership().members.size(), kMaximumMemberCount);
  scheduler_.RunFor(kTimeout);
  EXPECT_TRUE(GetRaft(0).GetMembership().IsVoter(GetId(3)));
  EXPECT_EQ(GetRaft(0).GetMembership().members.size(), 4);
}

TEST_F(MembershipChangeTest, NonVoterReplicatesButDoesNotCount) {
  StartGroup(2);
  StartEmptyNode(2, MemberRole::kNonVoter);
  ASSERT_TRUE(WaitUntilConverged());
  StopNodes({1});
  EXPECT_FALSE(CommitEntry(0, "entry"));
  EXPECT_TRUE(HasPayload(2, "entry"));
}

TEST_F(MembershipChangeTest, DelayedResponseOfErasedIdentityDoesNotRemoveItsSuccessor) {
  StartGroup(4);
  std::optional<PeerMessage> delayed_response;
  network_.SetObserver([&, erased_id = GetId(3)](const OutgoingMessage& outgoing) {
    wire::Message message;
    if (message.ParseFromString(outgoing.message.header) &&
        NodeId{message.sender_id()} == erased_id)
      delayed_response = outgoing.message;
  });
  scheduler_.RunFor(1s);
  StartEmptyNode(3);
  ASSERT_TRUE(scheduler_.RunUntil(
      [&] { return GetRaft(0).GetCommittedMembership().IsVoter(GetId(3)); }, kTimeout));
  StopNodes({3});
  scheduler_.RunFor(3s);
  ASSERT_TRUE(GetRaft(0)
                  .HandleMessage(*delayed_response, GetNode(0).GetProcess().GetMonotonicTime())
                  .IsOk());
  scheduler_.RunFor(1s);
  EXPECT_TRUE(GetRaft(0).GetMembership().IsVoter(GetId(3)));
}

TEST_F(MembershipChangeTest, ChangesOneMemberAtATime) {
  StartGroup(4);
  ASSERT_TRUE(GetRaft(0).RemoveMember(GetId(3)).IsOk());
  GetNode(0).ExecuteOutput();
  EXPECT_EQ(GetRaft(0).RemoveMember(GetId(2)).GetCode(), StatusCode::kObjectInUse);
  scheduler_.RunFor(10ms);
  EXPECT_TRUE(GetRaft(0).RemoveMember(GetId(2)).IsOk());
}

TEST_F(MembershipChangeTest, RemovedNodeNeitherRejoinsNorDisturbs) {
  StartGroup(3);
  StartEmptyNode(3);
  scheduler_.RunFor(2s);
  const Epoch epoch = GetRaft(0).GetEpoch();
  network_.IsolateAddress(GetAddress(3));
  scheduler_.RunFor(10ms);
  ASSERT_TRUE(GetRaft(0).RemoveMember(GetId(3)).IsOk());
  GetNode(0).ExecuteOutput();
  scheduler_.RunFor(1s);
  network_.HealLinks();
  RestartNode(3);
  scheduler_.RunFor(kTimeout);
  EXPECT_EQ(GetRaft(0).GetMembership().members.size(), 3);
  EXPECT_EQ(GetRaft(0).GetEpoch(), epoch);
}

TEST_F(MembershipChangeTest, ElectsPrimaryWhenOnlyRemovedNodeHoldsItsRemoval) {
  StartGroup(4);
  for (const size_t index : {1, 2}) network_.CutLink(GetAddress(0), GetAddress(index));
  ASSERT_TRUE(GetRaft(0).RemoveMember(GetId(3)).IsOk());
  GetNode(0).ExecuteOutput();
  scheduler_.RunFor(10ms);
  StopNodes({0});
  scheduler_.RunFor(3s);
  const size_t primary_index = WaitForPrimary();
  EXPECT_NE(primary_index, 3);
  EXPECT_EQ(GetRaft(primary_index).GetCommittedMembership().members.size(), 3);
}

TEST_F(MembershipChangeTest, OldDiskOfFormerOnlyVoterFollowsRunningGroup) {
  StartGroup(1);
  const RaftTestDisk old_disk = machines_[0].disk;
  for (const size_t index : {1, 2, 3}) {
    StartEmptyNode(index);
    ASSERT_TRUE(GetRaft(0).SetMember(machines_[index].options.self).IsOk());
    GetNode(0).ExecuteOutput();
    scheduler_.RunFor(1s);
  }
  StopNodes({0});
  ASSERT_TRUE(CommitEntry(WaitForPrimary(), "acknowledged"));
  machines_[0].disk = old_disk;
  RestartNode(0);
  EXPECT_FALSE(scheduler_.RunUntil([&] { return GetRaft(0).GetRole() == RaftRole::kPrimary; }, 2s));
  EXPECT_TRUE(HasPayload(0, "acknowledged"));
}

TEST_F(MembershipChangeTest, RefusesRemovalOfPrimaryOrOfRespondingMajority) {
  StartGroup(3);
  EXPECT_EQ(GetRaft(0).RemoveMember(GetId(0)).GetCode(), StatusCode::kObjectNotInPrerequisiteState);
  EXPECT_EQ(GetRaft(0).RemoveMember(NodeId{99}).GetCode(), StatusCode::kUndefinedObject);
  StopNodes({2});
  scheduler_.RunFor(2s);
  EXPECT_EQ(GetRaft(0).RemoveMember(GetId(1)).GetCode(), StatusCode::kObjectNotInPrerequisiteState);
  EXPECT_TRUE(GetRaft(0).RemoveMember(GetId(2)).IsOk());
}

}  // namespace
}  // namespace tallydb

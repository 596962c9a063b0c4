#include <gtest/gtest.h>

#include "replication/testing/raft_test_group.h"
#include "replication/wire_format.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

class MembershipChangeTest : public RaftTestGroup {
 protected:
  // Starts node 4 as a non-voter, and requests that it replaces node 3.
  void StartReplacement() {
    StartEmptyNode(4, MemberRole::kNonVoter);
    ASSERT_TRUE(WaitUntilConverged());
    ASSERT_TRUE(
        GetRaft(0).SetMember({GetId(4), GetAddress(4), "", MemberRole::kVoter, GetId(3)}).IsOk());
    GetNode(0).ExecuteOutput();
    ASSERT_TRUE(scheduler_.RunUntil(
        [&] {
          return GetRaft(0).GetCommittedMembership().FindMember(GetId(4))->role ==
                 MemberRole::kJoiningVoter;
        },
        kTimeout));
  }

  // Admits node `index`, stops it, and requests that it replaces node 3.
  void AddStoppedSuccessor(size_t index) {
    StartEmptyNode(index, MemberRole::kNonVoter);
    scheduler_.RunFor(1s);
    StopNodes({index});
    scheduler_.RunFor(1s);
    ASSERT_TRUE(
        GetRaft(0)
            .SetMember({GetId(index), GetAddress(index), machines_[index].options.self.sql_address,
                        MemberRole::kVoter, GetId(3)})
            .IsOk());
    scheduler_.RunFor(1s);
  }

  void MoveNode(size_t index, std::string peer_address) {
    machines_[index].options.self.peer_address = std::move(peer_address);
    RestartNode(index);
  }

  void ExpectMembers(std::initializer_list<size_t> voter_indexes, size_t member_count) {
    const Membership& membership = GetRaft(WaitForPrimary()).GetCommittedMembership();
    EXPECT_EQ(membership.members.size(), member_count);
    EXPECT_EQ(membership.GetVoterCount(), voter_indexes.size());
    for (const size_t index : voter_indexes) EXPECT_TRUE(membership.IsVoter(GetId(index))) << index;
  }

  void RequestRemoval(size_t index) {
    ASSERT_TRUE(GetRaft(0).RemoveMember(GetId(index)).IsOk());
    GetNode(0).ExecuteOutput();
  }

  bool WaitForOldDiskTolerance() {
    const size_t primary_index = WaitForPrimary();
    return scheduler_.RunUntil(
        [&] { return GetRaft(primary_index).CheckOldDiskTolerance().IsOk(); }, kTimeout);
  }

  // Rewrites the memberships of the nodes without the fields that release 0.2.0 drops.
  void RestartWithoutVoterRecords(std::initializer_list<size_t> indexes) {
    StopNodes(indexes);
    for (const size_t index : indexes) {
      for (LogEntry& entry : machines_[index].disk.entries) {
        if (entry.GetType() != EntryType::kMembership) continue;
        wire::Membership message;
        ASSERT_TRUE(message.ParseFromString(std::string(entry.GetPayload())));
        message.clear_former_voter_sets();
        message.clear_has_complete_voter_records();
        entry = LogEntry::Create(entry.GetPosition(), EntryType::kMembership, {},
                                 message.SerializeAsString());
      }
      RestartNode(index);
    }
  }

  void AssertOldCopiesDeleted() {
    Member member = machines_[0].options.self;
    member.are_only_voter_copies_deleted = true;
    ASSERT_TRUE(GetRaft(WaitForPrimary()).SetMember(member).IsOk());
    scheduler_.RunFor(1s);
  }

  bool ElectsPrimary() {
    return scheduler_.RunUntil([&] { return FindPrimary().has_value(); }, kTimeout);
  }
};

TEST_F(MembershipChangeTest, NewNodeVotesOnlyAfterCatchingUp) {
  StartGroup(3);
  StartEmptyNode(3);
  GetNode(3).GetProcess().StallExecutor(RaftTestNode::kLogExecutorName, 2s);
  scheduler_.RunFor(1900ms);
  EXPECT_EQ(GetRaft(0).GetMembership().FindMember(GetId(3))->role, MemberRole::kJoiningVoter);
  scheduler_.RunFor(1s);
  EXPECT_TRUE(GetRaft(0).GetCommittedMembership().IsVoter(GetId(3)));
}

TEST_F(MembershipChangeTest, ErasedNodeReplacesItsOldIdentityInOneChange) {
  StartGroup(4);
  const NodeId old_id = GetId(3);
  StartEmptyNode(3);
  EXPECT_TRUE(scheduler_.RunUntil(
      [&] {
        const Membership& membership = GetRaft(0).GetCommittedMembership();
        EXPECT_EQ(membership.GetVoterCount(), 4);
        return membership.FindMember(old_id) == nullptr;
      },
      kTimeout));
  EXPECT_TRUE(GetRaft(0).GetCommittedMembership().IsVoter(GetId(3)));
}

TEST_F(MembershipChangeTest, ReplacementNeedsMajorityOfFormerVoters) {
  StartGroup(4);
  StartReplacement();
  StopNodes({2, 3});
  ASSERT_TRUE(scheduler_.RunUntil([&] { return GetRaft(0).GetMembership().IsJoint(); }, kTimeout));
  scheduler_.RunFor(300ms);
  EXPECT_FALSE(CommitEntry(0, "entry"));
  EXPECT_FALSE(ElectsPrimary());

  RestartNode(2);
  scheduler_.RunFor(kTimeout);
  const Membership& membership = GetRaft(WaitForPrimary()).GetCommittedMembership();
  EXPECT_EQ(membership.ListVoterIds(), (std::vector{GetId(0), GetId(1), GetId(2), GetId(4)}));
  EXPECT_EQ(membership.members.size(), 4);
}

TEST_F(MembershipChangeTest, UncommittedRemovalOfOldReleaseNeedsMajorityOfFormerVoters) {
  StartGroup(4);
  Membership membership = GetRaft(0).GetMembership();
  membership.members.pop_back();
  const LogPosition position{GetRaft(0).GetEpoch(), GetRaft(0).GetLastPosition().index + 1};
  StopNodes({0, 2, 3});
  machines_[0].disk.entries.push_back(
      LogEntry::Create(position, EntryType::kMembership, {}, EncodeMembership(membership)));
  RestartNode(0);
  GetRaft(0).ConfirmDisk();
  EXPECT_FALSE(ElectsPrimary());
  RestartNode(3);
  EXPECT_TRUE(ElectsPrimary());
}

TEST_F(MembershipChangeTest, JointRemovalNeedsMajorityOfFormerVoters) {
  StartGroup(4);
  Membership membership = GetRaft(0).GetMembership();
  membership.former_voter_ids = membership.ListVoterIds();
  membership.members.back().role = MemberRole::kLeavingVoter;
  const LogPosition position{GetRaft(0).GetEpoch(), GetRaft(0).GetLastPosition().index + 1};
  StopNodes({0, 2, 3});
  machines_[0].disk.entries.push_back(
      LogEntry::Create(position, EntryType::kMembership, {}, EncodeMembership(membership)));
  RestartNode(0);
  GetRaft(0).ConfirmDisk();
  EXPECT_FALSE(ElectsPrimary());
  RestartNode(3);
  EXPECT_TRUE(ElectsPrimary());
}

TEST_F(MembershipChangeTest, GroupOfFormat1ElectsPrimaryAndReplacesErasedVoter) {
  StartGroup(4, GroupFormat::kVersion1);
  StartEmptyNode(3);
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1, 2, 3}, /*member_count=*/4);
}

TEST_F(MembershipChangeTest, ToleratesOldDiskOnceEveryVoterHoldsTheRemovalOfTheFifth) {
  StartGroup(5);
  EXPECT_TRUE(WaitForOldDiskTolerance());
  StopNodes({3, 4});
  RequestRemoval(4);
  EXPECT_FALSE(WaitForOldDiskTolerance());
  EXPECT_EQ(GetRaft(0).GetCommittedMembership().members.size(), 4);
  RestartNode(3);
  EXPECT_TRUE(WaitForOldDiskTolerance());
}

TEST_F(MembershipChangeTest, ToleratesNoOldDiskWhileRespondingVoterLacksTheMembership) {
  StartGroup(4);
  StartEmptyNode(4, MemberRole::kNonVoter);
  ASSERT_TRUE(WaitUntilConverged());
  ASSERT_TRUE(WaitForOldDiskTolerance());
  GetNode(3).GetProcess().StallExecutor(RaftTestNode::kLogExecutorName, 2s);
  RequestRemoval(4);
  scheduler_.RunFor(200ms);
  ASSERT_EQ(GetRaft(0).GetCommittedMembership().members.size(), 4);
  EXPECT_EQ(GetRaft(0).CheckOldDiskTolerance().GetCode(),
            StatusCode::kObjectNotInPrerequisiteState);
  EXPECT_TRUE(WaitForOldDiskTolerance());
}

TEST_F(MembershipChangeTest, ToleratesSecondOldDiskOnceOtherVotersHaveConfirmedTheEpoch) {
  StartGroup(4);
  ASSERT_TRUE(WaitForOldDiskTolerance());
  network_.IsolateAddress(GetAddress(3));
  RestartNode(1);
  ASSERT_TRUE(
      scheduler_.RunUntil([&] { return GetRaft(1).GetCatchUpIndex().has_value(); }, kTimeout));
  EXPECT_FALSE(WaitForOldDiskTolerance());
  network_.HealLinks();
  EXPECT_TRUE(WaitForOldDiskTolerance());
}

TEST_F(MembershipChangeTest, AcknowledgementCountsOnlyAfterLostEntriesFlagIsDurablyCleared) {
  StartGroup(4);
  StopNodes({2, 3});
  machines_[2].disk.state.has_lost_entries = true;
  RestartNode(2);
  GetNode(2).GetProcess().StallExecutor(RaftTestNode::kStateExecutorName, 1500ms);
  EXPECT_FALSE(CommitEntry(0, "first"));
  EXPECT_TRUE(HasPayload(2, "first"));
  EXPECT_TRUE(CommitEntry(0, "second"));
}

TEST_F(MembershipChangeTest, NonVoterLearnsOfRemovalThatItMissed) {
  StartGroup(2);
  StartEmptyNode(2, MemberRole::kNonVoter);
  scheduler_.RunFor(1s);
  network_.IsolateAddress(GetAddress(2));
  RequestRemoval(2);
  scheduler_.RunFor(1s);
  EXPECT_TRUE(GetRaft(2).IsMember());
  network_.HealLinks();
  scheduler_.RunFor(2s);
  RestartNode(2);
  EXPECT_FALSE(GetRaft(2).IsMember());

  ASSERT_TRUE(GetRaft(0).SetMember(machines_[2].options.self).IsOk());
  scheduler_.RunFor(1s);
  EXPECT_TRUE(GetRaft(2).IsMember());
}

TEST_F(MembershipChangeTest, GroupElectsPrimaryAndRecordsAddressesAfterEveryNodeHasMoved) {
  StartGroup(4);
  for (size_t index = 0; index < 4; ++index) {
    RaftOptions& options = machines_[index].options;
    options.self.peer_address = options.self.sql_address = GetAddress(index + 1);
    options.join_addresses = {GetAddress(1), GetAddress(2), GetAddress(3), GetAddress(4)};
    StopNodes({index});
  }
  for (size_t index = 0; index < 4; ++index) RestartNode(index);
  scheduler_.RunFor(kTimeout);
  const Membership& membership = GetRaft(WaitForPrimary()).GetCommittedMembership();
  for (size_t index = 0; index < 4; ++index)
    EXPECT_EQ(membership.members.at(index), machines_[index].options.self);
}

TEST_F(MembershipChangeTest, CopyOfRunningNodeDoesNotTakeItsAddress) {
  StartGroup(3);
  machines_.push_back({machines_[2].options, machines_[2].disk});
  machines_[3].options.self.peer_address = GetAddress(3);
  RestartNode(3);
  scheduler_.RunFor(kTimeout);
  EXPECT_EQ(GetRaft(0).GetMembership().FindMember(GetId(2))->peer_address, GetAddress(2));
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

TEST_F(MembershipChangeTest, ErasedNodeInheritsRoleOfMemberAtItsAddress) {
  StartGroup(4);
  StartEmptyNode(4, MemberRole::kNonVoter);
  ASSERT_TRUE(WaitUntilConverged());
  StartEmptyNode(3, MemberRole::kNonVoter);
  StartEmptyNode(4, MemberRole::kVoter);
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1, 2, 3}, /*member_count=*/5);
}

TEST_F(MembershipChangeTest, ErasedSuccessorContinuesReplacement) {
  StartGroup(4);
  AddStoppedSuccessor(4);
  StartEmptyNode(4, MemberRole::kNonVoter);
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1, 2, 4}, /*member_count=*/4);
}

TEST_F(MembershipChangeTest, NodeRemovedBeforeCatchUpJoinsOnlyOnRequest) {
  StartGroup(4);
  network_.BlockLink(GetAddress(0), GetAddress(4));
  StartEmptyNode(4);
  scheduler_.RunFor(1s);
  RequestRemoval(4);
  scheduler_.RunFor(1s);
  network_.HealLinks();
  RestartNode(0);
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1, 2, 3}, /*member_count=*/4);

  ASSERT_TRUE(GetRaft(WaitForPrimary()).SetMember(machines_[4].options.self).IsOk());
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1, 2, 3, 4}, /*member_count=*/5);
}

TEST_F(MembershipChangeTest, OnlyOneOfSeveralSuccessorsBecomesVoter) {
  StartGroup(4);
  AddStoppedSuccessor(4);
  AddStoppedSuccessor(5);
  network_.BlockLink(GetAddress(0), GetAddress(3));
  StartEmptyNode(3);
  scheduler_.RunFor(1s);
  RestartNode(5);
  scheduler_.RunFor(kTimeout);
  network_.HealLinks();
  RestartNode(4);
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1, 2, 5}, /*member_count=*/6);
}

TEST_F(MembershipChangeTest, NodeAtFormerAddressOfMovedVoterDoesNotReplaceIt) {
  StartGroup(4);
  StopNodes({3});
  ResetMachine(4, MemberRole::kNonVoter);
  machines_[4].options.join_addresses = {GetAddress(0)};
  MoveNode(4, GetAddress(3));
  GetNode(4).GetProcess().StallExecutor(RaftTestNode::kLogExecutorName, 5s);
  MoveNode(3, "moved");
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1, 2, 3}, /*member_count=*/5);
}

TEST_F(MembershipChangeTest, MovedAndRemovedNodesReachPrimaryThatIsNotInTheirLog) {
  StartGroup(5);
  StopNodes({3, 4});
  RequestRemoval(4);
  StartEmptyNode(5);
  scheduler_.RunFor(3s);
  GetRaft(0).ResignAsPrimary(GetId(5), GetNode(0).GetProcess().GetMonotonicTime());
  GetNode(0).ExecuteOutput();
  ASSERT_EQ(WaitForPrimary(), 5);
  for (const size_t index : {3, 4}) machines_[index].options.join_addresses.clear();
  MoveNode(3, "moved");
  RestartNode(4);
  scheduler_.RunFor(kTimeout);
  EXPECT_EQ(GetRaft(5).GetMembership().FindMember(GetId(3))->peer_address, "moved");
  EXPECT_FALSE(GetRaft(4).IsMember());
}

TEST_F(MembershipChangeTest, NodeWithLongRoundTripBecomesVoterDuringCommits) {
  StartGroup(3);
  network_.SetConditionsOf(GetAddress(3), {.minimum_delay = 200ms, .maximum_delay = 210ms});
  StartEmptyNode(3);
  for (int entry_count = 0; entry_count < 500; ++entry_count) {
    GetNode(0).AppendEntry("entry");
    scheduler_.RunFor(10ms);
  }
  ExpectMembers({0, 1, 2, 3}, /*member_count=*/4);
}

TEST_F(MembershipChangeTest, NonVoterStaysMemberAfterVoterMovesToItsAddress) {
  StartGroup(4);
  StartEmptyNode(4, MemberRole::kNonVoter);
  scheduler_.RunFor(1s);
  StopNodes({4});
  MoveNode(3, GetAddress(4));
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1, 2, 3}, /*member_count=*/5);
  MoveNode(4, GetAddress(3));
  scheduler_.RunFor(kTimeout);
  EXPECT_EQ(GetRaft(0).GetMembership().members.back(), machines_[4].options.self);
}

TEST_F(MembershipChangeTest, ForwardedJoinRequestCorrectsUnreachableAddress) {
  StartGroup(3);
  ResetMachine(3, MemberRole::kVoter);
  machines_[3].options.join_addresses = {GetAddress(1)};
  network_.BlockLink(GetAddress(0), GetAddress(3));
  RestartNode(3);
  scheduler_.RunFor(1s);
  ExpectMembers({0, 1, 2}, /*member_count=*/4);
  MoveNode(3, "corrected");
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1, 2, 3}, /*member_count=*/4);
}

TEST_F(MembershipChangeTest, VoterThatMissedItsRemovalElectsNoPrimaryWithOldDisk) {
  StartGroup(3);
  const RaftTestDisk old_disk = machines_[1].disk;
  network_.IsolateAddress(GetAddress(2));
  RequestRemoval(2);
  ASSERT_TRUE(WaitForOldDiskTolerance());
  StopNodes({0, 1});
  machines_[1].disk = old_disk;
  RestartNode(1);
  network_.HealLinks();
  EXPECT_FALSE(ElectsPrimary());
}

TEST_F(MembershipChangeTest, FormerVoterRecordOfPreviousReleaseMakesHistoryIncomplete) {
  StartGroup(2);
  wire::Membership message;
  ASSERT_TRUE(message.ParseFromString(EncodeMembership(GetRaft(0).GetMembership())));
  EXPECT_FALSE(DecodeMembership(message.SerializeAsString())->history.is_incomplete);
  message.add_former_voter_sets("\x08\x02\x10\x03");  // end_index=2, voter_count=3.
  EXPECT_TRUE(DecodeMembership(message.SerializeAsString())->history.is_incomplete);
}

TEST_F(MembershipChangeTest, DroppedVoterRecordsPreventOldDiskTolerance) {
  StartGroup(3);
  StopNodes({2});
  RequestRemoval(2);
  scheduler_.RunFor(1s);
  RestartWithoutVoterRecords({0, 1});
  StartEmptyNode(3, MemberRole::kNonVoter);  // A later entry must not hide the loss.
  EXPECT_FALSE(WaitForOldDiskTolerance());
  AssertOldCopiesDeleted();
  EXPECT_TRUE(WaitForOldDiskTolerance());
}

TEST_F(MembershipChangeTest, FoundingMembershipNeedsNoVoterRecords) {
  StartGroup(2);
  RestartWithoutVoterRecords({0, 1});
  EXPECT_TRUE(WaitForOldDiskTolerance());
  StartEmptyNode(2, MemberRole::kNonVoter);
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1}, /*member_count=*/3);
  EXPECT_TRUE(WaitForOldDiskTolerance());
}

TEST_F(MembershipChangeTest, RemovedVoterAtAddressOfStoppedNonVoterDoesNotRejoin) {
  StartGroup(4);
  StartEmptyNode(4, MemberRole::kNonVoter);
  scheduler_.RunFor(1s);
  StopNodes({4});
  MoveNode(3, GetAddress(4));
  scheduler_.RunFor(kTimeout);
  RequestRemoval(3);
  scheduler_.RunFor(kTimeout);
  EXPECT_EQ(GetRaft(0).GetCommittedMembership().history.removals,
            (std::vector<VoterHistory::Removal>{{GetId(3), GetAddress(4)}}));
  ExpectMembers({0, 1, 2}, /*member_count=*/4);
}

TEST_F(MembershipChangeTest, RunningVoterWithSlowLogConfirmsItsRemoval) {
  StartGroup(3);
  GetNode(2).GetProcess().StallExecutor(RaftTestNode::kLogExecutorName,
                                        machines_[2].options.election_timeout / 2);
  RequestRemoval(2);
  EXPECT_TRUE(WaitForOldDiskTolerance());
}

TEST_F(MembershipChangeTest, JoiningNodeThatLeavesAddressOfVoterDoesNotReplaceIt) {
  StartGroup(4);
  StopNodes({3});
  ResetMachine(4, MemberRole::kNonVoter);
  machines_[4].options.join_addresses = {GetAddress(1)};
  network_.BlockLink(GetAddress(0), GetAddress(3));
  MoveNode(4, GetAddress(3));
  scheduler_.RunFor(1s);
  ExpectMembers({0, 1, 2, 3}, /*member_count=*/5);
  network_.BlockLink(GetAddress(0), "corrected");
  MoveNode(4, "corrected");
  scheduler_.RunFor(3s);
  network_.HealLinks();
  RestartNode(3);
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1, 2, 3}, /*member_count=*/5);
}

TEST_F(MembershipChangeTest, OldDiskOfRemovedIdentityRejoinsAfterReadmissionOfItsAddress) {
  StartGroup(4);
  const RaftTestDisk old_disk = machines_[3].disk;
  const RaftOptions old_options = machines_[3].options;
  RequestRemoval(3);
  scheduler_.RunFor(1s);
  StartEmptyNode(3);
  scheduler_.RunFor(1s);
  ExpectMembers({0, 1, 2, 3}, /*member_count=*/4);
  ASSERT_TRUE(WaitForOldDiskTolerance());
  StopNodes({3});
  machines_[3].disk = old_disk;
  machines_[3].options = old_options;
  RestartNode(3);
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1, 2, 3}, /*member_count=*/4);
}

TEST_F(MembershipChangeTest, RemovalOfPredecessorCancelsReplacement) {
  StartGroup(4);
  AddStoppedSuccessor(4);
  RequestRemoval(3);
  StartEmptyNode(5);
  scheduler_.RunFor(kTimeout);
  RestartNode(4);
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1, 2, 5}, /*member_count=*/5);
}

TEST_F(MembershipChangeTest, ErasedVoterKeepsRoleAfterRemovalOfMemberThatMovedToItsAddress) {
  StartGroup(4);
  StartEmptyNode(4, MemberRole::kNonVoter);
  scheduler_.RunFor(1s);
  StopNodes({3});
  MoveNode(4, GetAddress(3));
  scheduler_.RunFor(kTimeout);
  StopNodes({4});
  RequestRemoval(4);
  scheduler_.RunFor(1s);
  StartEmptyNode(3, MemberRole::kNonVoter);
  scheduler_.RunFor(kTimeout);
  ExpectMembers({0, 1, 2, 3}, /*member_count=*/4);
}

TEST_F(MembershipChangeTest, ChangesOneMemberAtATime) {
  StartGroup(4);
  ASSERT_TRUE(GetRaft(0).RemoveMember(GetId(3)).IsOk());
  GetNode(0).ExecuteOutput();
  EXPECT_EQ(GetRaft(0).RemoveMember(GetId(2)).GetCode(), StatusCode::kObjectInUse);
  scheduler_.RunFor(200ms);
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
  for (const size_t index : {1, 2}) network_.BlockLink(GetAddress(0), GetAddress(index));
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

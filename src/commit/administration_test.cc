#include <gmock/gmock.h>

#include "commit/testing/simulated_group.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

class AdministrationTest : public SimulatedGroupTest {
 protected:
  Status TransferPrimary(size_t primary, NodeId successor_id) {
    return RunRequest([&](StatusCallback callback) {
      GetNode(primary).TransferPrimary(successor_id, 2s, std::move(callback));
    });
  }
};

TEST_F(AdministrationTest, SwitchoverCommitsTheSequencedRecordsFirst) {
  const size_t primary = StartGroup(4);
  const size_t successor = (primary + 2) % 4;
  ASSERT_TRUE(Sequence(primary, {.mutation_list = MakePut("a", "1")}).IsOk());
  const Duration start_time = scheduler_.GetElapsedTime();
  ASSERT_OK(TransferPrimary(primary, GetStatus(successor).node_id));
  ASSERT_OK(CommitPut(WaitForPrimary(), "b", "2"));
  EXPECT_LT(scheduler_.GetElapsedTime() - start_time, 500ms);
  EXPECT_EQ(WaitForPrimary(), successor);
  EXPECT_EQ(ReadValue(successor, "a"), "1");
}

TEST_F(AdministrationTest, SwitchoverToAStalledNodeIsRefusedAndCommitsContinue) {
  const size_t primary = StartGroup(4);
  const size_t successor = (primary + 1) % 4;
  machines_[successor].process->StallExecutor("log-write", 1h);
  ASSERT_TRUE(Sequence(primary, {.mutation_list = MakePut("a", "1")}).IsOk());
  EXPECT_EQ(TransferPrimary(primary, GetStatus(successor).node_id).GetCode(),
            StatusCode::kObjectNotInPrerequisiteState);
  EXPECT_OK(CommitPut(primary, "b", "2"));
}

TEST_F(AdministrationTest, RefusedSwitchoverToASlowNodeFailsNoRecord) {
  const size_t primary = StartGroup(4);
  const size_t successor = (primary + 1) % 4;
  machines_[successor].process->SetTaskDelay("log-write", 3s);
  ASSERT_TRUE(Sequence(primary, {.mutation_list = MakePut("a", "1")}).IsOk());
  std::optional<Status> outcome;
  GetNode(primary).TransferPrimary(GetStatus(successor).node_id, 2s,
                                   [&](Status status) { outcome = std::move(status); });
  scheduler_.RunFor(200ms);
  EXPECT_TRUE(GetNode(primary).IsThrottled());
  while (!outcome) {
    EXPECT_OK(Sequence(primary, {.mutation_list = MakePut("a", "2")}).GetStatus());
    scheduler_.RunFor(10ms);
  }
  EXPECT_EQ(outcome->GetCode(), StatusCode::kObjectNotInPrerequisiteState);
  EXPECT_FALSE(GetNode(primary).IsThrottled());
  EXPECT_OK(CommitPut(primary, "b", "2"));
}

TEST_F(AdministrationTest, SwitchoverWithoutAnotherVoterIsRefused) {
  EXPECT_EQ(TransferPrimary(StartGroup(1), NodeId{}).GetCode(),
            StatusCode::kObjectNotInPrerequisiteState);
}

TEST_F(AdministrationTest, MembershipChangesSurviveAPurgeAndARestart) {
  options_.log_retention = 0s;
  const size_t primary = StartGroup(4);
  const NodeId removed_id = GetStatus((primary + 1) % 4).node_id;
  Member demoted = *GetStatus(primary).membership.FindMember(GetStatus((primary + 2) % 4).node_id);
  demoted.role = MemberRole::kNonVoter;
  ASSERT_OK(RunRequest([&](StatusCallback callback) {
    GetNode(primary).RemoveMember(removed_id, 5s, std::move(callback));
  }));
  ASSERT_OK(RunRequest([&](StatusCallback callback) {
    GetNode(primary).SetMember(demoted, 5s, std::move(callback));
  }));
  PurgeThrough(primary, GetStatus(primary).last_log_index);
  CutPower(primary);
  ASSERT_OK(OpenNode(primary));
  const Membership membership = GetStatus(primary).membership;
  EXPECT_EQ(membership.FindMember(removed_id), nullptr);
  EXPECT_THAT(membership.members, testing::Contains(demoted));
}

TEST_F(AdministrationTest, AnErasedNodeIsSeededAndReplacesItsOldIdentity) {
  options_.log_retention = 0s;
  const size_t primary = StartGroup(4);
  const size_t erased = (primary + 1) % 4;
  ASSERT_OK(CommitPut(primary, "a", "1"));
  PurgeThrough(primary, GetStatus(primary).last_log_index);
  InitializeMachine(erased);
  ASSERT_OK(OpenNode(erased));
  ASSERT_TRUE(RunUntil([&] {
    const Membership membership = GetStatus(primary).membership;
    return membership.IsVoter(GetStatus(erased).node_id) && membership.members.size() == 4;
  }));
  EXPECT_EQ(GetStatus(erased).statistics.seed_count, 1);
  ASSERT_OK(TransferPrimary(primary, GetStatus(erased).node_id));
  EXPECT_EQ(WaitForPrimary(), erased);
  EXPECT_EQ(ReadValue(erased, "a"), "1");
}

TEST_F(AdministrationTest, RemovesAPartialSeedThatIsNoLongerNeeded) {
  StartGroup(1);
  const std::string seed_path = JoinPath(kDirectory, "seed");
  ASSERT_OK(CreateDurableDirectory(GetFileSystem(0), seed_path));
  ASSERT_OK(OpenNode(0));
  scheduler_.RunFor(1min);
  EXPECT_TRUE(*GetFileSystem(0).HasPath(seed_path));
  scheduler_.RunFor(10min);
  EXPECT_FALSE(*GetFileSystem(0).HasPath(seed_path));
}

TEST_F(AdministrationTest, ANodeWithAnOldDiskServesNoReadBeforeItHasCaughtUp) {
  options_.log_retention = 0s;
  const size_t primary = StartGroup(4);
  const size_t replica = (primary + 1) % 4;
  std::unique_ptr<SimulatedFileSystem> old_disk = GetFileSystem(replica).Clone();
  ASSERT_OK(CommitPut(primary, "a", "1"));
  PurgeThrough(primary, GetStatus(primary).last_log_index);
  KillNode(replica);
  machines_[replica].file_system = std::move(old_disk);
  ASSERT_OK(OpenNode(replica));
  ASSERT_TRUE(RunUntil([&] { return GetNode(replica).GetReadView() != nullptr; }));
  EXPECT_EQ(ReadValue(replica, "a"), "1");
}

}  // namespace
}  // namespace tallydb

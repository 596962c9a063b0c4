#include <gmock/gmock.h>

#include <cerrno>

#include "commit/storage/verification.h"
#include "commit/testing/simulated_group.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

class RecoveryTest : public SimulatedGroupTest {
 protected:
  Result<VerificationReport> Verify(size_t index) {
    return VerifyDataDirectory(GetFileSystem(index), *machines_[index].engine_factory, kDirectory);
  }

  // Returns once a put of `name` has passed stage 2 on the node, whose `executor_name` is stalled.
  void PrepareWithStalledStage(size_t index, const char* executor_name, std::string_view name) {
    machines_[index].process->StallExecutor(executor_name, 1h);
    ASSERT_TRUE(Sequence(index, {.mutation_list = MakePut(name, "1")}).IsOk());
    scheduler_.RunFor(50ms);
  }

  // Inverts a bit of the only copy of `text` in the log.
  void CorruptLogText(size_t index, std::string_view text) {
    const std::string directory = JoinPath(kDirectory, "log");
    const Result<std::vector<std::string>> names = GetFileSystem(index).ListDirectory(directory);
    for (const std::string& name : *names) {
      const std::string path = JoinPath(directory, name);
      const size_t offset = ReadWholeFile(GetFileSystem(index), path)->find(text);
      if (offset != std::string::npos) return GetFileSystem(index).CorruptByte(path, offset);
    }
    FAIL() << "the log does not contain " << text;
  }

  // Reads of the file `name` return EIO until it is replaced.
  void MakeUnreadable(size_t index, std::string_view name) {
    GetFileSystem(index).SetFaultInjector([unreadable_path = JoinPath(kDirectory, name),
                                           is_replaced = false](FileOperation operation,
                                                                const std::string& path) mutable {
      is_replaced |= operation == FileOperation::kWrite && path.starts_with(unreadable_path);
      return !is_replaced && operation == FileOperation::kRead && path == unreadable_path ? EIO : 0;
    });
  }

  // Commits "a" on three of four voters and kills all four. Returns the primary, the two replicas
  // that hold the commit, and the lagging one. old_disks_ holds the disks from before the commit.
  std::array<size_t, 4> CommitOnThreeVotersAndStop() {
    const size_t primary = StartGroup(4);
    const size_t lagging = (primary + 3) % 4;
    for (size_t index = 0; index < 4; ++index) old_disks_.push_back(GetFileSystem(index).Clone());
    KillNode(lagging);
    EXPECT_OK(CommitPut(primary, "a", "damaged value"));
    EXPECT_OK(CommitPut(primary, "b", "2"));
    EXPECT_TRUE(WaitUntilConverged());
    for (size_t index = 0; index < 4; ++index) KillNode(index);
    return {primary, (primary + 1) % 4, (primary + 2) % 4, lagging};
  }

  void RestoreOldDisk(size_t index) { machines_[index].file_system = std::move(old_disks_[index]); }

  void OpenNodesAndExpectNoPrimary(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) ASSERT_OK(OpenNode(index));
    scheduler_.RunFor(30s);
    for (const size_t index : indexes) EXPECT_EQ(GetStatus(index).role, NodeRole::kUnavailable);
  }

  std::vector<std::unique_ptr<SimulatedFileSystem>> old_disks_;

  void WriteToEngine(size_t index, const Mutation& mutation) {
    const Result<std::unique_ptr<Engine>> engine = machines_[index].engine_factory->OpenEngine(
        JoinPath(kDirectory, "engine"), EngineOpenMode::kReadWrite);
    ASSERT_OK((*engine)->Write((*engine)->GetHighestWrittenIndex(), {&mutation, 1}));
    ASSERT_OK((*engine)->Sync());
  }
};

TEST_F(RecoveryTest, RollsBackAPreparedGroupThatIsNotInTheLog) {
  StartGroup(1);
  PrepareWithStalledStage(0, "log-write", "unlogged");
  ASSERT_OK(OpenNode(0));
  WaitForPrimary();
  EXPECT_EQ(ReadValue(0, "unlogged"), std::nullopt);
  EXPECT_THAT(GetStatus(0).recovery, testing::FieldsAre(0, 1, 0));
}

TEST_F(RecoveryTest, CommitsAPreparedGroupThatIsInTheLog) {
  StartGroup(1);
  PrepareWithStalledStage(0, "apply", "logged");
  ASSERT_OK(OpenNode(0));
  WaitForPrimary();
  EXPECT_EQ(ReadValue(0, "logged"), "1");
  EXPECT_THAT(GetStatus(0).recovery, testing::FieldsAre(1, 0, 0));
}

TEST_F(RecoveryTest, LeavesAnUnreplicatedEntryInDoubtUntilAPrimaryTruncatesIt) {
  const size_t old_primary = StartGroup(4);
  network_.IsolateAddress(GetAddress(old_primary));
  PrepareWithStalledStage(old_primary, "apply", "unreplicated");
  ASSERT_OK(OpenNode(old_primary));
  scheduler_.RunFor(5s);
  EXPECT_THAT(GetStatus(old_primary).recovery, testing::FieldsAre(0, 0, 1));
  EXPECT_EQ(GetNode(old_primary).GetReadView(), nullptr);

  network_.HealLinks();
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_THAT(GetStatus(old_primary).recovery, testing::FieldsAre(0, 1, 0));
  EXPECT_EQ(ReadValue(old_primary, "unreplicated"), std::nullopt);
}

TEST_F(RecoveryTest, KeepsTheNewestAcknowledgedValueThroughRepeatedPowerLoss) {
  options_.log_retention = 0s;
  options_.engine_sync_interval = 100ms;
  options_.maintenance_interval = 20ms;
  options_.log_segment_size_bytes = 16 << 10;
  size_t primary = StartGroup(4);
  int counter = 0;
  for (int round = 0; round < 20; ++round) {
    for (int count = 0; count < 40; ++count) {
      ASSERT_OK(CommitPut(primary, "counter", std::to_string(++counter)));
    }
    for (size_t index = 0; index < 4; ++index) {
      CutPower(index);
      EXPECT_OK(Verify(index).GetStatus());
    }
    for (size_t index = 0; index < 4; ++index) ASSERT_OK(OpenNode(index));
    ASSERT_TRUE(WaitUntilConverged());
    for (size_t index = 0; index < 4; ++index) {
      ASSERT_EQ(ReadValue(index, "counter"), std::to_string(counter));
    }
    primary = WaitForPrimary();
  }
  EXPECT_GT(GetStatus(primary).first_log_index, LogIndex{1});
}

TEST_F(RecoveryTest, SurvivesPowerLossAtEachOperationOfRecovery) {
  StartGroup(1);
  ASSERT_OK(CommitPut(0, "acknowledged", "1"));
  PrepareWithStalledStage(0, "log-write", "unlogged");
  KillNode(0);
  const std::unique_ptr<SimulatedFileSystem> crashed_disk = GetFileSystem(0).Clone();
  for (int allowed_count = 0, remaining_count = -1; remaining_count < 0; ++allowed_count) {
    machines_[0].file_system = crashed_disk->Clone(allowed_count);
    remaining_count = allowed_count;
    GetFileSystem(0).SetFaultInjector(
        [&](FileOperation, const std::string&) { return --remaining_count < 0 ? EIO : 0; });
    if (OpenNode(0).IsOk()) scheduler_.RunFor(100ms);
    GetFileSystem(0).SetFaultInjector(nullptr);
    CutPower(0);
    ASSERT_OK(OpenNode(0)) << allowed_count;
    WaitForPrimary();
    EXPECT_EQ(ReadValue(0, "acknowledged"), "1");
    EXPECT_EQ(ReadValue(0, "unlogged"), std::nullopt);
    KillNode(0);
  }
}

TEST_F(RecoveryTest, ReplaysNothingAfterACleanShutdown) {
  StartGroup(1);
  ASSERT_OK(CommitPut(0, "a", "1"));
  ASSERT_OK(GetNode(0).Shutdown());
  CutPower(0, PowerLossMode::kDropUnsynced);
  ASSERT_OK(OpenNode(0));
  WaitForPrimary();
  EXPECT_EQ(ReadValue(0, "a"), "1");
  EXPECT_EQ(GetStatus(0).statistics.applied_mutation_count, 0);
}

TEST_F(RecoveryTest, RefusesADamagedLogOnTheOnlyVoter) {
  StartGroup(1);
  ASSERT_OK(CommitPut(0, "a", "damaged value"));
  ASSERT_OK(CommitPut(0, "b", "2"));
  KillNode(0);
  CorruptLogText(0, "damaged value");
  EXPECT_EQ(OpenNode(0).GetCode(), StatusCode::kDataCorrupted);
  EXPECT_EQ(Verify(0).GetStatus().GetCode(), StatusCode::kDataCorrupted);
}

TEST_F(RecoveryTest, RefusesAnEngineThatIsOlderThanItsDurablePoint) {
  StartGroup(1);
  ASSERT_OK(CommitPut(0, "balance", "100"));
  const std::string image_path = JoinPath(kDirectory, "engine/image");
  const std::string old_image = *ReadWholeFile(GetFileSystem(0), image_path);
  ASSERT_OK(CommitPut(0, "balance", "0"));
  ASSERT_OK(GetNode(0).Shutdown());
  KillNode(0);
  ASSERT_OK(WriteSyncedFile(GetFileSystem(0), image_path, old_image));
  EXPECT_EQ(OpenNode(0).GetCode(), StatusCode::kDataCorrupted);
}

TEST_F(RecoveryTest, RepairsADamagedLogFromAPeer) {
  const size_t primary = StartGroup(4);
  ASSERT_OK(CommitPut(primary, "a", "damaged value"));
  ASSERT_OK(CommitPut(primary, "b", "2"));
  CutPower(primary, PowerLossMode::kDropUnsynced);
  CorruptLogText(primary, "damaged value");
  ASSERT_OK(OpenNode(primary));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(primary, "a"), "damaged value");
  KillNode(primary);
  EXPECT_OK(Verify(primary).GetStatus());
}

TEST_F(RecoveryTest, KeepsCommitsThroughTransientReadErrorsOnAMajority) {
  options_.engine_sync_interval = 1h;
  StartGroup(4);
  for (const char* name : {"log/manifest", "raft_state"}) {
    for (const size_t failing_count : {3UL, 4UL}) {
      const std::string value = std::to_string(failing_count);
      ASSERT_OK(CommitPut(WaitForPrimary(), name, value));
      for (size_t index = 0; index < failing_count; ++index) {
        CutPower(index, PowerLossMode::kDropUnsynced);
        MakeUnreadable(index, name);
        ASSERT_OK(OpenNode(index));
      }
      scheduler_.RunFor(30s);
      for (size_t index = 0; index < 4; ++index) GetFileSystem(index).SetFaultInjector(nullptr);
      ASSERT_TRUE(WaitUntilConverged());
      for (size_t index = 0; index < 4; ++index) EXPECT_EQ(ReadValue(index, name), value);
    }
  }
}

TEST_F(RecoveryTest, KeepsTheSegmentsOfAMajorityWithCorruptedManifests) {
  options_.engine_sync_interval = 1h;
  ASSERT_OK(CommitPut(StartGroup(4), "a", "1"));
  const std::string path = JoinPath(kDirectory, "log/manifest");
  std::vector<std::string> manifests;
  for (size_t index = 0; index < 3; ++index) {
    CutPower(index, PowerLossMode::kDropUnsynced);
    manifests.push_back(*ReadWholeFile(GetFileSystem(index), path));
    ASSERT_OK(WriteSyncedFile(GetFileSystem(index), path, "corrupted"));
    ASSERT_OK(OpenNode(index));
  }
  scheduler_.RunFor(30s);
  KillNode(3);
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_OK(WriteSyncedFile(GetFileSystem(index), path, manifests[index]));
  }
  ASSERT_TRUE(WaitUntilConverged());
  for (size_t index = 0; index < 3; ++index) EXPECT_EQ(ReadValue(index, "a"), "1");
}

TEST_F(RecoveryTest, KeepsTheEntriesAfterCorruptedOnesOnAMajority) {
  options_.engine_sync_interval = 1h;
  const size_t primary = StartGroup(4);
  ASSERT_OK(CommitPut(primary, "a", "damaged value"));
  ASSERT_OK(CommitPut(primary, "b", "2"));
  ASSERT_TRUE(WaitUntilConverged());
  const std::string path = JoinPath(kDirectory, "log/manifest");
  std::vector<std::string> manifests;
  for (size_t index = 0; index < 3; ++index) {
    CutPower(index, PowerLossMode::kDropUnsynced);
    CorruptLogText(index, "damaged value");
    manifests.push_back(*ReadWholeFile(GetFileSystem(index), path));
    ASSERT_OK(OpenNode(index));
  }
  scheduler_.RunFor(30s);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(*ReadWholeFile(GetFileSystem(index), path), manifests[index]);
  }
}

TEST_F(RecoveryTest, RepairsACorruptedManifestInARestartedGroupWithADeadVoter) {
  ASSERT_OK(CommitPut(StartGroup(4), "a", "1"));
  for (size_t index = 0; index < 4; ++index) CutPower(index);
  ASSERT_OK(WriteSyncedFile(GetFileSystem(0), JoinPath(kDirectory, "log/manifest"), "corrupted"));
  for (size_t index = 0; index < 3; ++index) ASSERT_OK(OpenNode(index));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(0, "a"), "1");
}

TEST_F(RecoveryTest, RepairsACorruptedLogThatHoldsTheNewestMembership) {
  options_.engine_sync_interval = 1h;
  const size_t primary = StartGroup(5);
  const size_t removed = (primary + 1) % 5;
  ASSERT_OK(RunRequest([&](StatusCallback callback) {
    GetNode(primary).RemoveMember(GetStatus(removed).node_id, 5s, std::move(callback));
  }));
  ASSERT_OK(CommitPut(primary, "a", "1"));
  KillNode(removed);
  KillNode((primary + 2) % 5);
  CutPower(primary, PowerLossMode::kDropUnsynced);
  ASSERT_OK(
      WriteSyncedFile(GetFileSystem(primary), JoinPath(kDirectory, "log/manifest"), "corrupted"));
  ASSERT_OK(OpenNode(primary));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(primary, "a"), "1");
}

TEST_F(RecoveryTest, ReplacesAnUnreadableLogWhileAnotherVoterIsDown) {
  const size_t primary = StartGroup(4);
  ASSERT_OK(CommitPut(primary, "a", "1"));
  KillNode((primary + 1) % 4);
  CutPower(primary, PowerLossMode::kDropUnsynced);
  MakeUnreadable(primary, "log/manifest");
  ASSERT_OK(OpenNode(primary));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(primary, "a"), "1");
  EXPECT_EQ(GetStatus(primary).damage.damaged_file_count, 1);
}

TEST_F(RecoveryTest, DamagedLogBesideAnOldDiskWaitsForTheVoterThatHasTheCommit) {
  const auto [primary, damaged, restored, lagging] = CommitOnThreeVotersAndStop();
  CorruptLogText(damaged, "damaged value");
  RestoreOldDisk(restored);
  OpenNodesAndExpectNoPrimary({damaged, restored, lagging});
  EXPECT_THAT(GetStatus(damaged).last_error, testing::HasSubstr("a log that reaches epoch"));
  ASSERT_OK(OpenNode(primary));
  ASSERT_TRUE(WaitUntilConverged());
  for (size_t index = 0; index < 4; ++index) EXPECT_EQ(ReadValue(index, "a"), "damaged value");
}

TEST_F(RecoveryTest, BoundOfADiscardedLogSurvivesARestart) {
  const auto [primary, damaged, restored, lagging] = CommitOnThreeVotersAndStop();
  CorruptLogText(damaged, "damaged value");
  options_.reopen_delay = 10ms;
  for (const size_t index : {primary, damaged, lagging}) ASSERT_OK(OpenNode(index));
  ASSERT_TRUE(RunUntil([&, index = damaged] { return !GetStatus(index).log_loss.empty(); }));
  KillNode(primary);
  RestoreOldDisk(restored);
  OpenNodesAndExpectNoPrimary({damaged, restored, lagging});
  EXPECT_THAT(GetStatus(damaged).log_loss, testing::HasSubstr("a log that reaches epoch"));
  KillNode(lagging);
  ASSERT_OK(OpenNode(primary));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(restored, "a"), "damaged value");
  EXPECT_EQ(GetStatus(damaged).log_loss, "");
}

TEST_F(RecoveryTest, LogWithAnUnknownEndWaitsForTheOperatorsAssertion) {
  const auto [dead, damaged, intact, lagging] = CommitOnThreeVotersAndStop();
  ASSERT_OK(GetFileSystem(damaged).Remove(JoinPath(kDirectory, "log")));
  OpenNodesAndExpectNoPrimary({damaged, intact, lagging});
  EXPECT_THAT(GetStatus(damaged).last_error, testing::HasSubstr(kNoOldDiskFileName));
  const std::string path = JoinPath(kDirectory, kNoOldDiskFileName);
  ASSERT_OK(WriteSyncedFile(GetFileSystem(damaged), path, ""));
  ASSERT_OK(OpenNode(damaged));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(lagging, "a"), "damaged value");
  EXPECT_FALSE(*GetFileSystem(damaged).HasPath(path));
}

TEST_F(RecoveryTest, EngineWithCommitsThatTheGroupLacksNeverServes) {
  const auto [primary, damaged, restored, lagging] = CommitOnThreeVotersAndStop();
  CorruptLogText(damaged, "damaged value");
  // Two old disks exceed the tolerance, so the group loses the commit.
  RestoreOldDisk(primary);
  RestoreOldDisk(restored);
  for (const size_t index : {primary, restored, lagging}) ASSERT_OK(OpenNode(index));
  for (int count = 0; count < 5; ++count) ASSERT_OK(CommitPut(WaitForPrimary(), "later", "1"));
  for (int start_count = 0; start_count < 2; ++start_count) {
    ASSERT_OK(OpenNode(damaged));
    scheduler_.RunFor(30s);
    EXPECT_EQ(GetNode(damaged).GetReadView(), nullptr);
    EXPECT_THAT(GetStatus(damaged).log_loss, testing::HasSubstr("commits that the group lacks"));
  }
}

TEST_F(RecoveryTest, SecondCopyOfTheRaftStateKeepsTheVoteBesideADeadVoter) {
  const auto [dead, damaged, restored, lagging] = CommitOnThreeVotersAndStop();
  GetFileSystem(damaged).CorruptByte(JoinPath(kDirectory, "raft_state"), 13);
  RestoreOldDisk(restored);
  for (const size_t index : {damaged, restored, lagging}) ASSERT_OK(OpenNode(index));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(lagging, "a"), "damaged value");
}

TEST_F(RecoveryTest, IgnoresTheSecondCopyOfTheRaftStateAfterAnEarlierRelease) {
  StartGroup(1);
  KillNode(0);
  SimulatedFileSystem& file_system = GetFileSystem(0);
  const DataDirectory directory(file_system, kDirectory);
  file_system.CorruptByte(JoinPath(kDirectory, "raft_state"), 13);
  EXPECT_OK(directory.ReadRaftState().GetStatus());
  // Such a release starts a segment, and leaves the end marker as it is.
  const std::string path = JoinPath(kDirectory, "log/end_marker");
  const std::string content = *ReadWholeFile(file_system, path);
  ASSERT_OK(Log::Open(file_system, {.directory = directory.GetLogPath()}).GetStatus());
  ASSERT_OK(WriteSyncedFile(file_system, path, content));
  EXPECT_EQ(directory.ReadRaftState().GetStatus().GetCode(), StatusCode::kDataCorrupted);
}

TEST_F(RecoveryTest, OneOfFourVotersThatHasLostItsVoteWaitsForEveryOtherVoter) {
  const size_t primary = StartGroup(4);
  const size_t dead = (primary + 1) % 4;
  const size_t damaged = (primary + 2) % 4;
  KillNode(dead);
  KillNode(damaged);
  for (const char* name : {"raft_state", "raft_state.copy"})
    GetFileSystem(damaged).CorruptByte(JoinPath(kDirectory, name), 13);
  OpenNodesAndExpectNoPrimary({damaged});
  EXPECT_THAT(GetStatus(damaged).log_loss, testing::HasSubstr("lost its vote"));
  ASSERT_OK(OpenNode(dead));
  ASSERT_TRUE(WaitUntilConverged());
}

TEST_F(RecoveryTest, ThreeVotersRecoverWithOneDeadAndOneDamagedLog) {
  const size_t primary = StartGroup(3);
  const size_t damaged = (primary + 1) % 3;
  ASSERT_OK(CommitPut(primary, "a", "damaged value"));
  ASSERT_TRUE(WaitUntilConverged());
  ASSERT_OK(CommitPut(primary, "b", "2"));
  ASSERT_TRUE(WaitUntilConverged());
  for (size_t index = 0; index < 3; ++index) CutPower(index);
  CorruptLogText(damaged, "damaged value");
  for (const size_t index : {primary, damaged}) ASSERT_OK(OpenNode(index));
  for (const size_t index : {primary, damaged}) {
    ASSERT_TRUE(RunUntil([&] { return GetStatus(index).needs_confirmation; }));
    ConfirmNode(index);
  }
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(damaged, "a"), "damaged value");
}

TEST_F(RecoveryTest, SeedsAReplicaThatNeedsADamagedEntry) {
  const size_t primary = StartGroup(4);
  const size_t replica = (primary + 1) % 4;
  KillNode(replica);
  ASSERT_OK(CommitPut(primary, "a", "damaged value"));
  options_.log_cache_size_bytes = 0;
  scheduler_.RunFor(2 * options_.engine_sync_interval);
  for (size_t index = 0; index < 4; ++index) {
    if (index == replica) continue;
    ASSERT_OK(OpenNode(index));
    CorruptLogText(index, "damaged value");
  }
  WaitForPrimary();
  ASSERT_OK(OpenNode(replica));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(replica, "a"), "damaged value");
  EXPECT_EQ(GetStatus(replica).statistics.seed_count, 1);
}

// The parameter is a number of commits. 100 of them need several partitions and a spill file.
class VerificationTest : public RecoveryTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(FillerCommits, VerificationTest, testing::Values(0, 100));

TEST_P(VerificationTest, FindsAChangedAnExtraAndAMissingRow) {
  constexpr int kFillerKeyCount = 500;
  StartGroup(1);
  ASSERT_OK(CommitPut(0, "a", "old"));
  for (int commit = 0; commit < GetParam(); ++commit) {
    std::string mutation_list;
    for (int i = 0; i < kFillerKeyCount; ++i)
      mutation_list += MakePut(fmt::format("{:01000}", i), std::to_string(commit));
    ASSERT_OK(Commit(0, {.mutation_list = mutation_list}));
  }
  ASSERT_OK(CommitPut(0, "a", "new"));
  ASSERT_OK(GetNode(0).Shutdown());
  KillNode(0);
  const Result<VerificationReport> report = Verify(0);
  ASSERT_OK(report.GetStatus());
  ASSERT_TRUE(report->is_log_complete);
  EXPECT_EQ(report->record_count, 2 + GetParam());
  EXPECT_EQ(report->compared_key_count, GetParam() == 0 ? 1 : 1 + kFillerKeyCount);

  const std::string key = MakeKey(kFirstUserKeyspace, "a");
  WriteToEngine(0, {MutationType::kPut, key, "old"});
  EXPECT_THAT(Verify(0).GetStatus().ToString(), testing::HasSubstr("the value differs"));
  WriteToEngine(0, {MutationType::kDelete, key});
  EXPECT_THAT(Verify(0).GetStatus().ToString(), testing::HasSubstr("the engine lacks it"));
  WriteToEngine(0, {MutationType::kPut, key, "new"});
  WriteToEngine(0, {MutationType::kPut, MakeKey(kFirstUserKeyspace, "extra"), "1"});
  EXPECT_THAT(Verify(0).GetStatus().ToString(), testing::HasSubstr("no log entry wrote it"));
}

}  // namespace
}  // namespace tallydb

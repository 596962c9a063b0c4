// A node that is damaged, or behind the purge point, rebuilds itself.

#include <gmock/gmock.h>

#include "base/testing/status_assertions.h"
#include "commit/storage/verification.h"
#include "commit/testing/simulated_group.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

class RebuildTest : public SimulatedGroupTest {
 protected:
  // A seed then takes 20 s, which is many times the retention of the log.
  size_t StartGroupWithSlowSeeds(size_t node_count) {
    options_.log_retention = 0s;
    options_.log_retention_size_bytes = 256 << 10;
    options_.engine_sync_interval = 1s;
    options_.seed_bytes_per_second = 50'000;
    const size_t primary = StartGroup(node_count);
    EXPECT_OK(CommitPut(primary, "large", std::string(1'000'000, 'x')));
    EXPECT_OK(CommitPut(primary, "a", "1"));
    scheduler_.RunFor(3s);
    return primary;
  }

  // Founds three voters in `group_format`, and returns the primary.
  size_t StartGroupInFormat(GroupFormat group_format) {
    Membership membership{.group_format = group_format};
    for (size_t index = 0; index < 3; ++index)
      membership.members.push_back({NodeId{index + 1}, GetAddress(index), "sql"});
    for (size_t index = 0; index < 3; ++index) {
      InitializeMachine(index, membership);
      EXPECT_OK(OpenNode(index));
    }
    EXPECT_TRUE(WaitUntilConverged());
    return WaitForPrimary();
  }

  void DamageFile(size_t index, std::string_view name) {
    GetFileSystem(index).CorruptByte(JoinPath(kDirectory, name), 13);
  }

  void RestartWithDamagedEngine(size_t index) {
    KillNode(index);
    DamageFile(index, "engine/image");
    ASSERT_OK(OpenNode(index));
    ASSERT_TRUE(RunUntil([&] { return GetStatus(index).seed_progress.has_value(); }));
  }

  bool HasFile(size_t index, std::string_view name) {
    return *GetFileSystem(index).HasPath(JoinPath(kDirectory, name));
  }

  Status StopAndVerify(size_t index) {
    KillNode(index);
    return VerifyDataDirectory(GetFileSystem(index), *machines_[index].engine_factory, kDirectory)
        .GetStatus();
  }
};

TEST_F(RebuildTest, StoresTheLogWhileItCopiesFromAReplica) {
  const size_t primary = StartGroupWithSlowSeeds(4);
  const size_t receiver = (primary + 1) % 4;
  KillNode(receiver);
  PurgeThrough(primary, GetStatus(primary).last_log_index + 1);
  ASSERT_OK(OpenNode(receiver));
  ASSERT_TRUE(RunUntil([&] { return GetStatus(receiver).seed_progress.has_value(); }));
  EXPECT_NE(GetStatus(receiver).seed_progress->donor_address, GetAddress(primary));
  const LogIndex first_stored_index = GetStatus(receiver).first_log_index;

  for (int round = 0; round < 10; ++round) {
    ASSERT_OK(CommitPut(primary, "padding", std::string(options_.log_retention_size_bytes, 'p')));
    scheduler_.RunFor(1s);
  }
  ASSERT_OK(CommitPut(primary, "a", "2"));
  EXPECT_GT(GetStatus(primary).first_log_index, first_stored_index);
  EXPECT_EQ(GetNode(receiver).GetReadView(), nullptr);

  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(receiver, "a"), "2");
  const CommitNodeStatus status = GetStatus(receiver);
  EXPECT_EQ(status.statistics.seed_count, 1);
  EXPECT_EQ(status.statistics.reopen_count, 0);
  EXPECT_EQ(status.damage.damaged_file_count, 0);
}

TEST_F(RebuildTest, SwitchoverToAVoterDuringItsSeedNamesTheSeed) {
  const size_t primary = StartGroupWithSlowSeeds(4);
  const size_t receiver = (primary + 1) % 4;
  KillNode(receiver);
  PurgeThrough(primary, GetStatus(primary).last_log_index + 1);
  ASSERT_OK(OpenNode(receiver));
  ASSERT_TRUE(RunUntil([&] { return GetStatus(receiver).seed_progress.has_value(); }));
  scheduler_.RunFor(1s);

  const Status status = RunRequest([&](StatusCallback callback) {
    GetNode(primary).TransferPrimary(GetStatus(receiver).node_id, 2s, std::move(callback));
  });
  EXPECT_THAT(status.GetMessage(), testing::HasSubstr("has not finished its seed"));
  EXPECT_OK(CommitPut(primary, "a", "2"));
}

class SeedFormatTest : public RebuildTest, public testing::WithParamInterface<GroupFormat> {};

INSTANTIATE_TEST_SUITE_P(Rebuild, SeedFormatTest,
                         testing::Values(GroupFormat::kVersion1, kLatestGroupFormat));

TEST_P(SeedFormatTest, FinishesAlthoughTheCopyOutlastsTheLogSizeLimit) {
  options_.log_retention = 0s;
  options_.log_retention_size_bytes = 256 << 10;
  options_.engine_sync_interval = 1s;
  options_.seed_bytes_per_second = 50'000;
  const size_t primary = StartGroupInFormat(GetParam());
  const size_t receiver = (primary + 1) % 3;
  KillNode(receiver);
  ASSERT_OK(CommitPut(primary, "large", std::string(400'000, 'x')));
  PurgeThrough(primary, GetStatus(primary).last_log_index + 1);
  ASSERT_OK(OpenNode(receiver));
  for (int commit_count = 0; commit_count < 60; ++commit_count) {
    ASSERT_OK(CommitPut(primary, "padding", std::string(100'000, 'p')));
    scheduler_.RunFor(1s);
  }
  EXPECT_NE(GetNode(receiver).GetReadView(), nullptr);
}

TEST_P(SeedFormatTest, KeepsVotingIfThePrimaryFailsWhileTheSeedIsAheadOfTheLog) {
  options_.log_retention = 0s;
  options_.engine_sync_interval = 1s;
  options_.apply_worker_count = 2;
  const size_t primary = StartGroupInFormat(GetParam());
  const size_t receiver = (primary + 1) % 3;
  const size_t donor = (primary + 2) % 3;
  KillNode(receiver);
  PurgeThrough(primary, GetStatus(primary).last_log_index + 1);
  scheduler_.RunFor(1s);
  // The checkpoint of the donor holds half of the next entry.
  machines_[donor].process->StallExecutor("apply-1", 3s);
  std::string mutation_list;
  for (int number = 10; number < 40; ++number)
    mutation_list += MakePut(std::to_string(number), "1");
  ASSERT_OK(Commit(primary, {.mutation_list = mutation_list}));
  scheduler_.RunFor(300ms);
  ASSERT_OK(DataDirectory(GetFileSystem(receiver), kDirectory)
                .WriteAdvisoryFile(AdvisoryFile::kSeedDonor, GetAddress(donor)));
  ASSERT_OK(OpenNode(receiver));
  ASSERT_TRUE(RunUntil([&] { return GetStatus(receiver).seed_progress.has_value(); }));
  ASSERT_LT(GetStatus(receiver).last_log_index, GetStatus(donor).last_log_index);
  KillNode(primary);

  ASSERT_TRUE(RunUntil([&] { return GetNode(receiver).GetReadView() != nullptr; }));
  EXPECT_EQ(ReadValue(receiver, "39"), "1");
  EXPECT_EQ(GetStatus(receiver).statistics.seed_count, 1);
  EXPECT_OK(CommitPut(WaitForPrimary(), "a", "1"));
}

TEST_F(RebuildTest, AJoiningNodeBecomesAVoterOnlyAfterItsSeed) {
  const size_t primary = StartGroupWithSlowSeeds(3);
  InitializeMachine(3);
  ASSERT_OK(OpenNode(3));
  ASSERT_TRUE(RunUntil([&] { return GetStatus(primary).membership.GetVoterCount() == 4; }));
  EXPECT_EQ(GetStatus(3).statistics.seed_count, 1);
  EXPECT_EQ(ReadValue(3, "a"), "1");
}

TEST_F(RebuildTest, SecondErasureIsSafeOnceStatusOmitsTheFirstIdentity) {
  const size_t primary = StartGroup(4);
  const size_t erased = (primary + 1) % 4;
  ASSERT_OK(CommitPut(primary, "a", "1"));
  const NodeId old_id = GetStatus(erased).node_id;
  InitializeMachine(erased);
  ASSERT_OK(OpenNode(erased));
  ASSERT_TRUE(
      RunUntil([&] { return GetStatus(primary).membership.FindMember(old_id) == nullptr; }));

  for (size_t index = 0; index < 4; ++index) CutPower(index, PowerLossMode::kDropUnsynced);
  scheduler_.RunFor(1s);
  InitializeMachine(primary);
  for (size_t index = 0; index < 4; ++index) ASSERT_OK(OpenNode(index));
  ASSERT_TRUE(RunUntil([&] { return GetNode(primary).GetReadView() != nullptr; }));
  EXPECT_EQ(ReadValue(primary, "a"), "1");
}

TEST_F(RebuildTest, CommitsWithOneStoppedAndOneRebuildingVoterThatHasTheLongestLog) {
  const size_t old_primary = StartGroupWithSlowSeeds(4);
  const size_t receiver = (old_primary + 1) % 4;
  RestartWithDamagedEngine(receiver);
  EXPECT_NE(GetStatus(receiver).seed_progress->donor_address, GetAddress(old_primary));
  scheduler_.RunFor(1s);
  for (const size_t offset : {2, 3}) {
    network_.BlockLink(GetAddress(old_primary), GetAddress((old_primary + offset) % 4));
  }
  ASSERT_OK(Sequence(old_primary, {.mutation_list = MakePut("a", "2")}).GetStatus());
  scheduler_.RunFor(50ms);
  KillNode(old_primary);

  const size_t primary = WaitForPrimary();
  ASSERT_OK(CommitPut(primary, "b", "1"));
  scheduler_.RunFor(2s);

  EXPECT_FALSE(GetNode(primary).IsThrottled());
  EXPECT_EQ(GetStatus(receiver).statistics.seed_count, 0);
  scheduler_.RunFor(30s);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(receiver, "a"), "2");
}

// Otherwise a group with one stopped voter would throttle its commits for the whole backlog.
TEST_F(RebuildTest, RebuildEndsOnlyAfterTheEntriesThatArriveDuringTheReplay) {
  const size_t primary = StartGroupWithSlowSeeds(4);
  const size_t receiver = (primary + 1) % 4;
  RestartWithDamagedEngine(receiver);
  machines_[receiver].process->SetTaskDelay("apply", 1s);
  ASSERT_TRUE(RunUntil([&] { return GetStatus(receiver).statistics.seed_count == 1; }));
  scheduler_.RunFor(300ms);
  for (int round = 0; round < 30; ++round) {
    ASSERT_OK(CommitPut(primary, "padding", std::string(200'000, 'p')));
  }

  ASSERT_TRUE(RunUntil([&] { return !GetStatus(receiver).is_rebuilding; }));
  EXPECT_EQ(GetStatus(receiver).applied_index, GetStatus(primary).applied_index);
}

TEST_F(RebuildTest, OneOfThreeVotersThatHasLostItsVoteCommitsNothingForTheDeposedPrimary) {
  const size_t deposed = StartGroup(3);
  const Epoch old_epoch = GetStatus(deposed).epoch;
  machines_[deposed].process->Suspend(3s);
  network_.IsolateAddress(GetAddress(deposed));
  size_t winner = (deposed + 1) % 3;
  size_t voter = (deposed + 2) % 3;
  const auto is_elected = [&](size_t index) {
    return GetStatus(index).primary_id == GetStatus(index).node_id;
  };
  ASSERT_TRUE(RunUntil([&] { return is_elected(winner) || is_elected(voter); }));
  if (is_elected(voter)) std::swap(winner, voter);
  machines_[winner].process->Suspend(20s);
  KillNode(voter);
  DamageFile(voter, "raft_state");
  DamageFile(voter, "raft_state.copy");
  scheduler_.RunFor(100ms);
  network_.HealLinks();
  ASSERT_OK(OpenNode(voter));
  scheduler_.RunFor(3s);
  ASSERT_EQ(GetStatus(voter).epoch, old_epoch);

  // The winner of the forgotten vote would replace this entry.
  EXPECT_FALSE(CommitPut(deposed, "a", "1").IsOk());
  scheduler_.RunFor(20s);
  ASSERT_OK(CommitPut(WaitForPrimary(), "b", "1"));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(voter, "b"), "1");
}

TEST_F(RebuildTest, RemovesADamagedEngineBeforeTheSeedOnlyIfSpaceRequiresIt) {
  const size_t receiver = (StartGroupWithSlowSeeds(4) + 1) % 4;
  RestartWithDamagedEngine(receiver);
  scheduler_.RunFor(2s);
  EXPECT_TRUE(HasFile(receiver, "engine"));
  GetFileSystem(receiver).SetAvailableBytes(options_.minimum_free_space_bytes);
  scheduler_.RunFor(2s);
  EXPECT_FALSE(HasFile(receiver, "engine") || HasFile(receiver, "discarded"));
  CutPower(receiver);
  ASSERT_OK(OpenNode(receiver));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(receiver, "a"), "1");
}

class EngineDiscardTest : public RebuildTest, public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(Rebuild, EngineDiscardTest, testing::Values(3, 4));

TEST_P(EngineDiscardTest, StoppedVoterBlocksTheDiscardUnlessTwoIntactEnginesRemain) {
  const size_t voter_count = GetParam();
  const size_t primary = StartGroupWithSlowSeeds(voter_count);
  const size_t receiver = (primary + 1) % voter_count;
  KillNode((primary + 2) % voter_count);
  GetFileSystem(receiver).SetAvailableBytes(options_.minimum_free_space_bytes);
  RestartWithDamagedEngine(receiver);
  EXPECT_EQ(RunUntil([&] { return !HasFile(receiver, "engine"); }), voter_count == 4);
  EXPECT_EQ(RunUntil([&] { return GetNode(receiver).GetReadView() != nullptr; }), voter_count == 4);
}

TEST_P(EngineDiscardTest, EngineBehindTheLogStartDoesNotPermitTheDiscard) {
  const size_t voter_count = GetParam();
  const size_t primary = StartGroupWithSlowSeeds(voter_count);
  const size_t receiver = (primary + 1) % voter_count;
  const size_t outdated = (primary + 2) % voter_count;
  network_.BlockLink(GetAddress(primary), GetAddress(outdated));
  PurgeThrough(primary, GetStatus(primary).last_log_index + 1);
  GetFileSystem(receiver).SetAvailableBytes(options_.minimum_free_space_bytes);
  RestartWithDamagedEngine(receiver);
  EXPECT_EQ(RunUntil([&] { return !HasFile(receiver, "engine"); }), voter_count == 4);
}

TEST_P(EngineDiscardTest, DamagedEngineDoesNotPermitTheDiscard) {
  const size_t voter_count = GetParam();
  const size_t primary = StartGroupWithSlowSeeds(voter_count);
  const size_t receiver = (primary + 1) % voter_count;
  RestartWithDamagedEngine((primary + 2) % voter_count);
  GetFileSystem(receiver).SetAvailableBytes(options_.minimum_free_space_bytes);
  RestartWithDamagedEngine(receiver);
  EXPECT_EQ(scheduler_.RunUntil([&] { return !HasFile(receiver, "engine"); }, 5s),
            voter_count == 4);
  EXPECT_TRUE(
      scheduler_.RunUntil([&] { return GetStatus(receiver).statistics.seed_count == 1; }, 90s));
}

TEST_F(RebuildTest, DiscardsDamagedEngineIfDownloadFillsVolumeBetweenMaintenanceTicks) {
  const size_t primary = StartGroup(4);
  ASSERT_OK(CommitPut(primary, "a", "1"));
  ASSERT_TRUE(WaitUntilConverged());
  const size_t receiver = (primary + 1) % 4;
  ASSERT_OK(GetNode(receiver).Shutdown());
  KillNode(receiver);
  DamageFile(receiver, "engine/image");
  GetFileSystem(receiver).SetAvailableBytes(options_.minimum_free_space_bytes);
  GetFileSystem(receiver).SetFaultInjector([](FileOperation operation, const std::string& path) {
    return operation == FileOperation::kWrite && path.find("/seed/") != std::string::npos ? ENOSPC
                                                                                          : 0;
  });
  ASSERT_OK(OpenNode(receiver));
  ASSERT_TRUE(RunUntil([&] { return !HasFile(receiver, "engine"); }));
  GetFileSystem(receiver).SetFaultInjector(nullptr);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(receiver, "a"), "1");
}

TEST_F(RebuildTest, NodesWithoutSpaceDiscardTheirDamagedEnginesOneAtATime) {
  const size_t primary = StartGroupWithSlowSeeds(4);
  const std::array damaged = {(primary + 1) % 4, (primary + 2) % 4};
  const size_t stopped = (primary + 3) % 4;
  KillNode(stopped);
  for (const size_t index : damaged) {
    KillNode(index);
    DamageFile(index, "engine/image");
    GetFileSystem(index).SetAvailableBytes(options_.minimum_free_space_bytes);
    ASSERT_OK(OpenNode(index));
  }
  const auto count_engines = [&] {
    return HasFile(damaged[0], "engine") + HasFile(damaged[1], "engine");
  };
  // The stopped voter could be the one without an engine.
  EXPECT_FALSE(RunUntil([&] { return count_engines() < 2; }));

  ASSERT_OK(OpenNode(stopped));
  int minimum_engine_count = 2;
  EXPECT_TRUE(scheduler_.RunUntil(
      [&] {
        minimum_engine_count = std::min(minimum_engine_count, count_engines());
        return GetNode(damaged[0]).GetReadView() && GetNode(damaged[1]).GetReadView();
      },
      90s));
  EXPECT_EQ(minimum_engine_count, 1);
}

TEST_F(RebuildTest, APrimaryWhoseScrubFindsDamageStepsDownAndIsSeeded) {
  options_.scrub_interval = 1s;
  const size_t damaged = StartGroupWithSlowSeeds(4);
  DamageFile(damaged, "engine/image");
  ASSERT_TRUE(RunUntil([&] { return GetStatus(damaged).role == NodeRole::kUnavailable; }));
  EXPECT_THAT(GetStatus(damaged).damage.engine_damage, testing::HasSubstr("engine/image"));
  const Status export_status = RunRequest([&](StatusCallback callback) {
    GetNode(damaged).ExportCheckpoint([callback = std::move(callback)](const auto& result) mutable {
      callback(result.GetStatus());
    });
  });
  EXPECT_EQ(export_status.GetCode(), StatusCode::kDataCorrupted);
  EXPECT_NE(WaitForPrimary(), damaged);

  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(GetStatus(damaged).damage.engine_damage, "");
  EXPECT_OK(StopAndVerify(damaged));
}

TEST_F(RebuildTest, ServesWithKnownDamageIfNoPeerOffersASeed) {
  StartGroupWithSlowSeeds(3);
  for (size_t index = 0; index < 3; ++index) {
    KillNode(index);
    ASSERT_OK(DataDirectory(GetFileSystem(index), kDirectory)
                  .WriteAdvisoryFile(AdvisoryFile::kEngineDamage, "checksum mismatch"));
    ASSERT_OK(OpenNode(index));
  }
  EXPECT_EQ(ReadValue(WaitForPrimary(), "a"), "1");
}

TEST_F(RebuildTest, ATransientReadErrorOnAnyNumberOfNodesNeedsNoSeedAndNoScrub) {
  options_.scrub_bytes_per_second = 1;
  StartGroupWithSlowSeeds(4);
  for (const size_t node_count : {1, 4}) {
    SCOPED_TRACE(node_count);
    for (size_t index = 0; index < node_count; ++index) {
      KillNode(index);
      GetFileSystem(index).SetFaultInjector([](FileOperation operation, const std::string& path) {
        return operation == FileOperation::kRead && path.ends_with("engine/image") ? EIO : 0;
      });
      ASSERT_OK(OpenNode(index));
    }
    scheduler_.RunFor(4s);
    EXPECT_EQ(GetStatus(0).seed_progress.has_value(), node_count == 1);
    for (size_t index = 0; index < node_count; ++index) {
      EXPECT_THAT(GetStatus(index).damage.engine_damage, testing::HasSubstr("engine/image"));
      GetFileSystem(index).SetFaultInjector(nullptr);
    }

    scheduler_.RunFor(10s);
    for (size_t index = 0; index < node_count; ++index) {
      EXPECT_EQ(ReadValue(index, "a"), "1");
      const CommitNodeStatus status = GetStatus(index);
      EXPECT_EQ(status.damage.engine_damage, "");
      EXPECT_FALSE(status.seed_progress.has_value());
      EXPECT_FALSE(status.is_rebuilding);
      EXPECT_EQ(status.statistics.seed_count, 0);
      EXPECT_FALSE(HasFile(index, "engine_damage"));
    }
  }
}

TEST_F(RebuildTest, SegmentIsPurgedOnlyIfItIsStillUnreadableAfterARecovery) {
  options_.log_retention = 1h;
  options_.engine_sync_interval = 1s;
  options_.scrub_bytes_per_second = 1;
  StartGroup(3);
  for (const bool is_permanent : {false, true}) {
    SCOPED_TRACE(is_permanent);
    const size_t primary = WaitForPrimary();
    const size_t receiver = (primary + 1) % 3;
    KillNode(receiver);
    const std::string padding(options_.log_segment_size_bytes, 'p');
    ASSERT_OK(CommitPut(primary, "padding", padding));
    auto names = GetValueOrAbort(GetFileSystem(primary).ListDirectory("/data/log"));
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(".log"); });
    for (int count = 0; count < 2; ++count) ASSERT_OK(CommitPut(primary, "padding", padding));
    scheduler_.RunFor(3s);
    KillNode((primary + 2) % 3);
    KillNode(primary);  // Empties its cache of entries.
    ASSERT_OK(OpenNode(primary));
    GetFileSystem(primary).SetFaultInjector(
        [name = std::ranges::max(names)](FileOperation operation, const std::string& path) {
          return operation == FileOperation::kRead && path.ends_with(name) ? EIO : 0;
        });
    ASSERT_OK(OpenNode(receiver));
    for (const size_t index : {primary, receiver}) ConfirmNode(index);
    ASSERT_TRUE(RunUntil([&] { return GetStatus(primary).statistics.reopen_count > 0; }));
    if (!is_permanent) GetFileSystem(primary).SetFaultInjector(nullptr);
    ConfirmNode(primary);
    scheduler_.RunFor(15s);

    EXPECT_EQ(GetStatus(receiver).statistics.seed_count, is_permanent ? 1 : 0);
    ASSERT_OK(OpenNode((primary + 2) % 3));
    ASSERT_TRUE(WaitUntilConverged());
  }
}

TEST_F(RebuildTest, ReplicasRetainTheLogOfAnAbsentMemberUntilItReturns) {
  options_.log_retention = 1s;
  options_.retains_log_for_absent_members = true;
  const size_t primary = StartGroup(4);
  const size_t absent_member = (primary + 1) % 4;
  const size_t replica = (primary + 2) % 4;
  const LogIndex needed_index = GetStatus(absent_member).last_log_index + 1;
  KillNode(absent_member);
  for (int count = 0; count < 4; ++count)
    ASSERT_OK(CommitPut(primary, "padding", std::string(options_.log_segment_size_bytes, 'p')));
  scheduler_.RunFor(20s);
  EXPECT_LE(GetStatus(replica).first_log_index, needed_index);

  ASSERT_OK(OpenNode(absent_member));
  EXPECT_TRUE(RunUntil([&] { return GetStatus(replica).first_log_index > needed_index; }));
}

TEST_F(RebuildTest, RestartedReceiverWaitsForItsDonorForHalfTheCopyDuration) {
  options_.engine_sync_interval = 1s;
  options_.seed_bytes_per_second = 50'000;
  const size_t primary = StartGroup(5);
  ASSERT_OK(CommitPut(primary, "large", std::string(5'000'000, 'x')));
  scheduler_.RunFor(3s);
  const size_t receiver = (primary + 1) % 5;
  RestartWithDamagedEngine(receiver);
  scheduler_.RunFor(70s);
  const std::string donor_address = GetStatus(receiver).seed_progress.value().donor_address;
  const size_t donor = donor_address.back() - '0';
  KillNode(donor);
  KillNode(receiver);
  ASSERT_OK(OpenNode(receiver));
  scheduler_.RunFor(30s);
  ASSERT_OK(OpenNode(donor));
  scheduler_.RunFor(30s);  // A call to the stopped donor ends only with its timeout.

  ASSERT_TRUE(RunUntil([&] { return GetStatus(receiver).seed_progress.has_value(); }));
  EXPECT_EQ(GetStatus(receiver).seed_progress->donor_address, donor_address);
}

TEST_F(RebuildTest, RecoveryRepairsEachStateFile) {
  StartGroupWithSlowSeeds(4);
  for (const char* name : {"identity", "durable_point", "raft_state", "log/manifest"}) {
    SCOPED_TRACE(name);
    const size_t damaged = WaitForPrimary();
    ASSERT_OK(CommitPut(damaged, "a", name));
    KillNode(damaged);
    DamageFile(damaged, name);
    EXPECT_EQ(StopAndVerify(damaged).GetCode(), StatusCode::kDataCorrupted);
    ASSERT_OK(OpenNode(damaged));
    ASSERT_TRUE(WaitUntilConverged());
    EXPECT_EQ(ReadValue(damaged, "a"), name);
    EXPECT_EQ(GetStatus(damaged).damage.damaged_file_count, 1);
    EXPECT_OK(StopAndVerify(damaged));
    ASSERT_OK(OpenNode(damaged));
  }
}

TEST_F(RebuildTest, CommitsWithOneStoppedVoterAndOneDamagedEndMarker) {
  const size_t primary = StartGroup(4);
  const size_t damaged = (primary + 1) % 4;
  ASSERT_OK(CommitPut(primary, "a", "1"));
  KillNode(primary);
  KillNode(damaged);
  DamageFile(damaged, "log/end_marker");
  ASSERT_OK(OpenNode(damaged));
  ASSERT_TRUE(RunUntil([&] { return GetNode(damaged).GetReadView() != nullptr; }));
  EXPECT_EQ(ReadValue(damaged, "a"), "1");
  EXPECT_OK(CommitPut(WaitForPrimary(), "a", "2"));
}

TEST_F(RebuildTest, TheScrubRepairsTheStateFilesAndStagedFilesOfTheOnlyNode) {
  options_.scrub_interval = 1s;
  StartGroup(1);
  const Result<LargeWriteId> id = StageLargeWrite(0, {MakePut("a", "1")});
  ASSERT_OK(Commit(0, {.type = RecordType::kPrepare, .gid = "g", .large_write_id = *id}));
  scheduler_.RunFor(2 * options_.engine_sync_interval);
  const std::string staged_name = fmt::format("engine/staged-{}-{}-0", id->epoch, id->index);
  for (const char* name :
       {"identity", "durable_point.copy", "raft_state", "log/manifest", staged_name.c_str()}) {
    DamageFile(0, name);
  }
  scheduler_.RunFor(5s);
  EXPECT_EQ(GetStatus(0).damage.damaged_file_count, 5);
  EXPECT_EQ(GetStatus(0).statistics.reopen_count, 0);
  EXPECT_OK(StopAndVerify(0));
}

TEST_F(RebuildTest, ACommitBuildsItsDamagedStagedFilesAgain) {
  StartGroup(1);
  const Result<LargeWriteId> id = StageLargeWrite(0, {MakePut("a", "1")});
  DamageFile(0, fmt::format("engine/staged-{}-{}-0", id->epoch, id->index));
  ASSERT_OK(Commit(0, {.large_write_id = *id}));
  EXPECT_EQ(ReadValue(0, "a"), "1");
  EXPECT_EQ(GetStatus(0).damage.damaged_file_count, 1);
}

}  // namespace
}  // namespace tallydb

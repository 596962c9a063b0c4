#include <gmock/gmock.h>

#include <cerrno>

#include "commit/storage/verification.h"
#include "commit/testing/simulated_group.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

using PipelineTest = SimulatedGroupTest;

class RecordingListener final : public CommitListener {
 public:
  void HandleRoleChange(NodeRole role, Epoch) override { roles.push_back(role); }
  void HandlePublication(LogIndex applied_index) override {
    if (roles.back() == NodeRole::kPrimary) acknowledged_index = applied_index;
  }

  std::vector<NodeRole> roles;
  LogIndex acknowledged_index{};
};

TEST_F(PipelineTest, ReplicatesACommitToEveryNode) {
  const size_t primary = StartGroup(4);
  ASSERT_OK(CommitPut(primary, "account", "100"));
  EXPECT_EQ(ReadValue(primary, "account"), "100");
  ASSERT_TRUE(WaitUntilConverged());
  for (size_t index = 0; index < 4; ++index) EXPECT_EQ(ReadValue(index, "account"), "100");
}

TEST_F(PipelineTest, RefusesRecordsOnAReplicaAndInAnotherEpoch) {
  const size_t primary = StartGroup(4);
  EXPECT_EQ(Sequence((primary + 1) % 4, {}).GetStatus().GetCode(), StatusCode::kConnectionFailure);
  EXPECT_EQ(GetNode(primary).Sequence(Epoch{1}, {}).GetStatus().GetCode(),
            StatusCode::kConnectionFailure);
}

TEST_F(PipelineTest, GroupsWaitingRecordsAndWritesASharedKeyOnce) {
  const size_t primary = StartGroup(1);
  const CommitNodeStatus before = GetStatus(primary);
  for (int count = 0; count < 99; ++count) {
    ASSERT_TRUE(Sequence(primary, {.mutation_list = MakePut("merchant", "old")}).IsOk());
  }
  ASSERT_OK(CommitPut(primary, "merchant", "new"));
  const CommitNodeStatus after = GetStatus(primary);
  EXPECT_EQ(after.last_log_index, before.last_log_index + 1);
  EXPECT_EQ(after.statistics.applied_mutation_count, before.statistics.applied_mutation_count + 1);
  EXPECT_EQ(ReadValue(primary, "merchant"), "new");
}

TEST_F(PipelineTest, PublishesOnlyWholeEntriesWithParallelWorkers) {
  constexpr int kKeyCount = 64;
  const size_t primary = StartGroup(4);
  int torn_view_count = 0;
  for (int round = 0; round < 30; ++round) {
    std::string mutation_list;
    for (int key = 0; key < kKeyCount; ++key) {
      mutation_list += MakePut(std::to_string(key), std::to_string(round));
    }
    ASSERT_TRUE(Sequence(primary, {.mutation_list = mutation_list}).IsOk());
    scheduler_.RunUntil(
        [&] {
          for (size_t index = 0; index < 4; ++index) {
            torn_view_count += ReadValue(index, "0") != ReadValue(index, "9");
          }
          return false;
        },
        1500us);
  }
  ASSERT_TRUE(RunUntil([&] { return ReadValue((primary + 1) % 4, "63") == "29"; }));
  EXPECT_EQ(torn_view_count, 0);
}

TEST_F(PipelineTest, AdvancesTheCatalogIndexOnlyForCatalogWrites) {
  const size_t primary = StartGroup(1);
  const LogIndex initial_index = GetNode(primary).GetReadView()->catalog_index;
  ASSERT_OK(CommitPut(primary, "account", "1"));
  EXPECT_EQ(GetNode(primary).GetReadView()->catalog_index, initial_index);
  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, MakeKey(kCatalogKeyspace, "table"), "x"});
  ASSERT_OK(Commit(primary, {.mutation_list = mutation_list}));
  EXPECT_EQ(GetNode(primary).GetReadView()->catalog_index, GetStatus(primary).applied_index);
}

TEST_F(PipelineTest, NeverAcknowledgesAnEntryThatAnotherPrimaryReplaces) {
  const size_t old_primary = StartGroup(4);
  RecordingListener listener;
  GetNode(old_primary).SetListener(&listener);
  const Epoch old_epoch = GetStatus(old_primary).epoch;
  network_.IsolateAddress(GetAddress(old_primary));
  const Result<LogIndex> lost_index =
      Sequence(old_primary, {.mutation_list = MakePut("a", "lost")});
  const Status confirmation = RunRequest([&](StatusCallback callback) {
    GetNode(old_primary).ConfirmEpoch(old_epoch, std::move(callback));
  });
  EXPECT_EQ(confirmation.GetCode(), StatusCode::kConnectionFailure);
  EXPECT_FALSE(GetNode(old_primary).HasLease(old_epoch));

  ASSERT_OK(CommitPut(WaitForPrimary(), "b", "kept"));
  network_.HealLinks();
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_LT(listener.acknowledged_index, *lost_index);
  EXPECT_THAT(listener.roles, testing::Contains(NodeRole::kReplica));
  EXPECT_EQ(ReadValue(old_primary, "a"), std::nullopt);
  EXPECT_EQ(ReadValue(old_primary, "b"), "kept");
  GetNode(old_primary).SetListener(nullptr);
}

TEST_F(PipelineTest, ConfirmsTheEpochAndHoldsALeaseWithAMajority) {
  options_.read_lease = true;
  const size_t primary = StartGroup(4);
  KillNode((primary + 1) % 4);
  scheduler_.RunFor(5s);
  const Epoch epoch = GetStatus(primary).epoch;
  EXPECT_OK(RunRequest(
      [&](StatusCallback callback) { GetNode(primary).ConfirmEpoch(epoch, std::move(callback)); }));
  EXPECT_TRUE(GetNode(primary).HasLease(epoch));
}

TEST_F(PipelineTest, ViewsHaveTheEpochOfTheirLastEntry) {
  const Epoch epoch = GetStatus(StartGroup(4)).epoch;
  scheduler_.RunFor(5s);
  for (size_t index = 0; index < 4; ++index)
    EXPECT_EQ(GetNode(index).GetReadView()->applied_epoch, epoch);
}

TEST_F(PipelineTest, HoldsNoClockLeaseByDefault) {
  const size_t primary = StartGroup(4);
  EXPECT_FALSE(GetNode(primary).HasLease(GetStatus(primary).epoch));
}

TEST_F(PipelineTest, OnlyVoterNeedsNoConfirmation) {
  const size_t primary = StartGroup(1);
  EXPECT_TRUE(GetNode(primary).HasLease(GetStatus(primary).epoch));
}

TEST_F(PipelineTest, StopsAfterASyncFailureAndRecoversByItself) {
  const size_t primary = StartGroup(1);
  ASSERT_OK(CommitPut(primary, "before", "1"));
  GetFileSystem(primary).SetFaultInjector([](FileOperation operation, const std::string&) {
    return operation == FileOperation::kSync ? EIO : 0;
  });
  EXPECT_EQ(CommitPut(primary, "during", "2").GetCode(), StatusCode::kTransactionResolutionUnknown);
  scheduler_.RunFor(5s);
  EXPECT_EQ(GetNode(primary).GetReadView(), nullptr);
  EXPECT_NE(GetStatus(primary).last_error, "");

  GetFileSystem(primary).SetFaultInjector(nullptr);
  ASSERT_OK(CommitPut(WaitForPrimary(), "after", "3"));
  EXPECT_EQ(ReadValue(primary, "before"), "1");
  EXPECT_EQ(GetStatus(primary).last_error, "");
}

TEST_F(PipelineTest, ServesReadsAfterAFailedDiskProbeAndRecoversAtTheNextWrite) {
  const size_t primary = StartGroup(4);
  ASSERT_OK(CommitPut(primary, "before", "1"));
  scheduler_.RunFor(2s);
  for (size_t index = 0; index < 4; ++index) {
    GetFileSystem(index).SetFaultInjector([](FileOperation operation, const std::string& path) {
      return operation == FileOperation::kWrite && path.ends_with("end_marker") ? ENOSPC : 0;
    });
  }
  scheduler_.RunFor(20s);
  ASSERT_EQ(GetStatus(primary).role, NodeRole::kPrimary);
  for (size_t index = 0; index < 4; ++index) {
    ASSERT_TRUE(GetStatus(index).is_disk_stalled);
    EXPECT_EQ(ReadValue(index, "before"), "1");
    GetFileSystem(index).SetFaultInjector(nullptr);
  }
  EXPECT_FALSE(CommitPut(primary, "first", "2").IsOk());
  scheduler_.RunFor(10s);
  ASSERT_OK(CommitPut(WaitForPrimary(), "after", "3"));
  ASSERT_TRUE(WaitUntilConverged());
  for (size_t index = 0; index < 4; ++index) EXPECT_FALSE(GetStatus(index).is_disk_stalled);
}

TEST_F(PipelineTest, StepsDownWhileItsDiskHangs) {
  for (const char* executor_name : {"prepare", "log-write", "end-marker", "apply"}) {
    const size_t old_primary = machines_.empty() ? StartGroup(4) : WaitForPrimary();
    machines_[old_primary].process->StallExecutor(executor_name, 20s);
    ASSERT_TRUE(Sequence(old_primary, {.mutation_list = MakePut("a", "1")}).IsOk());
    ASSERT_TRUE(
        scheduler_.RunUntil([&] { return GetStatus(old_primary).role != NodeRole::kPrimary; }, 10s))
        << executor_name;
    const size_t new_primary = WaitForPrimary();
    EXPECT_NE(new_primary, old_primary);
    EXPECT_OK(CommitPut(new_primary, "b", "2"));
    ASSERT_TRUE(WaitUntilConverged());
    scheduler_.RunFor(20s);
  }
}

TEST_F(PipelineTest, PublishesOnlyWhatTheDurableEndMarkerCovers) {
  const size_t primary = StartGroup(1);
  const LogIndex initial_index = GetStatus(primary).last_log_index;
  machines_[primary].process->StallExecutor("end-marker", 1s);
  for (const char* key : {"a", "b"}) {
    ASSERT_TRUE(Sequence(primary, {.mutation_list = MakePut(key, "1")}).IsOk());
    scheduler_.RunFor(100ms);
  }
  ASSERT_TRUE(Sequence(primary, {.mutation_list = MakePut("c", "1")}).IsOk());
  scheduler_.RunFor(100ms);
  EXPECT_EQ(GetStatus(primary).last_log_index, initial_index + 2);
  EXPECT_EQ(GetStatus(primary).commit_index, initial_index);

  ASSERT_OK(CommitPut(primary, "d", "1"));
  ASSERT_OK(CommitPut(primary, "e", "1"));
  const auto disk = GetFileSystem(primary).Clone();
  disk->LosePower(PowerLossMode::kDropUnsynced);
  const auto marker = Log::ReadEndMarker(*disk, JoinPath(options_.data_directory, "log"));
  EXPECT_EQ(marker.value().last_position.index, GetStatus(primary).commit_index);
}

TEST_F(PipelineTest, RefusesCommitsButNotDecisionsWhileSpaceIsLow) {
  const size_t primary = StartGroup(1);
  GetFileSystem(primary).SetAvailableBytes(options_.minimum_free_space_bytes - 1);
  ASSERT_TRUE(RunUntil([&] { return GetStatus(primary).is_disk_space_low; }));
  EXPECT_EQ(CommitPut(primary, "a", "1").GetCode(), StatusCode::kDiskFull);
  EXPECT_OK(Commit(primary, {RecordType::kCommitPrepared, "gid", MakePut("b", "2")}));

  GetFileSystem(primary).SetAvailableBytes(options_.minimum_free_space_bytes * 2);
  ASSERT_TRUE(RunUntil([&] { return !GetStatus(primary).is_disk_space_low; }));
  EXPECT_OK(CommitPut(primary, "a", "1"));
}

TEST_F(PipelineTest, DeletionsBetweenTwoSpaceChecksLeaveTheSpaceOfTheirFlush) {
  options_.minimum_free_space_bytes = 4 << 20;
  const size_t primary = StartGroup(1);
  GetFileSystem(primary).SetAvailableBytes(2 << 20);
  ASSERT_TRUE(RunUntil([&] { return GetStatus(primary).is_disk_space_low; }));
  const std::string key = MakeKey(kFirstUserKeyspace, std::string(1000, 'k'));
  for (int count = 0; count < 2000; ++count)
    ASSERT_FALSE(Sequence(primary, {.mutation_list = MakePut("a", key)}).IsOk());
  std::string deletion;
  AppendMutation(deletion, {MutationType::kDelete, key});
  int deletion_count = 0;
  while (deletion_count < 2000 && Sequence(primary, {.mutation_list = deletion}).IsOk())
    ++deletion_count;
  EXPECT_GT(deletion_count, 300);
  EXPECT_LT(deletion_count, 700);
  scheduler_.RunFor(2s);
  EXPECT_OK(Commit(primary, {.mutation_list = deletion}));
}

TEST_F(PipelineTest, DeletionsBetweenTwoSpaceChecksLeaveSpaceOnTheReplicasOfTheMajority) {
  options_.minimum_free_space_bytes = 4 << 20;
  const size_t primary = StartGroup(4);
  for (const size_t offset : {1, 2})
    GetFileSystem((primary + offset) % 4).SetAvailableBytes(2 << 20);
  scheduler_.RunFor(2s);
  std::string deletion;
  AppendMutation(deletion,
                 {MutationType::kDelete, MakeKey(kFirstUserKeyspace, std::string(1000, 'k'))});
  std::string deletions;
  for (int count = 0; count < 200; ++count) deletions += deletion;
  int commit_count = 0;
  while (commit_count < 10 && Commit(primary, {.mutation_list = deletions}).IsOk()) ++commit_count;
  EXPECT_GE(commit_count, 2);
  EXPECT_LT(commit_count, 7);
  scheduler_.RunFor(2s);
  EXPECT_OK(Commit(primary, {.mutation_list = deletions}));
}

TEST_F(PipelineTest, AcceptsTheRecordsThatPrecedeADropWhileSpaceIsLow) {
  const size_t primary = StartGroup(1);
  GetFileSystem(primary).SetAvailableBytes(options_.minimum_free_space_bytes - 1);
  ASSERT_TRUE(RunUntil([&] { return GetStatus(primary).is_disk_space_low; }));
  for (const KeyspaceId keyspace : {kCounterKeyspace, kCatalogKeyspace}) {
    std::string mutation_list;
    AppendMutation(mutation_list, {MutationType::kPut, MakeKey(keyspace, "a"), "1"});
    EXPECT_OK(Commit(primary, {.mutation_list = mutation_list}));
    EXPECT_EQ(Commit(primary, {.mutation_list = mutation_list + MakePut("a", "1")}).GetCode(),
              StatusCode::kDiskFull);
  }
}

TEST_F(PipelineTest, LimitsTheRowsThatDropsPutWhileSpaceIsLow) {
  const size_t primary = StartGroup(1);
  const auto set_available_bytes = [&](uint64_t available_bytes) {
    GetFileSystem(primary).SetAvailableBytes(available_bytes);
    scheduler_.RunFor(2s);
  };
  const auto commit_drop = [&](size_t value_size_bytes) {
    std::string mutation_list;
    AppendMutation(mutation_list, {MutationType::kDropKeyspace, MakeKey(kFirstUserKeyspace)});
    if (value_size_bytes > 0) mutation_list += MakePut("a", std::string(value_size_bytes, 'x'));
    return Commit(primary, {.mutation_list = mutation_list});
  };
  set_available_bytes(options_.minimum_free_space_bytes / 5);
  EXPECT_OK(commit_drop(1000));
  EXPECT_EQ(commit_drop(100'000).GetCode(), StatusCode::kDiskFull);
  uint64_t put_bytes = 0;
  const uint64_t limit_bytes = std::max<uint64_t>(options_.minimum_free_space_bytes / 32, 1 << 20);
  while (put_bytes <= limit_bytes && commit_drop(60'000).IsOk()) put_bytes += 60'000;
  EXPECT_LE(put_bytes, limit_bytes);
  EXPECT_OK(commit_drop(0));

  set_available_bytes(options_.minimum_free_space_bytes * 2);
  EXPECT_OK(commit_drop(100'000));
  set_available_bytes(options_.minimum_free_space_bytes - 1);
  EXPECT_OK(commit_drop(60'000));
}

TEST_F(PipelineTest, RefusesCommitsWhileTheMajorityNeedsAReplicaWithLowSpace) {
  const size_t primary = StartGroup(4);
  const auto set_available_bytes = [&](size_t offset, uint64_t available_bytes) {
    GetFileSystem((primary + offset) % 4).SetAvailableBytes(available_bytes);
    scheduler_.RunFor(2s);
  };
  const auto commit_mutation = [&](MutationType type, std::string_view key) {
    std::string mutation_list;
    AppendMutation(mutation_list, {type, MakeKey(kFirstUserKeyspace, key)});
    return Commit(primary, {.mutation_list = mutation_list});
  };
  set_available_bytes(1, options_.minimum_free_space_bytes / 5);
  EXPECT_OK(CommitPut(primary, "a", "1"));
  set_available_bytes(2, options_.minimum_free_space_bytes - 1);
  EXPECT_EQ(CommitPut(primary, "a", "2").GetCode(), StatusCode::kDiskFull);
  EXPECT_OK(commit_mutation(MutationType::kDelete, "a"));
  set_available_bytes(2, options_.minimum_free_space_bytes / 5);
  EXPECT_EQ(commit_mutation(MutationType::kDelete, "a").GetCode(), StatusCode::kDiskFull);
  EXPECT_OK(commit_mutation(MutationType::kDropKeyspace, ""));
  set_available_bytes(2, options_.minimum_free_space_bytes * 2);
  EXPECT_OK(CommitPut(primary, "a", "3"));

  network_.IsolateAddress(GetAddress((primary + 3) % 4));
  scheduler_.RunFor(2s);
  EXPECT_EQ(CommitPut(primary, "a", "4").GetCode(), StatusCode::kDiskFull);
}

TEST_F(PipelineTest, ReleasesTheSnapshotOfAnIdleNodeWhileSpaceIsLow) {
  const size_t primary = StartGroup(1);
  ASSERT_OK(CommitPut(primary, "a", "1"));
  const std::weak_ptr<const EngineSnapshot> snapshot = GetNode(primary).GetReadView()->snapshot;
  GetFileSystem(primary).SetAvailableBytes(options_.minimum_free_space_bytes - 1);
  EXPECT_TRUE(RunUntil([&] { return snapshot.expired(); }));
  EXPECT_EQ(ReadValue(primary, "a"), "1");
}

TEST_F(PipelineTest, ThrottlesForALaggingMajorityButNotForOneReplica) {
  const size_t primary = StartGroup(4);
  const auto is_throttled = [&] { return GetNode(primary).IsThrottled(); };
  machines_[(primary + 1) % 4].process->StallExecutor("apply", 4s);
  ASSERT_OK(CommitPut(primary, "a", "1"));
  EXPECT_FALSE(scheduler_.RunUntil(is_throttled, 1s));

  machines_[(primary + 2) % 4].process->StallExecutor("apply", 2s);
  ASSERT_OK(CommitPut(primary, "a", "2"));
  EXPECT_TRUE(scheduler_.RunUntil(is_throttled, 1s));
  EXPECT_OK(RunRequest([&](StatusCallback callback) {
    GetNode(primary).NotifyWhenUnthrottled(GetStatus(primary).epoch, std::move(callback));
  }));
  EXPECT_FALSE(is_throttled());
}

TEST_F(PipelineTest, ThrottlesWhileTooManyBytesAreUnpublished) {
  options_.log_cache_size_bytes = 1000;
  const size_t primary = StartGroup(4);
  ASSERT_TRUE(Sequence(primary, {.mutation_list = MakePut("a", std::string(2000, 'x'))}).IsOk());
  EXPECT_TRUE(GetNode(primary).IsThrottled());
  EXPECT_TRUE(RunUntil([&] { return !GetNode(primary).IsThrottled(); }));
  EXPECT_EQ(ReadValue(primary, "a"), std::string(2000, 'x'));
}

TEST_F(PipelineTest, GivesEachNodeTheSameViewAtAComparisonPoint) {
  const size_t primary = StartGroup(4);
  ASSERT_TRUE(Sequence(primary, {.mutation_list = MakePut("a", "before")}).IsOk());
  const Result<LogIndex> point = GetNode(primary).LogComparisonPoint();
  ASSERT_OK(CommitPut(primary, "b", "after"));
  ASSERT_TRUE(WaitUntilConverged());
  std::vector<KeyspaceChecksum> checksums;
  for (size_t index = 0; index < 4; ++index) {
    const Result<std::shared_ptr<const ReadView>> view = GetNode(index).GetComparisonView(*point);
    ASSERT_OK(view.GetStatus());
    checksums.push_back(ComputeKeyspaceChecksums(*(*view)->snapshot)->at(kFirstUserKeyspace));
  }
  EXPECT_EQ(checksums.front().row_count, 1);
  EXPECT_THAT(checksums, testing::Each(checksums.front()));
}

TEST_F(PipelineTest, KeepsTheLogBeyondThePurgeLimit) {
  options_.log_retention = 0s;
  options_.initial_purge_limit = LogIndex{};
  const size_t primary = StartGroup(1);
  PurgeThrough(primary, LogIndex{});
  scheduler_.RunFor(5s);
  EXPECT_EQ(GetStatus(primary).first_log_index, LogIndex{1});
  GetNode(primary).SetPurgeLimit(GetStatus(primary).last_log_index);
  EXPECT_TRUE(RunUntil([&] { return GetStatus(primary).first_log_index > LogIndex{3}; }));
}

TEST_F(PipelineTest, PurgesBySizeBeforeTheRetentionTime) {
  options_.log_retention = 1h;
  options_.log_retention_size_bytes = 2 * options_.log_segment_size_bytes;
  const size_t primary = StartGroup(1);
  PurgeThrough(primary, LogIndex{3});
  const CommitNodeStatus status = GetStatus(primary);
  EXPECT_LE(status.first_log_index, status.engine_durable_index + 1);
}

}  // namespace
}  // namespace tallydb

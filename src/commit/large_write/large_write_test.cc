#include <gmock/gmock.h>

#include "commit/large_write/chunk_codec.h"
#include "commit/large_write/large_write_rows.h"
#include "commit/storage/offline_log.h"
#include "commit/storage/verification.h"
#include "commit/testing/simulated_group.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

class LargeWriteTest : public SimulatedGroupTest {
 protected:
  LargeWriteId StageTwoChunks(size_t primary) {
    const Result<LargeWriteId> id = StageLargeWrite(
        primary, {MakePut("a", "large") + MakePut("b", "large"), MakePut("c", "large")});
    CHECK(id.IsOk(), "{}", id.GetStatus().ToString());
    return *id;
  }

  Status WaitForAdmission(size_t primary, LargeWriteId id) {
    return RunRequest([&](StatusCallback callback) {
      GetNode(primary).FlushBeforeLargeCommit(id, std::move(callback));
    });
  }

  // Commits once more first, because the view of an entry is taken before its collection.
  size_t CountStagedRows(size_t index) {
    EXPECT_OK(CommitPut(WaitForPrimary(), "other", "1"));
    EXPECT_TRUE(WaitUntilConverged());
    const std::shared_ptr<const ReadView> view = GetNode(index).GetReadView();
    const auto cursor =
        view->snapshot->OpenCursor(MakeKeyspaceRange(kChunkKeyspace), ScanDirection::kForward);
    size_t row_count = 0;
    while (*cursor->Advance(ReadTier::kAllowDisk) == ReadOutcome::kFound) ++row_count;
    return row_count;
  }
};

TEST_F(LargeWriteTest, BecomesVisibleAtomicallyWithItsCommitRecord) {
  const size_t primary = StartGroup(4);
  const LargeWriteId id = StageTwoChunks(primary);
  EXPECT_EQ(ReadValue(primary, "a"), std::nullopt);
  ASSERT_TRUE(Sequence(primary, {.mutation_list = MakePut("a", "earlier")}).IsOk());
  ASSERT_TRUE(
      Sequence(primary, {.mutation_list = MakePut("d", "small"), .large_write_id = id}).IsOk());
  ASSERT_OK(CommitPut(primary, "b", "later"));
  ASSERT_TRUE(WaitUntilConverged());
  for (size_t index = 0; index < 4; ++index) {
    EXPECT_EQ(ReadValue(index, "a"), "large");
    EXPECT_EQ(ReadValue(index, "b"), "later");
    EXPECT_EQ(ReadValue(index, "c"), "large");
    EXPECT_EQ(ReadValue(index, "d"), "small");
    EXPECT_EQ(CountStagedRows(index), 0);
  }
  KillNode(primary);
  EXPECT_OK(
      VerifyDataDirectory(GetFileSystem(primary), *machines_[primary].engine_factory, kDirectory)
          .GetStatus());
}

TEST_F(LargeWriteTest, FlushBeforeLargeCommitMakesEarlierCommitsDurableInTheEngine) {
  StartGroup(1);
  const Result<LargeWriteId> id = StageLargeWrite(0, {MakePut("b", "large")});
  ASSERT_OK(CommitPut(0, "a", "earlier"));
  const LogIndex index = GetStatus(0).applied_index;
  ASSERT_LT(GetStatus(0).engine_durable_index, index);
  const uint64_t sync_count = GetStatus(0).statistics.engine_sync.count;
  ASSERT_OK(WaitForAdmission(0, *id));
  EXPECT_GT(GetStatus(0).statistics.engine_sync.count, sync_count);
  EXPECT_TRUE(RunUntil([&] { return GetStatus(0).engine_durable_index == index; }));
}

TEST_F(LargeWriteTest, ReplicasFlushBeforeALargeCommitIsAdmitted) {
  const size_t primary = StartGroup(4);
  const LargeWriteId id = StageTwoChunks(primary);
  scheduler_.RunFor(20s);
  KillNode((primary + 3) % 4);
  const auto get_sync_count = [&](size_t offset) {
    return GetStatus((primary + offset) % 4).statistics.engine_sync.count;
  };
  const std::array sync_counts = {get_sync_count(1), get_sync_count(2)};
  ASSERT_OK(WaitForAdmission(primary, id));
  EXPECT_GT(get_sync_count(1), sync_counts[0]);
  EXPECT_GT(get_sync_count(2), sync_counts[1]);
}

TEST_F(LargeWriteTest, AnIsolatedReplicaDoesNotDelayALargeCommit) {
  const size_t primary = StartGroup(4);
  const LargeWriteId id = StageTwoChunks(primary);
  scheduler_.RunFor(20s);
  network_.IsolateAddress(GetAddress((primary + 1) % 4));
  bool is_admitted = false;
  GetNode(primary).FlushBeforeLargeCommit(
      id, [&](const Status& status) { is_admitted = status.IsOk(); });
  scheduler_.RunFor(300ms);
  EXPECT_TRUE(is_admitted);
  KillNode(primary);
}

TEST_F(LargeWriteTest, AdmitsACommitOnlyAfterThePreviousOneIsApplied) {
  StartGroup(1);
  const std::array ids = {*StageLargeWrite(0, {MakePut("a", "1")}),
                          *StageLargeWrite(0, {MakePut("b", "1")})};
  int admitted_count = 0;
  for (const LargeWriteId id : ids) {
    GetNode(0).FlushBeforeLargeCommit(
        id, [&](const Status& status) { admitted_count += status.IsOk(); });
  }
  scheduler_.RunFor(500ms);
  EXPECT_EQ(admitted_count, 1);
  EXPECT_OK(Commit(0, {.large_write_id = ids[0]}));
  scheduler_.RunFor(200ms);
  EXPECT_EQ(admitted_count, 2);
  KillNode(0);
}

TEST_F(LargeWriteTest, AWriteThatFitsTheMemtableCommitsWithoutFilesAfterAPowerCut) {
  options_.maximum_ingestion_batch_bytes = 1000;
  StartGroup(1);
  const Result<LargeWriteId> id = StageLargeWrite(0, {MakePut("a", "1"), MakePut("b", "2")});
  ASSERT_OK(Commit(0, {.type = RecordType::kPrepare, .gid = "g", .large_write_id = *id}));
  EXPECT_THAT(*GetFileSystem(0).ListDirectory(JoinPath(kDirectory, "engine")),
              testing::Each(testing::Not(testing::StartsWith("staged-"))));
  const auto restart_node = [&] {
    CutPower(0);
    ASSERT_OK(OpenNode(0));
    WaitForPrimary();
  };
  restart_node();
  ASSERT_OK(Commit(0, {.type = RecordType::kCommitPrepared, .gid = "g", .large_write_id = *id}));
  ASSERT_OK(CommitPut(0, "a", "later"));
  restart_node();
  EXPECT_EQ(ReadValue(0, "a"), "later");
  EXPECT_EQ(ReadValue(0, "b"), "2");
}

// Each node chooses between files and a batch by its own memory budget.
TEST_F(LargeWriteTest, FilesAndBatchesAgreeOnAKeyThatTheCommitRecordRepeats) {
  const size_t primary = StartGroup(3);
  const size_t replica = (primary + 1) % 3;
  KillNode(replica);
  options_.maximum_ingestion_batch_bytes = 1000;
  ASSERT_OK(OpenNode(replica));
  const LargeWriteId id = StageTwoChunks(primary);
  ASSERT_OK(Commit(primary, {.mutation_list = MakePut("a", "record"), .large_write_id = id}));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(ReadValue(replica, "a"), ReadValue(primary, "a"));
}

TEST_F(LargeWriteTest, AnAbortOrALaterEpochDiscardsTheChunks) {
  StartGroup(1);
  GetNode(0).AbortLargeWrite(StageTwoChunks(0));
  ASSERT_OK(CommitPut(0, "other", "1"));
  EXPECT_EQ(CountStagedRows(0), 0);

  StageTwoChunks(0);
  EXPECT_GT(CountStagedRows(0), 0);
  ASSERT_OK(OpenNode(0));
  EXPECT_EQ(CountStagedRows(0), 0);
  EXPECT_EQ(ReadValue(0, "a"), std::nullopt);
}

TEST_F(LargeWriteTest, APreparedWriteCommitsOnASeededNodeAfterItsChunksWerePurged) {
  options_.log_retention = 0s;
  const size_t primary = StartGroup(4);
  const size_t seeded = (primary + 1) % 4;
  KillNode(seeded);
  const LargeWriteId id = StageTwoChunks(primary);
  ASSERT_OK(Commit(primary, {RecordType::kPrepare, "gid", "", id}));
  PurgeThrough(primary, GetStatus(primary).last_log_index);
  ASSERT_OK(OpenNode(seeded));
  ASSERT_TRUE(WaitUntilConverged());
  ASSERT_OK(RunRequest([&](StatusCallback callback) {
    GetNode(primary).TransferPrimary(GetStatus(seeded).node_id, 5s, std::move(callback));
  }));
  ASSERT_EQ(WaitForPrimary(), seeded);
  EXPECT_EQ(ReadValue(seeded, "a"), std::nullopt);
  ASSERT_OK(Commit(seeded, {RecordType::kCommitPrepared, "gid", "", id}));
  ASSERT_TRUE(WaitUntilConverged());
  for (size_t index = 0; index < 4; ++index) EXPECT_EQ(ReadValue(index, "c"), "large");
}

TEST_F(LargeWriteTest, ReplayAfterPowerLossDoesNotOverwriteIt) {
  StartGroup(1);
  ASSERT_OK(CommitPut(0, "a", "earlier"));
  ASSERT_OK(Commit(0, {.large_write_id = StageTwoChunks(0)}));
  ASSERT_OK(CommitPut(0, "b", "later"));
  CutPower(0);
  ASSERT_OK(OpenNode(0));
  WaitForPrimary();
  EXPECT_EQ(ReadValue(0, "a"), "large");
  EXPECT_EQ(ReadValue(0, "b"), "later");
}

TEST(ChunkCodecTest, RestoresACompressedChunkAndRejectsATruncatedOne) {
  const std::string mutation_list(10'000, 'x');
  std::string chunk = mutation_list;
  ASSERT_TRUE(TryCompressChunk(chunk));
  std::string buffer;
  EXPECT_EQ(GetValueOrAbort(DecodeChunk(chunk, buffer)), mutation_list);
  for (chunk.pop_back(); !chunk.empty(); chunk.pop_back())
    EXPECT_EQ(DecodeChunk(chunk, buffer).GetStatus().GetCode(), StatusCode::kDataCorrupted);
}

TEST_F(LargeWriteTest, OfflineReplayReproducesTheData) {
  StartGroup(1);
  ASSERT_OK(Commit(0, {.large_write_id = StageTwoChunks(0)}));
  ASSERT_OK(CommitPut(0, "b", "later"));
  const std::unique_ptr<Engine> engine = CreateMemoryEngine();
  const Result<std::unique_ptr<Log>> log = OpenLogReadOnly(GetFileSystem(0), kDirectory);
  ASSERT_OK(VisitEntries(**log, LogIndex{1}, (*log)->GetLastPosition().index,
                         [&](const LogEntry& entry) { return ReplayEntry(*engine, entry); }));
  const auto checksums = ComputeKeyspaceChecksums(*engine->TakeSnapshot());
  EXPECT_EQ(checksums->at(kFirstUserKeyspace).row_count, 3);
  EXPECT_EQ(*checksums, *ComputeKeyspaceChecksums(*GetNode(0).GetReadView()->snapshot));
}

}  // namespace
}  // namespace tallydb

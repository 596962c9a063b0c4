// The contract of Engine, checked on every implementation.

#include "engine/engine.h"

#include <gmock/gmock.h>
#include <malloc.h>

#include <algorithm>
#include <deque>
#include <random>
#include <set>
#include <thread>

#include "base/interrupt_scope.h"
#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"
#include "engine/rocksdb_engine.h"
#include "engine/testing/engine_test_support.h"
#include "engine/testing/memory_engine.h"

namespace tallydb {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr KeyspaceId kTable{20000};
constexpr KeyspaceId kOtherTable{20001};
constexpr StagingId kStagingId{Epoch{1}, LogIndex{7}};

BranchId MakeBranchId(uint64_t index, uint32_t number = 0) {
  return {{Epoch{1}, LogIndex{index}}, number};
}

class EngineTest : public ::testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    factory_ = GetParam() == "Memory"
                   ? CreateMemoryEngineFactory(GetPosixFileSystem())
                   : CreateRocksDbEngineFactory({.memory_budget_bytes = size_t{1} << 20});
    Reopen(EngineOpenMode::kCreate);
  }

  void Reopen(EngineOpenMode mode = EngineOpenMode::kReadWrite, std::string_view name = "engine") {
    engine_.reset();
    engine_ = GetValueOrAbort(factory_->OpenEngine(directory_.GetChildPath(name), mode));
  }

  void UseLargeBudget() {
    engine_.reset();
    if (GetParam() != "Memory")
      factory_ = CreateRocksDbEngineFactory({.memory_budget_bytes = size_t{256} << 20});
    Reopen();
  }

  void Write(uint64_t index, const MutationBuffer& buffer) {
    ASSERT_OK(engine_->Write(LogIndex{index}, buffer.GetMutations()));
    engine_->MarkApplied(LogIndex{index});
  }

  void Stage(const MutationBuffer& buffer) {
    const auto writer = GetValueOrAbort(engine_->CreateStagingWriter(kStagingId));
    ASSERT_OK(writer->AppendMutations(buffer.GetMutationList()));
    ASSERT_OK(writer->Finish());
  }

  RowList ScanAll() { return GetValueOrAbort(ScanRows(*engine_->TakeSnapshot())); }

  const std::string key_a_ = MakeKey(kTable, "a");
  const std::string key_b_ = MakeKey(kTable, "b");
  const std::string other_key_ = MakeKey(kOtherTable, "a");
  TemporaryDirectory directory_;
  std::unique_ptr<EngineFactory> factory_;
  std::unique_ptr<Engine> engine_;
};

INSTANTIATE_TEST_SUITE_P(, EngineTest, ::testing::Values("Memory", "RocksDb"),
                         [](const auto& info) { return info.param; });

TEST_P(EngineTest, PreparedBranchesSurviveReopenUntilDecided) {
  ASSERT_OK(engine_->Prepare(MakeBranchId(10), MutationBuffer().Put(key_a_, "1").GetMutations()));
  ASSERT_OK(engine_->Prepare(MakeBranchId(9, 1), MutationBuffer().Put(key_b_, "2").GetMutations()));
  ASSERT_OK(engine_->SyncPrepared());
  Reopen();
  Reopen();
  EXPECT_THAT(engine_->ListPrepared(), ElementsAre(MakeBranchId(9, 1), MakeBranchId(10)));
  EXPECT_THAT(ScanAll(), IsEmpty());

  ASSERT_OK(engine_->Rollback(MakeBranchId(9, 1)));
  ASSERT_OK(engine_->Commit(MakeBranchId(10)));
  ASSERT_OK(engine_->Sync());
  Reopen();

  EXPECT_THAT(engine_->ListPrepared(), IsEmpty());
  EXPECT_THAT(ScanAll(), ElementsAre(Pair(key_a_, "1")));
  EXPECT_EQ(engine_->GetHighestWrittenIndex(), LogIndex{10});
}

TEST_P(EngineTest, ScanOverHiddenRowsResumesAndIsInterruptible) {
  constexpr uint64_t kKeyCount = 260'000;
  const auto make_key = [](uint64_t number) {
    return MakeKey(kTable, fmt::format("{:06}", number));
  };
  // The gaps end at and around the limit of a step.
  const std::set<uint64_t> visible_numbers = {52'001, 104'004, 208'008, 210'010};
  MutationBuffer visible_rows;
  MutationBuffer insertions;
  MutationBuffer deletions;
  RowList expected_rows;
  for (uint64_t number = 0; number < kKeyCount; ++number) {
    if (visible_numbers.contains(number)) {
      visible_rows.Put(make_key(number), "v");
      expected_rows.emplace_back(make_key(number), "v");
    } else {
      insertions.Put(make_key(number), "");
      deletions.Delete(make_key(number));
    }
  }
  Write(1, visible_rows);
  const auto old_snapshot = engine_->TakeSnapshot();
  Write(2, insertions);
  const auto retaining_snapshot = engine_->TakeSnapshot();
  ASSERT_OK(engine_->Sync());
  Write(3, deletions);
  const auto new_snapshot = engine_->TakeSnapshot();
  for (const auto& snapshot : {old_snapshot, new_snapshot}) {
    RowList rows = GetValueOrAbort(ScanRows(*snapshot, MakeFullRange(), ScanDirection::kBackward));
    std::ranges::reverse(rows);
    EXPECT_EQ(rows, expected_rows);
    EXPECT_EQ(GetValueOrAbort(ScanRows(*snapshot)), expected_rows);
  }
  if (GetParam() != "RocksDb") return;

  struct CanceledSource final : InterruptSource {
    Status PollInterrupts() override { return {StatusCode::kQueryCanceled, "canceled"}; }
  } source;
  const InterruptScope interrupt_scope;
  fiber_interrupt_state.source = &source;
  const auto rows = ScanRows(*new_snapshot, MakeFullRange(), ScanDirection::kBackward);
  fiber_interrupt_state.source = nullptr;
  EXPECT_EQ(rows.GetStatus().GetCode(), StatusCode::kQueryCanceled);
}

TEST_P(EngineTest, RestartedCursorReadsTheRowsOfANewCursor) {
  std::mt19937 random(1);
  const auto make_key = [](uint64_t number) {
    return MakeKey(kTable, fmt::format("{:05}", number));
  };
  for (uint64_t index = 1; index <= 30; ++index) {
    MutationBuffer buffer;
    for (uint64_t number = random() % 20; number < 10'000; number += 1 + random() % 20) {
      random() % 3 == 0 ? buffer.Delete(make_key(number))
                        : buffer.Put(make_key(number), std::string(index * 5, 'v'));
    }
    Write(index, buffer);
  }
  const auto snapshot = engine_->TakeSnapshot();
  for (const ScanDirection direction : {ScanDirection::kForward, ScanDirection::kBackward}) {
    auto cursor = snapshot->OpenCursor(MakeFullRange(), direction);
    for (uint64_t round = 0, number = 0; round < 1000; ++round) {
      number = (round % 2 == 0 ? random() : number + random() % 5) % 10'000;
      const KeyRange range{make_key(number),
                           make_key(number + random() % (round % 3 == 0 ? 300 : 5))};
      const bool is_restarted = cursor->TryRestart(range);
      ASSERT_EQ(is_restarted, GetParam() == "RocksDb");
      if (!is_restarted) return;
      const RowList expected = GetValueOrAbort(ScanRows(*snapshot, range, direction));
      const size_t row_count = round % 4 == 0 ? expected.size() / 2 : expected.size();
      for (const auto& [key, value] : std::span(expected).first(row_count)) {
        ASSERT_EQ(GetValueOrAbort(cursor->Advance(ReadTier::kAllowDisk)), ReadOutcome::kFound);
        ASSERT_THAT(std::pair(cursor->GetKey(), cursor->GetValue()), Pair(key, value));
      }
      if (row_count < expected.size()) continue;
      ASSERT_EQ(GetValueOrAbort(cursor->Advance(ReadTier::kAllowDisk)), ReadOutcome::kNotFound);
    }
  }
}

TEST_P(EngineTest, RejectsDuplicateAndUnknownBranches) {
  ASSERT_OK(engine_->Prepare(MakeBranchId(1), {}));
  EXPECT_EQ(engine_->Prepare(MakeBranchId(1), {}).GetCode(), StatusCode::kDuplicateObject);
  EXPECT_EQ(engine_->Commit(MakeBranchId(2)).GetCode(), StatusCode::kUndefinedObject);
  EXPECT_OK(engine_->Commit(MakeBranchId(1)));
}

TEST_P(EngineTest, ReplayDoesNotLowerTheHighestWrittenIndex) {
  Write(9, MutationBuffer().Put(key_a_, "9"));
  Write(3, MutationBuffer().Put(key_a_, "3"));
  ASSERT_OK(engine_->Sync());
  Reopen();
  EXPECT_EQ(engine_->GetHighestWrittenIndex(), LogIndex{9});
}

TEST_P(EngineTest, DurableIndexFollowsSync) {
  Write(1, MutationBuffer().Put(key_a_, "1"));
  EXPECT_EQ(engine_->GetDurableIndex(), LogIndex{0});
  ASSERT_OK(engine_->Sync());
  EXPECT_EQ(engine_->GetDurableIndex(), LogIndex{1});
  engine_->MarkApplied(LogIndex{2});
  ASSERT_OK(engine_->Sync());
  EXPECT_EQ(engine_->GetDurableIndex(), LogIndex{2});
}

TEST_P(EngineTest, StartedSyncMakesRowsDurable) {
  Write(1, MutationBuffer().Put(key_a_, "1"));
  ASSERT_OK(engine_->StartSync());
  ASSERT_OK(engine_->StartSync());
  ASSERT_TRUE(WaitUntil([&] { return engine_->GetDurableIndex() == LogIndex{1}; }));
  Reopen();
  EXPECT_THAT(ScanAll(), ElementsAre(Pair(key_a_, "1")));
}

TEST_P(EngineTest, DetectsNewerVersionsInMemoryAndOnDisk) {
  const std::string untouched_key = MakeKey(kTable, "c");
  Write(1, MutationBuffer().Put(key_a_, "1").Put(key_b_, "1").Put(untouched_key, "1"));
  const auto snapshot = engine_->TakeSnapshot();
  Write(2, MutationBuffer().Put(key_a_, "1").Delete(key_b_).Put(other_key_, "1"));
  for (int round = 0; round < 2; ++round) {
    for (const std::string& key : {key_a_, key_b_, other_key_}) {
      EXPECT_TRUE(GetValueOrAbort(snapshot->HasNewerVersion(key)));
    }
    EXPECT_FALSE(GetValueOrAbort(snapshot->HasNewerVersion(untouched_key)));
    EXPECT_FALSE(GetValueOrAbort(snapshot->HasNewerVersion(MakeKey(kTable, "absent"))));
    ASSERT_OK(engine_->Sync());
  }
}

TEST_P(EngineTest, DroppedKeyspaceStaysVisibleToOlderSnapshotsOnly) {
  Write(1, MutationBuffer().Put(key_a_, "1").Put(other_key_, "2"));
  ASSERT_OK(
      engine_->Prepare(MakeBranchId(2), MutationBuffer().DropKeyspace(kTable).GetMutations()));
  ASSERT_OK(engine_->Sync());
  Reopen();
  const auto snapshot = engine_->TakeSnapshot();

  ASSERT_OK(engine_->Commit(MakeBranchId(2)));
  ASSERT_OK(engine_->Sync());

  EXPECT_EQ(GetValueOrAbort(ScanRows(*snapshot)).size(), 2);
  EXPECT_EQ(GetValueOrAbort(ReadRow(*engine_->TakeSnapshot(), key_a_)), std::nullopt);
  Reopen();
  EXPECT_THAT(ScanAll(), ElementsAre(Pair(other_key_, "2")));
}

TEST_P(EngineTest, ReadersFailAfterCloseAndDoNotPreventReopen) {
  Write(1, MutationBuffer().Put(key_a_, "1"));
  const auto snapshot = engine_->TakeSnapshot();
  const auto cursor = snapshot->OpenCursor(MakeFullRange(), ScanDirection::kForward);
  ASSERT_OK(cursor->Advance(ReadTier::kAllowDisk));

  Reopen();

  EXPECT_EQ(cursor->GetValue(), "1");
  EXPECT_EQ(cursor->Advance(ReadTier::kAllowDisk).GetStatus().GetCode(),
            StatusCode::kConnectionFailure);
  EXPECT_EQ(ReadRow(*snapshot, key_a_).GetStatus().GetCode(), StatusCode::kConnectionFailure);
}

TEST_P(EngineTest, IngestsStagedFilesAtomicallyAndDurably) {
  const std::string key_c = MakeKey(kTable, "c");
  Write(1, MutationBuffer().Put(key_a_, "old").Put(key_c, "old").Put(other_key_, "old"));
  ASSERT_OK(engine_->Sync());
  Stage(MutationBuffer().Put(key_a_, "new").Delete(key_c));
  Reopen();
  EXPECT_THAT(GetValueOrAbort(engine_->ListStaged()), ElementsAre(kStagingId));
  const auto snapshot = engine_->TakeSnapshot();

  ASSERT_OK(
      engine_->Ingest(LogIndex{8}, kStagingId,
                      MutationBuffer().Put(key_b_, "b").DropKeyspace(kOtherTable).GetMutations()));
  ASSERT_OK(engine_->DiscardStaged(kStagingId));

  EXPECT_EQ(GetValueOrAbort(ReadRow(*snapshot, key_a_)), "old");
  EXPECT_TRUE(GetValueOrAbort(snapshot->HasNewerVersion(key_a_)));
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(ScanAll(), ElementsAre(Pair(key_a_, "new"), Pair(key_b_, "b")));
    EXPECT_EQ(engine_->GetDurableIndex(), LogIndex{8});
    EXPECT_EQ(engine_->GetHighestWrittenIndex(), LogIndex{8});
    EXPECT_THAT(GetValueOrAbort(engine_->ListStaged()), IsEmpty());
    Reopen();
  }
}

TEST_P(EngineTest, AnIngestedBatchSetsTheDurableIndexExactlyIfItSurvives) {
  for (const bool is_synced : {false, true}) {
    Write(1, MutationBuffer().Put(key_a_, "earlier"));
    ASSERT_OK(engine_->IngestBatch(LogIndex{2}, MutationBuffer().Put(key_b_, "b").GetMutations()));
    if (is_synced) {
      ASSERT_OK(engine_->Sync());
    }
    Reopen();
    EXPECT_EQ(engine_->GetDurableIndex() == LogIndex{2}, is_synced);
    EXPECT_EQ(GetValueOrAbort(ReadRow(*engine_->TakeSnapshot(), key_b_)).has_value(), is_synced);
  }
  EXPECT_THAT(ScanAll(), ElementsAre(Pair(key_a_, "earlier"), Pair(key_b_, "b")));
}

TEST_P(EngineTest, RejectsUnsortedStagingInputAndDiscardsUnfinishedFiles) {
  auto writer = GetValueOrAbort(engine_->CreateStagingWriter(kStagingId));
  ASSERT_OK(writer->AppendMutations(MutationBuffer().Put(key_b_, "").GetMutationList()));
  EXPECT_FALSE(writer->AppendMutations(MutationBuffer().Put(key_a_, "").GetMutationList()).IsOk());
  writer.reset();
  EXPECT_THAT(GetValueOrAbort(engine_->ListStaged()), IsEmpty());
}

TEST_P(EngineTest, CheckpointHoldsAppliedEntriesAndNoPreparedBranch) {
  Write(4, MutationBuffer().Put(key_a_, "4"));
  ASSERT_OK(engine_->Prepare(MakeBranchId(5), MutationBuffer().Put(key_b_, "5").GetMutations()));
  EXPECT_EQ(GetValueOrAbort(engine_->CreateCheckpoint(directory_.GetChildPath("copy"))),
            LogIndex{4});
  ASSERT_OK(engine_->Commit(MakeBranchId(5)));

  for (const auto mode : {EngineOpenMode::kReadOnly, EngineOpenMode::kReadWrite}) {
    Reopen(mode, "copy");
    EXPECT_THAT(ScanAll(), ElementsAre(Pair(key_a_, "4")));
    EXPECT_THAT(engine_->ListPrepared(), IsEmpty());
    EXPECT_OK(engine_->VerifyChecksums());
  }
}

TEST_P(EngineTest, ReadOnlyEngineShowsCommitsAndPreparesAndRejectsWrites) {
  ASSERT_OK(engine_->Prepare(MakeBranchId(1), MutationBuffer().Put(key_a_, "1").GetMutations()));
  ASSERT_OK(engine_->Commit(MakeBranchId(1)));
  ASSERT_OK(engine_->Prepare(MakeBranchId(2), MutationBuffer().Put(key_b_, "2").GetMutations()));
  Reopen(EngineOpenMode::kReadOnly);
  EXPECT_THAT(ScanAll(), ElementsAre(Pair(key_a_, "1")));
  EXPECT_EQ(engine_->Write(LogIndex{2}, {}).GetCode(), StatusCode::kReadOnlySqlTransaction);
}

TEST_P(EngineTest, MissingEngineIsNotCreatedImplicitly) {
  const auto engine =
      factory_->OpenEngine(directory_.GetChildPath("x"), EngineOpenMode::kReadWrite);
  EXPECT_EQ(engine.GetStatus().GetCode(), StatusCode::kUndefinedFile);
}

TEST_P(EngineTest, ConcurrentBranchesAreAllCommitted) {
  constexpr uint32_t kThreadCount = 4;
  constexpr uint64_t kEntryCount = 100;
  constexpr int kRowsPerBranch = 20;
  {
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (uint32_t number = 0; number < kThreadCount; ++number) {
      threads.emplace_back([&, number] {
        for (uint64_t index = 1; index <= kEntryCount; ++index) {
          MutationBuffer buffer;
          for (int row = 0; row < kRowsPerBranch; ++row) {
            buffer.Put(MakeKey(kTable, fmt::format("{}/{}/{}", row, index, number)), "value");
          }
          ASSERT_OK(engine_->Prepare(MakeBranchId(index, number), buffer.GetMutations()));
          ASSERT_OK(engine_->Commit(MakeBranchId(index, number)));
          const auto row = ReadRow(*engine_->TakeSnapshot(), buffer.GetMutations()[0].key);
          ASSERT_EQ(GetValueOrAbort(row), "value");
        }
      });
    }
  }
  EXPECT_EQ(ScanAll().size(), kThreadCount * kEntryCount * kRowsPerBranch);
}

// Keys share long prefixes, are prefixes of each other and contain the extreme byte values.
std::string MakeRandomKey(std::mt19937_64& random) {
  std::string key = MakeKey(random() % 2 == 0 ? kTable : kOtherTable);
  key.append(random() % 3 * 11, 'p');
  for (uint64_t count = random() % 6; count > 0; --count) key.push_back("\0\1a\xFF"[random() % 4]);
  return key;
}

TEST_P(EngineTest, SnapshotsMatchAModelUnderRandomWrites) {
  std::mt19937_64 random(1);
  std::map<std::string, std::string> model;
  std::vector<std::pair<std::shared_ptr<const EngineSnapshot>, decltype(model)>> snapshots(3);
  for (uint64_t index = 1; index <= 400; ++index) {
    MutationBuffer buffer;
    for (uint64_t count = random() % 80; count > 0; --count) {
      const std::string key = MakeRandomKey(random);
      if (random() % 4 == 0) {
        buffer.Delete(key);
      } else {
        buffer.Put(key, std::string(random() % 200, static_cast<char>(index)));
      }
    }
    Write(index, buffer);
    buffer.ApplyTo(model);
    snapshots[index % 10 == 0 ? random() % 3 : 0] = {engine_->TakeSnapshot(), model};

    const auto& [snapshot, rows] = snapshots[random() % 3];
    if (!snapshot) continue;
    const KeyRange range{MakeRandomKey(random), MakeRandomKey(random)};
    RowList expected;
    if (range.begin < range.end) {
      expected.assign(rows.lower_bound(range.begin), rows.lower_bound(range.end));
    }
    ASSERT_EQ(GetValueOrAbort(ScanRows(*snapshot, range)), expected) << "index=" << index;
    std::ranges::reverse(expected);
    ASSERT_EQ(GetValueOrAbort(ScanRows(*snapshot, range, ScanDirection::kBackward)), expected);
    for (int count = 0; count < 20; ++count) {
      const std::string key = MakeRandomKey(random);
      ASSERT_EQ(GetValueOrAbort(ReadRow(*snapshot, key)),
                rows.contains(key) ? std::optional(rows.at(key)) : std::nullopt);
    }
  }
  EXPECT_GT(engine_->GetDurableIndex(), LogIndex{0}) << "a flush must advance it without Sync";
}

// Consumes a queue from its head. Some rows return to the consumed range through each kind of
// write, and one row has many versions.
TEST_P(EngineTest, QueueScansMatchAModel) {
  std::mt19937_64 random(2);
  const auto make_key = [](uint64_t number) {
    return MakeKey(kTable, fmt::format("{:06}", number));
  };
  std::map<std::string, std::string> model;
  std::vector<std::pair<std::shared_ptr<const EngineSnapshot>, RowList>> snapshots;
  uint64_t last_number = 0;
  for (uint64_t index = 1; index <= 600; ++index) {
    MutationBuffer buffer;
    std::map<std::string, std::string> new_rows;
    for (uint64_t count = random() % 30; count > 0; --count)
      new_rows[make_key(++last_number)] = "new";
    if (random() % 10 == 0) new_rows[make_key(random() % (last_number + 1))] = "returned";
    new_rows[make_key(999999)] = std::to_string(index);
    uint64_t deletion_count = random() % 60;
    for (auto row = model.begin(); row != model.end() && deletion_count-- > 0; ++row) {
      if (random() % 20 != 0) new_rows.emplace(row->first, "");
    }
    for (const auto& [key, value] : new_rows)
      value.empty() ? buffer.Delete(key) : buffer.Put(key, value);
    buffer.ApplyTo(model);
    if (random() % 60 == 0) {
      Stage(buffer);
      ASSERT_OK(engine_->Ingest(LogIndex{index}, kStagingId, {}));
      ASSERT_OK(engine_->DiscardStaged(kStagingId));
    } else if (random() % 2 == 0) {
      ASSERT_OK(engine_->Prepare(MakeBranchId(index), buffer.GetMutations()));
      ScanAll();
      ASSERT_OK(engine_->Commit(MakeBranchId(index)));
    } else {
      Write(index, buffer);
    }
    snapshots.emplace_back(engine_->TakeSnapshot(), RowList(model.begin(), model.end()));
    for (int count = 0; count < 3; ++count) {
      const auto& [snapshot, rows] =
          snapshots[index - 1 - random() % std::min<uint64_t>(index, 1 + 4 * count)];
      ASSERT_EQ(GetValueOrAbort(ScanRows(*snapshot, MakeKeyspaceRange(kTable))), rows)
          << "index=" << index;
    }
  }
}

// Each priority has its own run of tombstones, between the keys that are put.
TEST_P(EngineTest, PriorityQueueScansMatchAModelAndStayOnTheEventLoop) {
  UseLargeBudget();
  std::mt19937_64 random(3);
  std::map<std::string, std::string> model;
  std::deque<std::pair<std::shared_ptr<const EngineSnapshot>, RowList>> snapshots;
  for (uint64_t index = 1; index <= 1500; ++index) {
    MutationBuffer buffer;
    uint64_t deletion_count = random() % 9;
    for (auto row = model.begin(); row != model.end() && deletion_count-- > 0; ++row)
      buffer.Delete(row->first);
    for (int count = 0; count < 3; ++count) {
      const uint64_t number =
          random() % 8 == 0 ? index - random() % std::min<uint64_t>(index, 200) : index;
      buffer.Put(MakeKey(kTable, fmt::format("{}-{:06}", random() % 10, number)),
                 std::to_string(index));
    }
    buffer.ApplyTo(model);
    Write(index, buffer);
    snapshots.emplace_front(engine_->TakeSnapshot(), RowList(model.begin(), model.end()));
    if (snapshots.size() > 300) snapshots.pop_back();
    for (const size_t age :
         {size_t{0}, random() % std::min<size_t>(snapshots.size(), index % 10 == 0 ? 300 : 5)}) {
      ASSERT_EQ(GetValueOrAbort(ScanRows(*snapshots[age].first, MakeKeyspaceRange(kTable))),
                snapshots[age].second)
          << "index=" << index << ", age=" << age;
    }
  }
  const auto cursor =
      snapshots[0].first->OpenCursor(MakeKeyspaceRange(kTable), ScanDirection::kForward);
  for (size_t count = 0; count < model.size(); ++count)
    ASSERT_EQ(GetValueOrAbort(cursor->Advance(ReadTier::kCacheOnly)), ReadOutcome::kFound);
  EXPECT_EQ(GetValueOrAbort(cursor->Advance(ReadTier::kCacheOnly)), ReadOutcome::kNotFound);
}

TEST_P(EngineTest, EstimatesRowCountsInMemoryAndInFiles) {
  const auto make_key = [](uint64_t number) {
    return MakeKey(kTable, fmt::format("{:06}", number));
  };
  const auto expect_estimate = [&](uint64_t begin, uint64_t end) {
    double row_count = 0;
    ASSERT_OK(engine_->TakeSnapshot()->EstimateRowCount(
        {make_key(begin), make_key(end)}, /*row_size_bytes=*/17, ReadTier::kAllowDisk, row_count));
    EXPECT_THAT(row_count / static_cast<double>(end - begin),
                testing::AllOf(testing::Gt(0.4), testing::Lt(2.5)))
        << "begin=" << begin;
  };
  UseLargeBudget();
  std::mt19937_64 random(4);
  MutationBuffer buffer;
  for (uint64_t number = 0; number < 50'000; ++number)
    buffer.Put(make_key(number), fmt::format("{:016x}", random()));
  Write(1, buffer);
  for (int round = 0; round < 2; ++round) {
    expect_estimate(0, 50'000);
    expect_estimate(20'000, 21'000);
    ASSERT_OK(engine_->Sync());
  }
}

TEST_P(EngineTest, LongScanLeavesTheCacheToOtherReads) {
  UseLargeBudget();
  MutationBuffer buffer;
  for (int number = 0; number < 24'000; ++number)
    buffer.Put(MakeKey(kTable, fmt::format("{:06}", number)), std::string(1000, 'x'));
  Write(1, buffer);
  ASSERT_OK(engine_->Sync());
  const uint64_t initial_size_bytes = engine_->GetStatistics().block_cache_bytes;
  EXPECT_EQ(ScanAll().size(), 24'000);
  EXPECT_LT(engine_->GetStatistics().block_cache_bytes, initial_size_bytes + (8 << 20));
}

// Each writer moves its one row to an unused key, forward or back into the deleted range.
TEST_P(EngineTest, ScansOfADeletedRangeSeeConcurrentWrites) {
  constexpr size_t kWriterCount = 3;
  std::atomic<size_t> running_count = kWriterCount;
  const auto make_key = [](uint64_t number, size_t writer) {
    return MakeKey(kTable, fmt::format("{:06}-{}", number, writer));
  };
  std::vector<std::jthread> writers;
  for (size_t writer = 0; writer < kWriterCount; ++writer)
    Write(1, MutationBuffer().Put(make_key(0, writer), ""));
  for (size_t writer = 0; writer < kWriterCount; ++writer) {
    writers.emplace_back([&, writer] {
      std::mt19937_64 random(writer);
      for (uint64_t step = 1, number = 0; step < 3000; ++step) {
        MutationBuffer buffer;
        const uint64_t new_number =
            number == step - 1 && random() % 50 == 0 && step > 1 ? random() % number : step;
        buffer.Delete(make_key(number, writer)).Put(make_key(new_number, writer), "");
        EXPECT_OK(engine_->Write(LogIndex{1}, buffer.GetMutations()));
        number = new_number;
        std::this_thread::yield();
      }
      --running_count;
    });
  }
  while (running_count > 0) {
    ASSERT_EQ(GetValueOrAbort(ScanRows(*engine_->TakeSnapshot(), MakeKeyspaceRange(kTable))).size(),
              kWriterCount);
  }
}

TEST_P(EngineTest, RepeatedScanOfADeletedRangeStaysOnTheEventLoop) {
  Write(1, MutationBuffer().Put(key_b_, "1"));
  MutationBuffer buffer;
  for (int number = 0; number < 2500; ++number)
    buffer.Delete(MakeKey(kTable, std::to_string(number)));
  const auto older_snapshot = engine_->TakeSnapshot();  // Retains the tombstones in a compaction.
  Write(2, buffer);
  const auto snapshot = engine_->TakeSnapshot();
  for (int count = 0; count < 2; ++count) ASSERT_OK(ScanRows(*snapshot, MakeKeyspaceRange(kTable)));

  const auto cursor = snapshot->OpenCursor(MakeKeyspaceRange(kTable), ScanDirection::kForward);

  EXPECT_EQ(GetValueOrAbort(cursor->Advance(ReadTier::kCacheOnly)), ReadOutcome::kFound);
}

TEST_P(EngineTest, ReadsRetainNoMemory) {
  Write(1, MutationBuffer().Put(key_a_, "1"));
  const auto older_snapshot = engine_->TakeSnapshot();
  Write(2, MutationBuffer().Put(key_b_, "2"));
  const size_t initial_bytes = mallinfo2().uordblks;
  for (int count = 0; count < 20000; ++count) {
    ASSERT_OK(ReadRow(*engine_->TakeSnapshot(), key_a_));
    ASSERT_OK(older_snapshot->HasNewerVersion(key_a_ + std::to_string(count)));
    ASSERT_EQ(ScanAll().size(), 2);
  }
  EXPECT_LT(mallinfo2().uordblks, initial_bytes + (256 << 10));
}

TEST_P(EngineTest, LongScanPassesLargeValuesDeletedRowsAndDroppedKeyspaces) {
  constexpr KeyspaceId kLastTable{20002};
  MutationBuffer buffer;
  RowList expected;
  for (const KeyspaceId keyspace : {kTable, kOtherTable, kLastTable}) {
    for (int row = 1000; row < 4000; ++row) {
      const std::string key = MakeKey(keyspace, std::to_string(row));
      if (row >= 1400 && row < 3600) {
        buffer.Delete(key);
        continue;
      }
      const std::string value(row % 97 == 0 ? 20000 : row % 500, static_cast<char>(row));
      buffer.Put(key, value);
      if (keyspace != kOtherTable) expected.emplace_back(key, value);
    }
  }
  Write(1, buffer);
  Write(2, MutationBuffer().DropKeyspace(kOtherTable));
  const auto snapshot = engine_->TakeSnapshot();
  EXPECT_TRUE(GetValueOrAbort(ScanRows(*snapshot)) == expected);
  std::ranges::reverse(expected);
  EXPECT_TRUE(GetValueOrAbort(ScanRows(*snapshot, MakeFullRange(), ScanDirection::kBackward)) ==
              expected);
}

TEST_P(EngineTest, ScanPassesLongRunsOfDeletedRows) {
  MutationBuffer buffer;
  for (int row = 0; row < 5000; ++row) buffer.Delete(key_a_ + std::to_string(row));
  Write(1, buffer.Put(key_a_, "first").Put(key_b_, "last"));
  const auto snapshot = engine_->TakeSnapshot();
  EXPECT_EQ(GetValueOrAbort(ScanRows(*snapshot)).size(), 2);
  EXPECT_EQ(GetValueOrAbort(ScanRows(*snapshot, MakeFullRange(), ScanDirection::kBackward)).size(),
            2);
}

}  // namespace
}  // namespace tallydb

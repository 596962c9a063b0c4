#include <gtest/gtest.h>

#include "base/file_system.h"
#include "base/testing/page_cache.h"
#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"
#include "engine/rocks/compaction_pacer.h"
#include "engine/rocks/engine.h"
#include "engine/rocks/options.h"
#include "engine/rocks/page_cache_admission.h"
#include "engine/testing/engine_test_support.h"

namespace tallydb::rocks {
namespace {

TEST(PageCacheAdmissionTest, IsSelectiveOnlyWhileTheFilesFarExceedTheMemory) {
  PageCacheAdmission admission(1 << 30);
  admission.AddFile(uint64_t{2} << 30);
  EXPECT_FALSE(admission.IsSelective());
  admission.AddFile(1 << 30);
  EXPECT_TRUE(admission.IsSelective());
  admission.RemoveFile(1 << 30);
  EXPECT_FALSE(admission.IsSelective());
}

TEST(PageCacheAdmissionTest, AdmitsABlockAtItsSecondMiss) {
  PageCacheAdmission admission(1 << 30);
  int first_miss_admission_count = 0;
  for (uint64_t block_number = 0; block_number < 100'000; ++block_number) {
    first_miss_admission_count += admission.RecordMiss(3, block_number * 4100);
    ASSERT_TRUE(admission.RecordMiss(3, block_number * 4100));
  }
  EXPECT_LT(first_miss_admission_count, 100);
}

// Returns the rate after a constant backlog of `seconds`.
uint64_t ComputeRateAfter(int seconds, uint64_t pending_bytes, int64_t excess_level0_file_count,
                          size_t memtable_bytes = 64 << 20) {
  CompactionRateController controller(memtable_bytes);
  controller.UpdateRate({}, pending_bytes, excess_level0_file_count);
  return controller.UpdateRate(MonotonicTime(std::chrono::seconds(seconds)), pending_bytes,
                               excess_level0_file_count);
}

TEST(CompactionPacerTest, TheRateGrowsWithEitherBacklog) {
  const uint64_t minimum_rate = ComputeRateAfter(100, 0, -8);
  EXPECT_GT(minimum_rate, 0);
  EXPECT_GT(ComputeRateAfter(100, uint64_t{16} << 30, 0), 10 * minimum_rate);
  // Writes slow down at 24 files above the trigger, and at a backlog of 64 GiB.
  EXPECT_GT(ComputeRateAfter(0, 0, 16), 9 * minimum_rate);
  EXPECT_GT(ComputeRateAfter(0, 0, 20), 20 * minimum_rate);
  EXPECT_GT(ComputeRateAfter(0, 0, 23), 2'000'000'000);
  EXPECT_GT(ComputeRateAfter(0, uint64_t{64} << 30, 0, /*memtable_bytes=*/512 << 20), 800'000'000);
}

TEST(CompactionPacerTest, TheRateIsSteadyDuringTheCycleOfLevel0) {
  CompactionRateController controller(64 << 20);
  std::vector<uint64_t> rates;
  for (int seconds = 0; seconds < 300; ++seconds) {
    const uint64_t pending_bytes = uint64_t{seconds % 24 < 12 ? 4U : 12U} << 30;
    const uint64_t rate = controller.UpdateRate(MonotonicTime(std::chrono::seconds(seconds)),
                                                pending_bytes, seconds % 24 / 2 - 4);
    if (seconds >= 100) rates.push_back(rate);
  }
  EXPECT_LT(std::ranges::max(rates), std::ranges::min(rates) / 2 * 3);
}

// With a memory of one byte, any table file far exceeds the memory.
class BackgroundIoTest : public testing::Test {
 protected:
  static constexpr int kRowCount = 10'000;

  void OpenWithMemory(uint64_t memory_size_bytes) {
    options_.level0_file_num_compaction_trigger = 2;
    engine_ = GetValueOrAbort(OpenEngine(path_, EngineOpenMode::kCreate, options_,
                                         rocksdb::FileSystem::Default(), memory_size_bytes));
  }

  // Commits kRowCount rows of 2 KB, which replace those of the previous call.
  void CommitRows(char value_byte) {
    for (int row_number = 0; row_number < kRowCount;) {
      MutationBuffer rows;
      for (int count = 0; count < 100; ++count) {
        rows.Put(MakeKey(kFirstUserKeyspace, fmt::format("{:06}", row_number++)),
                 std::string(2000, value_byte));
      }
      const BranchId id{{Epoch{1}, ++index_}};
      ASSERT_OK(engine_->Prepare(id, rows.GetMutations()));
      ASSERT_OK(engine_->Commit(id));
      engine_->MarkApplied(index_);
    }
  }

  // Returns the only file with `suffix`, once the obsolete ones are deleted.
  std::string FindFile(std::string_view suffix) const {
    std::vector<std::string> names;
    EXPECT_TRUE(WaitUntil([&] {
      names = GetValueOrAbort(GetPosixFileSystem().ListDirectory(path_));
      std::erase_if(names, [&](const std::string& name) { return !name.ends_with(suffix); });
      return names.size() == 1;
    }));
    return JoinPath(path_, names.at(0));
  }

  // Flushes two sets of rows. Returns a link to the first file, whose pages are evicted.
  std::string StartCompaction(const std::function<void(const std::string&)>& change_first_file) {
    CommitRows('a');
    EXPECT_OK(engine_->Sync());
    std::string link_path = directory_.GetChildPath("input");
    EXPECT_OK(CreateHardLink(FindFile(".sst"), link_path));
    change_first_file(link_path);
    const UniqueDescriptor file(open(link_path.c_str(), O_RDONLY | O_CLOEXEC));
    fdatasync(file.Get());
    posix_fadvise(file.Get(), 0, 0, POSIX_FADV_DONTNEED);
    CommitRows('b');
    std::ignore = engine_->Sync();
    return link_path;
  }

  void ExpectRows(char value_byte) {
    const RowList rows = GetValueOrAbort(ScanRows(*engine_->TakeSnapshot()));
    EXPECT_EQ(std::ranges::count(rows, std::string(2000, value_byte), &RowList::value_type::second),
              kRowCount);
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetChildPath("engine");
  rocksdb::Options options_ = MakeOptions({.memory_budget_bytes = 512 << 20});
  std::unique_ptr<Engine> engine_;
  LogIndex index_{};
};

TEST_F(BackgroundIoTest, CompactionOfLargeDataBypassesThePageCache) {
  if (!CanObserveWriteback(directory_.GetChildPath("."))) GTEST_SKIP() << "no page counts";
  OpenWithMemory(1);
  const std::string input_path = StartCompaction([](const std::string&) {});
  ASSERT_TRUE(WaitUntil([&] { return engine_->GetStatistics().level0_file_count == 0; }));

  // Each file has 20 MB.
  const uint64_t page_limit = (6 << 20) / sysconf(_SC_PAGESIZE);
  EXPECT_LT(CountPagesOfFile(input_path).cached_count, page_limit);
  EXPECT_LT(CountPagesOfFile(FindFile(".sst")).cached_count, page_limit);
  ExpectRows('b');
}

TEST_F(BackgroundIoTest, DirectCompactionReadReportsATruncatedFile) {
  OpenWithMemory(1);
  StartCompaction([](const std::string& path) { ASSERT_EQ(truncate(path.c_str(), 5'000'000), 0); });
  ASSERT_TRUE(WaitUntil([&] { return !engine_->GetBackgroundError().IsOk(); }));
  EXPECT_EQ(engine_->GetBackgroundError().GetCode(), StatusCode::kDataCorrupted);
}

TEST_F(BackgroundIoTest, WriteAheadFileIsWrittenBack) {
  if (!CanObserveWriteback(directory_.GetChildPath("."))) GTEST_SKIP() << "no page counts";
  OpenWithMemory(0);
  CommitRows('a');
  ASSERT_OK(engine_->Sync());
  CommitRows('b');

  const std::string path = FindFile(".log");
  const MonotonicTime deadline = GetSystemMonotonicTime() + std::chrono::seconds(20);
  const auto has_few_dirty_pages = [&] { return CountPagesOfFile(path).dirty_count < 256; };
  // The kernel's own writeback starts after 30 s.
  WaitUntil([&] { return has_few_dirty_pages() || GetSystemMonotonicTime() > deadline; });
  EXPECT_TRUE(has_few_dirty_pages());
}

TEST_F(BackgroundIoTest, SyncDuringAPacedFlushCoversLaterRows) {
  OpenWithMemory(0);
  CommitRows('a');
  ASSERT_OK(engine_->StartSync());
  CommitRows('b');
  ASSERT_OK(engine_->Sync());
  EXPECT_EQ(engine_->GetDurableIndex(), index_);
  engine_.reset();
  OpenWithMemory(0);
  ExpectRows('b');
}

TEST(CompactionPacerTest, TheSoftLimitIsLiftedOnlyFarBelowItself) {
  constexpr uint64_t kLimitBytes = 6400;
  uint64_t limit_bytes = kLimitBytes;
  for (const auto& [pending_bytes, is_lifted] : {std::pair(0, false),
                                                 {100, true},
                                                 {0, true},
                                                 {3000, true},
                                                 {3200, false},
                                                 {3000, false},
                                                 {2000, true}}) {
    limit_bytes = ChooseSoftBacklogLimit(pending_bytes, limit_bytes, kLimitBytes);
    EXPECT_EQ(limit_bytes, is_lifted ? 0 : kLimitBytes) << pending_bytes;
  }
}

}  // namespace
}  // namespace tallydb::rocks

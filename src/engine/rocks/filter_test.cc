// The filters of table files, and their preloading.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <rocksdb/perf_context.h>
#include <rocksdb/sst_file_reader.h>
#include <sys/mman.h>

#include <filesystem>

#include "base/socket.h"
#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"
#include "engine/rocks/engine.h"
#include "engine/rocks/options.h"
#include "engine/rocks/table_factory.h"
#include "engine/testing/engine_test_support.h"

namespace tallydb::rocks {
namespace {

class TableFilterTest : public testing::Test {
 protected:
  TableFilterTest() { ReopenEngine(/*memory_size_bytes=*/0); }

  static std::string MakeRowKey(int number) {
    return MakeKey(kFirstUserKeyspace, fmt::format("{:08}", number));
  }

  static MutationBuffer MakeEvenRows(int row_count) {
    MutationBuffer rows;
    for (int number = 0; number < row_count; ++number) rows.Put(MakeRowKey(2 * number), "value");
    return rows;
  }

  // Without a block cache, files have partitioned filters.
  void ReopenEngine(uint64_t memory_size_bytes) {
    engine_.reset();
    rocksdb::Options options = MakeOptions({});
    InstallTableFactory(options, /*cache_size_bytes=*/0, /*unread_filter_limit_bytes=*/0);
    engine_ = GetValueOrAbort(OpenEngine(path_, EngineOpenMode::kCreate, options,
                                         rocksdb::FileSystem::Default(), memory_size_bytes));
  }

  const TemporaryDirectory directory_;
  const std::string path_ = directory_.GetChildPath("engine");
  std::unique_ptr<Engine> engine_;
};

TEST_F(TableFilterTest, UpperLevelHasFewFalsePositives) {
  constexpr int kRowCount = 50'000;
  ASSERT_OK(engine_->Write(LogIndex{1}, MakeEvenRows(kRowCount).GetMutations()));
  ASSERT_OK(engine_->Sync());
  const auto snapshot = engine_->TakeSnapshot();
  rocksdb::get_perf_context()->Reset();
  for (int number = 0; number < kRowCount; ++number)
    ASSERT_EQ(GetValueOrAbort(ReadRow(*snapshot, MakeRowKey(2 * number + 1))), std::nullopt);
  EXPECT_GT(rocksdb::get_perf_context()->bloom_sst_miss_count, kRowCount - kRowCount / 400);
}

TEST_F(TableFilterTest, OpeningPreloadsPartitionsButNoRows) {
  // RocksDB itself reads the partitions of level 0, and the last 512 KiB of each file.
  constexpr int kRowCount = 800'000;
  auto writer = GetValueOrAbort(engine_->CreateStagingWriter({}));
  ASSERT_OK(writer->AppendMutations(MakeEvenRows(kRowCount).GetMutationList()));
  ASSERT_OK(writer->Finish());
  ASSERT_OK(engine_->Ingest(LogIndex{1}, {}, {}));
  writer.reset();
  engine_.reset();
  std::string table_path;
  for (const auto& file : std::filesystem::directory_iterator(path_)) {
    if (file.path().extension() == ".sst" && file.file_size() > kRowCount) table_path = file.path();
  }
  rocksdb::SstFileReader reader{rocksdb::Options()};
  ASSERT_TRUE(reader.Open(table_path).ok());
  const uint64_t data_size_bytes = reader.GetTableProperties()->data_size;
  const UniqueDescriptor file(open(table_path.c_str(), O_RDONLY));
  const auto is_cached = [&](uint64_t offset) {
    void* const page = mmap(nullptr, 1, PROT_READ, MAP_SHARED, file.Get(),
                            static_cast<off_t>(offset - offset % getpagesize()));
    unsigned char flags = 0;
    EXPECT_EQ(mincore(page, 1, &flags), 0);
    munmap(page, 1);
    return (flags & 1) != 0;
  };
  posix_fadvise(file.Get(), 0, 0, POSIX_FADV_DONTNEED);
  if (is_cached(data_size_bytes / 2)) GTEST_SKIP() << "the file system keeps its files in memory";

  ReopenEngine(/*memory_size_bytes=*/1 << 30);

  EXPECT_TRUE(WaitUntil([&] { return is_cached(data_size_bytes); }));
  EXPECT_FALSE(is_cached(data_size_bytes / 2));
}

}  // namespace
}  // namespace tallydb::rocks

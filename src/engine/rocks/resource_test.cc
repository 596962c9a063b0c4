// The engine with little disk space and few descriptors.

#include <absl/cleanup/cleanup.h>
#include <absl/synchronization/notification.h>
#include <gmock/gmock.h>
#include <rocksdb/perf_context.h>
#include <sys/resource.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "base/descriptor_reserve.h"
#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"
#include "engine/rocks/engine.h"
#include "engine/rocks/options.h"
#include "engine/testing/engine_test_support.h"

namespace tallydb::rocks {
namespace {

// A volume on which the table files below `directory` can take `capacity_bytes`.
class LimitedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit LimitedFileSystem(std::string directory)
      : FileSystemWrapper(Default()), directory_(std::move(directory)) {}

  const char* Name() const override { return "LimitedFileSystem"; }
  uint64_t GetUsedBytes() const {
    uint64_t used_bytes = 0;
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(directory_), end; entry != end;
         entry.increment(error)) {
      const uint64_t size_bytes = entry->file_size(error);
      if (!error && entry->path().extension() == ".sst") used_bytes += size_bytes;
    }
    return used_bytes;
  }
  rocksdb::IOStatus GetFreeSpace(const std::string& /*path*/, const rocksdb::IOOptions& /*options*/,
                                 uint64_t* free_bytes,
                                 rocksdb::IODebugContext* /*debug*/) override {
    const uint64_t total_bytes = capacity_bytes;
    *free_bytes = total_bytes - std::min(total_bytes, GetUsedBytes());
    return rocksdb::IOStatus::OK();
  }
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* debug) override {
    if (GetUsedBytes() >= capacity_bytes) return rocksdb::IOStatus::NoSpace(path);
    return target()->NewWritableFile(path, options, file, debug);
  }

  std::atomic<uint64_t> capacity_bytes = 512 << 20;

 private:
  const std::string directory_;
};

class CompactionCounter final : public rocksdb::EventListener {
 public:
  void OnCompactionCompleted(rocksdb::DB* /*database*/,
                             const rocksdb::CompactionJobInfo& /*job*/) override {
    ++attempt_count;
  }

  std::atomic<int> attempt_count = 0;
};

// Delays each compaction until `release`, or for 20 s.
struct CompactionBlocker : rocksdb::EventListener {
  void OnCompactionBegin(rocksdb::DB* /*database*/,
                         const rocksdb::CompactionJobInfo& /*job*/) override {
    release.WaitForNotificationWithTimeout(absl::Seconds(20));
  }

  absl::Notification release;
};

class EngineResourceTest : public testing::Test {
 protected:
  static constexpr int kRowsPerFile = 100;

  Status ReopenEngine() {
    engine_.reset();
    rocksdb::Options options = options_;
    options.listeners.push_back(compactions_);
    ASSIGN_OR_RETURN(engine_, OpenEngine(path_, EngineOpenMode::kCreate, options, volume_));
    return MakeOkStatus();
  }

  // The key ranges of all files overlap.
  static std::string MakeRowKey(int file_number, int row_number) {
    return MakeKey(kFirstUserKeyspace, fmt::format("{:04}-{:04}", row_number, file_number));
  }

  Status FlushMutations(const MutationBuffer& mutations) {
    RETURN_IF_ERROR(engine_->Write(++index_, mutations.GetMutations()));
    return engine_->Sync();
  }

  Status FlushRows(int file_number, int row_count = kRowsPerFile) {
    MutationBuffer rows;
    for (int number = 0; number < row_count; ++number)
      rows.Put(MakeRowKey(file_number, number), std::string(5000, 'x'));
    return FlushMutations(rows);
  }

  Status IngestKeyspaces(uint32_t first_number, uint32_t keyspace_count) {
    MutationBuffer rows;
    for (uint32_t number = first_number; number < first_number + keyspace_count; ++number)
      rows.Put(MakeKey(KeyspaceId{ToInteger(kFirstUserKeyspace) + number}, "key"), "value");
    return IngestMutations(rows);
  }

  Status IngestMutations(const MutationBuffer& rows) {
    ASSIGN_OR_RETURN(const auto writer, engine_->CreateStagingWriter({}));
    RETURN_IF_ERROR(writer->AppendMutations(rows.GetMutationList()));
    RETURN_IF_ERROR(writer->Finish());
    return engine_->Ingest(++index_, {}, {});
  }

  size_t CountRows() { return GetValueOrAbort(ScanRows(*engine_->TakeSnapshot())).size(); }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetChildPath("engine");
  const std::shared_ptr<LimitedFileSystem> volume_ = std::make_shared<LimitedFileSystem>(path_);
  const std::shared_ptr<CompactionCounter> compactions_ = std::make_shared<CompactionCounter>();
  rocksdb::Options options_ = MakeOptions({});
  std::unique_ptr<Engine> engine_;
  LogIndex index_{};
};

TEST_F(EngineResourceTest, DefersACompactionUntilItsOutputFits) {
  options_.target_file_size_base = 256 << 10;
  volume_->capacity_bytes = 6 << 20;
  ASSERT_OK(ReopenEngine());
  for (int file_number = 0; file_number < 8; ++file_number) ASSERT_OK(FlushRows(file_number));
  ASSERT_TRUE(WaitUntil([&] { return compactions_->attempt_count > 0; }));
  ASSERT_OK(engine_->GetBackgroundError());

  // Level 0 exceeds the count at which RocksDB stops writes, also after a restart.
  for (int count = 0; count < options_.level0_stop_writes_trigger; ++count)
    ASSERT_OK(FlushRows(0, /*row_count=*/1));
  ASSERT_OK(ReopenEngine());
  EXPECT_EQ(CountRows(), 8 * kRowsPerFile);

  MutationBuffer deletions;
  for (int number = 0; number < 7 * kRowsPerFile; ++number)
    deletions.Delete(MakeRowKey(number / kRowsPerFile, number % kRowsPerFile));
  ASSERT_OK(FlushMutations(deletions));
  EXPECT_TRUE(WaitUntil([&] { return volume_->GetUsedBytes() < 1 << 20; }));
  EXPECT_EQ(CountRows(), kRowsPerFile);
  EXPECT_OK(engine_->GetBackgroundError());
}

TEST_F(EngineResourceTest, ReportsTheSpaceForTheCompactionOfLevel0) {
  ASSERT_OK(ReopenEngine());
  EXPECT_EQ(engine_->GetStatistics().compaction_space_bytes, 0);
  for (int file_number = 0; file_number < 6; ++file_number) ASSERT_OK(FlushRows(file_number));
  EXPECT_GT(engine_->GetStatistics().compaction_space_bytes, volume_->GetUsedBytes());
  EXPECT_LT(engine_->GetStatistics().compaction_space_bytes, 3 * volume_->GetUsedBytes());
}

TEST_F(EngineResourceTest, OpensAlthoughObsoleteFilesFillTheVolume) {
  volume_->capacity_bytes = 1 << 20;
  ASSERT_OK(ReopenEngine());
  ASSERT_OK(FlushRows(0));
  for (const char* name : {"000900.sst", "staging/staged-1-1-0.tmp/rows-000001.sst"}) {
    engine_.reset();
    const std::string path = JoinPath(path_, name);
    std::filesystem::create_directories(GetParentDirectory(path));
    ASSERT_OK(WriteSyncedFile(GetPosixFileSystem(), path, std::string(1 << 20, 'x')));
    ASSERT_OK(ReopenEngine());
    EXPECT_EQ(CountRows(), kRowsPerFile);
  }
}

TEST_F(EngineResourceTest, KeepsTheFilesOfBothStatesOfAnUnsyncedManifest) {
  ASSERT_OK(ReopenEngine());
  for (int file_number = 0; file_number < 7; ++file_number) ASSERT_OK(FlushRows(file_number));
  const std::string copy_path = directory_.GetChildPath("copy");
  ASSERT_OK(engine_->CreateCheckpoint(copy_path).GetStatus());
  ASSERT_OK(FlushRows(7));
  ASSERT_TRUE(WaitUntil([&] { return compactions_->attempt_count > 0; }));
  engine_.reset();
  // Restores the input of the compaction, and the size of the MANIFEST from before it.
  for (const std::string& name : GetValueOrAbort(GetPosixFileSystem().ListDirectory(copy_path))) {
    if (!name.ends_with(".sst") && !name.starts_with("synced-")) continue;
    std::filesystem::copy_file(JoinPath(copy_path, name), JoinPath(path_, name),
                               name.ends_with(".sst")
                                   ? std::filesystem::copy_options::skip_existing
                                   : std::filesystem::copy_options::overwrite_existing);
  }
  volume_->capacity_bytes = volume_->GetUsedBytes();
  ASSERT_OK(WriteSyncedFile(GetPosixFileSystem(), JoinPath(path_, "000900.sst"), "orphan"));

  EXPECT_EQ(ReopenEngine().GetCode(), StatusCode::kDiskFull);
  EXPECT_EQ(volume_->GetUsedBytes(), volume_->capacity_bytes);
}

TEST_F(EngineResourceTest, FreesADroppedKeyspaceInLevel0OnceTheSnapshotIsReplaced) {
  options_.target_file_size_base = 256 << 10;
  ASSERT_OK(ReopenEngine());
  for (int file_number = 0; file_number < 3; ++file_number) ASSERT_OK(FlushRows(file_number));
  auto snapshot = engine_->TakeSnapshot();
  ASSERT_OK(
      engine_->Write(++index_, MutationBuffer().DropKeyspace(kFirstUserKeyspace).GetMutations()));
  EXPECT_TRUE(WaitUntil([&] {
    snapshot = engine_->TakeSnapshot();
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    return volume_->GetUsedBytes() < 100'000;
  }));
  // The release of any snapshot makes RocksDB rewrite the oldest of the three files of 500 KB.
  EXPECT_LT(engine_->GetStatistics().compacted_bytes, 1'000'000);
}

TEST_F(EngineResourceTest, DropReadsNoRowOfAnEarlierDrop) {
  ASSERT_OK(ReopenEngine());
  std::vector<uint64_t> read_sizes_bytes;
  for (uint32_t offset = 0; offset < 20; ++offset) {
    const KeyspaceId keyspace{ToInteger(kFirstUserKeyspace) + offset};
    rocksdb::get_perf_context()->Reset();
    ASSERT_OK(engine_->Write(++index_, MutationBuffer().DropKeyspace(keyspace).GetMutations()));
    read_sizes_bytes.push_back(rocksdb::get_perf_context()->iter_read_bytes);
  }
  EXPECT_EQ(read_sizes_bytes.back(), read_sizes_bytes.front());
}

TEST_F(EngineResourceTest, StagesManyKeyspacesInFewFiles) {
  ASSERT_OK(ReopenEngine());
  ASSERT_OK(IngestKeyspaces(0, 200));
  EXPECT_EQ(GetValueOrAbort(engine_->ListStagedFiles({})).size(), 16);
  EXPECT_EQ(CountRows(), 200);
}

TEST_F(EngineResourceTest, IngestedFilesInLevel0DoNotStopWrites) {
  constexpr uint32_t kKeyspaceCount = 20;
  const auto make_key = [](uint32_t number) {
    return MakeKey(KeyspaceId{ToInteger(kFirstUserKeyspace) + number}, "key");
  };
  options_.level0_slowdown_writes_trigger = options_.level0_stop_writes_trigger = 16;
  // A write stop would make the ingestion wait until a compaction has emptied level 0.
  const auto blocker = std::make_shared<CompactionBlocker>();
  options_.listeners.push_back(blocker);
  ASSERT_OK(ReopenEngine());
  // This file overlaps the staged ones, which therefore go to level 0.
  MutationBuffer old_rows;
  for (uint32_t number = 0; number < kKeyspaceCount; ++number)
    old_rows.Put(make_key(number), "old");
  ASSERT_OK(FlushMutations(old_rows));
  const auto writer = GetValueOrAbort(engine_->CreateStagingWriter({}));
  for (uint32_t number = 0; number < kKeyspaceCount; ++number) {
    ASSERT_OK(writer->AppendMutations(
        MutationBuffer().Put(make_key(number), std::string(1 << 20, 'x')).GetMutationList()));
  }
  ASSERT_OK(writer->Finish());
  ASSERT_OK(engine_->Ingest(++index_, {}, {}));
  EXPECT_GT(engine_->GetStatistics().level0_file_count, kKeyspaceCount);
  blocker->release.Notify();
}

TEST_F(EngineResourceTest, DeletesTheFilesOfALargeKeyspaceBetweenSmallOnes) {
  constexpr uint32_t kLargeKeyspaceNumber = 30;
  constexpr uint64_t kLargeSizeBytes = 2 << 20;
  const auto make_keyspace = [](uint32_t number) {
    return KeyspaceId{ToInteger(kFirstUserKeyspace) + number};
  };
  options_.disable_auto_compactions = true;
  options_.compression_per_level.clear();
  options_.compression = options_.bottommost_compression = rocksdb::kNoCompression;
  ASSERT_OK(ReopenEngine());
  // This file overlaps the staged ones, which therefore go to level 0.
  ASSERT_OK(FlushMutations(MutationBuffer().Put(MakeKey(make_keyspace(40), "key"), "value")));
  MutationBuffer rows;
  for (uint32_t number = 0; number < 40; ++number) {
    rows.Put(MakeKey(make_keyspace(number), "key"),
             std::string(number == kLargeKeyspaceNumber ? kLargeSizeBytes : 1, 'x'));
  }
  const auto writer = GetValueOrAbort(engine_->CreateStagingWriter({}));
  ASSERT_OK(writer->AppendMutations(rows.GetMutationList()));
  ASSERT_OK(writer->Finish());
  ASSERT_OK(engine_->Ingest(++index_, {}, {}));
  ASSERT_EQ(GetValueOrAbort(engine_->ListStagedFiles({})).size(), 18);

  const auto has_large_file = [&] {
    std::error_code error;
    return std::ranges::any_of(std::filesystem::directory_iterator(path_), [&](const auto& entry) {
      return entry.path().extension() == ".sst" && entry.file_size(error) >= kLargeSizeBytes;
    });
  };
  ASSERT_TRUE(has_large_file());
  ASSERT_OK(engine_->Write(
      ++index_, MutationBuffer().DropKeyspace(make_keyspace(kLargeKeyspaceNumber)).GetMutations()));
  EXPECT_TRUE(WaitUntil([&] { return !has_large_file(); }));
  EXPECT_EQ(CountRows(), 40);
  ASSERT_OK(ReopenEngine());
  EXPECT_EQ(CountRows(), 40);
}

// Two keyspaces of 2 MiB. An ingested file in level 0 has only a deletion in the first one.
class EngineIngestedDeletionTest : public EngineResourceTest {
 protected:
  static constexpr KeyspaceId kSecondKeyspace{ToInteger(kFirstUserKeyspace) + 1};

  void SetUp() override {
    options_.compression_per_level.clear();
    options_.compression = options_.bottommost_compression = rocksdb::kNoCompression;
    options_.disable_auto_compactions = true;
    ASSERT_OK(ReopenEngine());
    // This file overlaps the ingested ones, so their compaction must keep the deletion.
    ASSERT_OK(FlushMutations(MutationBuffer().Put(MakeKey(kSecondKeyspace, "last"), "value")));
    for (const KeyspaceId keyspace : {kFirstUserKeyspace, kSecondKeyspace}) {
      ASSERT_OK(IngestMutations(
          MutationBuffer().Put(MakeKey(keyspace, "key"), std::string(2 << 20, 'x'))));
    }
    ASSERT_OK(IngestMutations(MutationBuffer().Delete(MakeKey(kFirstUserKeyspace, "key"))));
  }

  void ExpectDropToFreeSpace() {
    ASSERT_GT(volume_->GetUsedBytes(), 4 << 20);
    ASSERT_OK(engine_->Write(++index_, MutationBuffer()
                                           .DropKeyspace(kFirstUserKeyspace)
                                           .DropKeyspace(kSecondKeyspace)
                                           .GetMutations()));
    EXPECT_TRUE(WaitUntil([&] { return volume_->GetUsedBytes() < 1 << 20; }));
    ASSERT_OK(engine_->GetBackgroundError());
    EXPECT_EQ(CountRows(), 0);
  }
};

TEST_F(EngineIngestedDeletionTest, DropFreesSpace) { ExpectDropToFreeSpace(); }

TEST_F(EngineIngestedDeletionTest, DropFreesSpaceIfNoCompactionOutputFits) {
  volume_->capacity_bytes = volume_->GetUsedBytes() + (1 << 20);
  ExpectDropToFreeSpace();
}

TEST_F(EngineResourceTest, HoldsMoreTableFilesThanTheOpenFileLimit) {
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit low_limit{256, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &original_limit); };
  ASSERT_OK(ReopenEngine());
  for (uint32_t number = 0; number < 320; number += 16) ASSERT_OK(IngestKeyspaces(number, 16));
  ASSERT_GT(engine_->ListTableFiles().size(), low_limit.rlim_cur);
  EXPECT_EQ(CountRows(), 320);
  ASSERT_OK(ReopenEngine());
  {
    // Each cursor keeps its table file in use.
    const auto snapshot = engine_->TakeSnapshot();
    std::vector<decltype(snapshot->OpenCursor({}, {}))> cursors;
    for (uint32_t number = 0; number < 320; ++number) {
      const KeyspaceId keyspace{ToInteger(kFirstUserKeyspace) + number};
      cursors.push_back(snapshot->OpenCursor(MakeKeyspaceRange(keyspace), ScanDirection::kForward));
      ASSERT_OK(cursors.back()->Advance(ReadTier::kAllowDisk).GetStatus());
      ASSERT_EQ(cursors.back()->GetValue(), "value");
    }
    const int client_descriptor = dup(STDERR_FILENO);
    close(client_descriptor);
    EXPECT_FALSE(client_descriptor < 0 || IsReservedDescriptor(client_descriptor));
    ASSERT_OK(IngestKeyspaces(320, 16));
  }
  EXPECT_EQ(CountRows(), 336);
  EXPECT_OK(engine_->GetBackgroundError());
  engine_.reset();
  engine_ = GetValueOrAbort(OpenEngine(path_, EngineOpenMode::kReadOnly, options_));
  EXPECT_EQ(CountRows(), 336);
}

}  // namespace
}  // namespace tallydb::rocks

// The guards against the defects of RocksDB that README.md lists.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <liburing.h>
#include <rocksdb/perf_context.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <latch>
#include <random>
#include <thread>

#include "base/clock.h"
#include "base/event_loop.h"
#include "base/fiber.h"
#include "base/state_file.h"
#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"
#include "engine/rocks/compatibility.h"
#include "engine/rocks/durability_tracker.h"
#include "engine/rocks/engine.h"
#include "engine/rocks/guarded_file_system.h"
#include "engine/rocks/options.h"
#include "engine/rocks/table_factory.h"
#include "engine/testing/engine_test_support.h"

namespace tallydb::rocks {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr KeyspaceId kTable{20000};
constexpr uint64_t kRowsPerEntry = 40;

// Fails one write or sync of the files whose path contains `pattern`.
class TransientErrorFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  TransientErrorFileSystem(std::string pattern, int successful_operation_count, IOStatus error)
      : FileSystemWrapper(Default()),
        pattern_(std::move(pattern)),
        remaining_count_(successful_operation_count),
        error_(std::move(error)) {}

  const char* Name() const override { return "TransientErrorFileSystem"; }
  bool HasFailed() const { return remaining_count_ < 0; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(path, options, file, debug);
    if (status.ok() && path.find(pattern_) != std::string::npos) {
      *file = std::make_unique<FailingFile>(std::move(*file), *this);
    }
    return status;
  }

 private:
  class FailingFile final : public rocksdb::FSWritableFileOwnerWrapper {
   public:
    FailingFile(std::unique_ptr<FSWritableFile> file, TransientErrorFileSystem& owner)
        : FSWritableFileOwnerWrapper(std::move(file)), owner_(owner) {}

    using FSWritableFileOwnerWrapper::Append;
    IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                    IODebugContext* debug) override {
      if (owner_.remaining_count_-- != 0) return target()->Append(data, options, debug);
      std::ignore = target()->Append({data.data(), data.size() / 2}, options, debug);
      return owner_.error_;
    }
    IOStatus Sync(const IOOptions& options, IODebugContext* debug) override {
      return owner_.remaining_count_-- != 0 ? target()->Sync(options, debug) : owner_.error_;
    }

   private:
    TransientErrorFileSystem& owner_;
  };

  const std::string pattern_;
  std::atomic<int> remaining_count_;
  const IOStatus error_;
};

// Records file creations (C), renames to CURRENT (R) and directory syncs (S).
class NameRecordingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  NameRecordingFileSystem() : FileSystemWrapper(Default()) {}

  const char* Name() const override { return "NameRecordingFileSystem"; }
  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* debug) override {
    events += 'C';
    return target()->NewWritableFile(path, options, file, debug);
  }
  IOStatus RenameFile(const std::string& from, const std::string& to, const IOOptions& options,
                      IODebugContext* debug) override {
    if (to.ends_with("CURRENT")) events += 'R';
    return target()->RenameFile(from, to, options, debug);
  }
  IOStatus NewDirectory(const std::string& /*path*/, const IOOptions& /*options*/,
                        std::unique_ptr<rocksdb::FSDirectory>* directory,
                        IODebugContext* /*debug*/) override {
    *directory = std::make_unique<Directory>(events);
    return IOStatus::OK();
  }

  std::string events;

 private:
  struct Directory final : rocksdb::FSDirectory {
    explicit Directory(std::string& all_events) : events(all_events) {}
    IOStatus Fsync(const IOOptions& /*options*/, IODebugContext* /*debug*/) override {
      events += 'S';
      return IOStatus::OK();
    }
    std::string& events;
  };
};

// Delays the threads other than its creator when they read the size of a table file.
class PausingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  PausingFileSystem() : FileSystemWrapper(Default()) {}

  const char* Name() const override { return "PausingFileSystem"; }
  IOStatus GetFileSize(const std::string& path, const IOOptions& options, uint64_t* size_bytes,
                       IODebugContext* debug) override {
    if (path.ends_with(".sst")) {
      while (is_paused && std::this_thread::get_id() != creator_id_) std::this_thread::yield();
      ++size_check_count;
    }
    return target()->GetFileSize(path, options, size_bytes, debug);
  }

  std::atomic<bool> is_paused = true;
  std::atomic<int> size_check_count = 0;

 private:
  const std::thread::id creator_id_ = std::this_thread::get_id();
};

// Counts the descriptors of this process that refer to a table file.
size_t CountOpenTableFiles() {
  return std::ranges::count_if(
      std::filesystem::directory_iterator("/proc/self/fd"), [](const auto& entry) {
        std::error_code error;
        return std::filesystem::read_symlink(entry, error).extension() == ".sst";
      });
}

// The log entry at `index`: it overwrites some rows of earlier entries.
MutationBuffer MakeEntry(uint64_t index) {
  MutationBuffer buffer;
  std::mt19937_64 random(index);
  for (uint64_t row = 0; row < kRowsPerEntry; ++row) {
    buffer.Put(MakeKey(kTable, std::to_string(random() % 20000)), fmt::format("{:100}", index));
  }
  return buffer;
}

RowList ReplayInModel(uint64_t last_index) {
  std::map<std::string, std::string> model;
  for (uint64_t index = 1; index <= last_index; ++index) MakeEntry(index).ApplyTo(model);
  return {model.begin(), model.end()};
}

class RocksFaultTest : public ::testing::Test {
 protected:
  Status Open(const std::shared_ptr<rocksdb::FileSystem>& base = rocksdb::FileSystem::Default()) {
    engine_.reset();
    ASSIGN_OR_RETURN(
        engine_, OpenEngine(path_, EngineOpenMode::kCreate, options_, base, memory_size_bytes_));
    return MakeOkStatus();
  }

  // Every fourth entry takes the path of a replica.
  Status CommitEntry(uint64_t index) {
    const BranchId id{{Epoch{1}, LogIndex{index}}};
    const MutationBuffer entry = MakeEntry(index);
    if (index % 4 == 0) {
      RETURN_IF_ERROR(engine_->Write(id.position.index, entry.GetMutations()));
    } else {
      RETURN_IF_ERROR(engine_->Prepare(id, entry.GetMutations()));
      if (index % 10 == 1) RETURN_IF_ERROR(engine_->SyncPrepared());
      RETURN_IF_ERROR(engine_->Commit(id));
    }
    engine_->MarkApplied(id.position.index);
    return MakeOkStatus();
  }

  void CommitEntries(uint64_t last_index) {
    for (uint64_t index = 1; index <= last_index; ++index) ASSERT_OK(CommitEntry(index));
  }

  void ExpectRecoveryByReplay(LogIndex durable_index, uint64_t last_index) {
    ASSERT_OK(Open());
    EXPECT_LE(engine_->GetHighestWrittenIndex(), LogIndex{last_index});
    for (const BranchId id : engine_->ListPrepared()) ASSERT_OK(engine_->Rollback(id));
    for (LogIndex index = durable_index + 1; index <= LogIndex{last_index}; ++index) {
      ASSERT_OK(engine_->Write(index, MakeEntry(ToInteger(index)).GetMutations()));
    }
    EXPECT_TRUE(GetValueOrAbort(ScanRows(*engine_->TakeSnapshot())) == ReplayInModel(last_index));
  }

  std::vector<std::string> ListFiles(std::string_view suffix) const {
    std::vector<std::string> paths;
    for (const std::string& name : GetValueOrAbort(GetPosixFileSystem().ListDirectory(path_))) {
      if (name.ends_with(suffix)) paths.push_back(JoinPath(path_, name));
    }
    return paths;
  }

  static void Overwrite(const std::string& path, uint64_t offset, std::string_view bytes) {
    ASSERT_OK(GetValueOrAbort(GetPosixFileSystem().OpenFile(path, OpenMode::kReadWrite))
                  ->Write(offset, bytes));
  }

  void ReopenWithoutPageCache() {
    ASSERT_OK(Open());
    for (const std::string& path : ListFiles(".sst")) {
      const int descriptor = open(path.c_str(), O_RDONLY);
      posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
      close(descriptor);
    }
  }

  // Leaves all rows in several files of one level below level 0.
  void CreateSortedRun() {
    options_.target_file_size_base = 32 << 10;
    options_.level0_file_num_compaction_trigger = 1;
    ASSERT_OK(Open());
    CommitEntries(150);
    ASSERT_OK(engine_->Sync());
    ASSERT_TRUE(WaitUntil([&] { return engine_->GetStatistics().level0_file_count == 0; }));
    ASSERT_OK(Open());
    ASSERT_GE(ListFiles(".sst").size(), 4);
  }

  // Writes the same `row_count` keys in each call, and waits until level 0 is empty.
  void WriteSmallRows(uint32_t row_count) {
    for (uint32_t row_number = 0; row_number < row_count;) {
      MutationBuffer rows;
      for (int count = 0; count < 1000; ++count) {
        rows.Put(MakeKey(kTable, fmt::format("{:08}", row_number++)), "");
      }
      ASSERT_OK(engine_->Write(LogIndex{1}, rows.GetMutations()));
    }
    ASSERT_OK(engine_->Sync());
    if (options_.disable_auto_compactions) return;
    ASSERT_TRUE(WaitUntil([&] { return engine_->GetStatistics().level0_file_count == 0; }));
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetChildPath("engine");
  uint64_t memory_size_bytes_ = 0;
  rocksdb::Options options_ = MakeOptions({.memory_budget_bytes = size_t{1} << 20});
  std::unique_ptr<Engine> engine_;
};

TEST_F(RocksFaultTest, StopsAtATransientErrorInEachKindOfFileAndRecoversByReplay) {
  for (const auto& [pattern, stride] : {std::pair(".log", 13), {".sst", 3}, {"MANIFEST", 5}}) {
    for (int step = 0; step < 6; ++step) {
      SCOPED_TRACE(
          fmt::format("pattern={}, successful_operation_count={}", pattern, step * stride));
      const auto file_system = std::make_shared<TransientErrorFileSystem>(
          pattern, step * stride, step % 2 == 0 ? IOStatus::IOError() : IOStatus::NoSpace());
      uint64_t last_index = 0;
      LogIndex durable_index{};
      if (Open(file_system).IsOk()) {
        while (CommitEntry(++last_index).IsOk()) ASSERT_LT(last_index, 10000);
        EXPECT_EQ(engine_->GetBackgroundError().GetCode(),
                  step % 2 == 0 ? StatusCode::kIoError : StatusCode::kDiskFull);
        EXPECT_FALSE(engine_->Sync().IsOk());
        durable_index = engine_->GetDurableIndex();
      }
      ASSERT_TRUE(file_system->HasFailed());
      ExpectRecoveryByReplay(durable_index, last_index);
      engine_.reset();
      ASSERT_OK(GetPosixFileSystem().Remove(path_));
    }
  }
}

// Prepares of several blocks each stay open, so the first file is retained after its flush.
TEST_F(RocksFaultTest, OpensWithAHoleAnywhereInTheWriteAheadLog) {
  options_.write_buffer_size = 64 << 20;
  const auto large_branch = MutationBuffer().Put(MakeKey(kTable), std::string(70'000, 'x'));
  ASSERT_OK(Open());
  for (uint64_t index = 1; index <= 14; ++index) {
    ASSERT_OK(CommitEntry(index));
    if (index == 7) {
      ASSERT_OK(engine_->Sync());
    }
    if (index % 3 != 0) continue;
    ASSERT_OK(engine_->Prepare({{Epoch{2}, LogIndex{index}}}, large_branch.GetMutations()));
  }
  engine_.reset();
  const std::string original_path = directory_.GetChildPath("original");
  std::filesystem::copy(path_, original_path);

  int hole_count = 0;
  for (const std::string& path : ListFiles(".log")) {
    const uint64_t size_bytes =
        std::filesystem::file_size(original_path / std::filesystem::path(path).filename());
    // The stride also hits each block's first sector, which holds a fragment header.
    for (uint64_t offset = 0; offset < size_bytes; offset += 32 * kSectorSizeBytes) {
      SCOPED_TRACE(fmt::format("path={}, offset={}", path, offset));
      engine_.reset();
      std::filesystem::remove_all(path_);
      std::filesystem::copy(original_path, path_);
      Overwrite(path, offset, std::string(kSectorSizeBytes, ++hole_count % 3 == 0 ? 'y' : '\0'));
      ASSERT_NO_FATAL_FAILURE(ExpectRecoveryByReplay(LogIndex{7}, 14));
    }
  }
  EXPECT_GE(hole_count, 20);
}

TEST_F(RocksFaultTest, RecoversOnlyTheEndOfALargeWriteAheadFile) {
  options_ = MakeOptions({.memory_budget_bytes = 1 << 30, .maximum_memtable_bytes = 128 << 20});
  const auto large_branch = MutationBuffer().Put(MakeKey(kTable), std::string(1'000'000, 'x'));
  const BranchId open_id{{Epoch{2}, LogIndex{71}}};
  const BranchId early_id{{Epoch{3}, LogIndex{1}}};
  ASSERT_OK(Open());
  ASSERT_OK(engine_->Prepare(early_id, large_branch.GetMutations()));
  ASSERT_OK(Open());
  ASSERT_OK(engine_->Rollback(early_id));
  for (uint64_t index = 1; index <= 70; ++index) {
    ASSERT_OK(CommitEntry(index));
    ASSERT_OK(engine_->Prepare({{Epoch{2}, LogIndex{index}}}, large_branch.GetMutations()));
    ASSERT_OK(engine_->Rollback({{Epoch{2}, LogIndex{index}}}));
  }
  ASSERT_OK(engine_->Prepare(open_id, large_branch.GetMutations()));

  ASSERT_OK(Open());

  EXPECT_THAT(engine_->ListPrepared(), ::testing::ElementsAre(open_id));
  EXPECT_EQ(engine_->GetHighestWrittenIndex(), LogIndex{70});
  EXPECT_EQ(engine_->GetDurableIndex(), LogIndex{});
  ExpectRecoveryByReplay(LogIndex{}, 70);
}

TEST_F(RocksFaultTest, DiscardsATornManifestRecordButRefusesDamageToASyncedOne) {
  ASSERT_OK(Open());
  CommitEntries(20);
  ASSERT_OK(engine_->Sync());
  engine_.reset();
  const std::string current =
      GetValueOrAbort(ReadWholeFile(GetPosixFileSystem(), path_ + "/CURRENT"));
  const std::string path = JoinPath(path_, current.substr(0, current.size() - 1));
  const std::string synced = GetValueOrAbort(ReadWholeFile(GetPosixFileSystem(), path));
  const auto open_with_manifest = [&](const std::string& content) {
    EXPECT_OK(WriteSyncedFile(GetPosixFileSystem(), path, content));
    return Open().GetCode();
  };

  EXPECT_EQ(open_with_manifest(synced.substr(0, synced.size() - 1) + "?"),
            StatusCode::kDataCorrupted);
  EXPECT_EQ(open_with_manifest(synced.substr(0, synced.size() - 1)), StatusCode::kDataCorrupted);
  // The header of the first record, with lost sectors in place of its payload.
  ASSERT_EQ(open_with_manifest(synced + synced.substr(0, 7) + std::string(1024, '\0')),
            StatusCode::kSuccessfulCompletion);
  ExpectRecoveryByReplay(LogIndex{20}, 20);
}

// A power loss can keep a rename and lose the earlier creation of the file that CURRENT names.
TEST_F(RocksFaultTest, SyncsTheDirectoryBeforeAndAfterReplacingCurrent) {
  const auto file_system = std::make_shared<NameRecordingFileSystem>();
  ASSERT_OK(Open(file_system));
  CommitEntries(3);
  ASSERT_OK(Open(file_system));
  engine_.reset();

  EXPECT_GE(std::ranges::count(file_system->events, 'R'), 2);
  EXPECT_THAT(file_system->events, ::testing::Not(::testing::ContainsRegex("[^S]R|R[^S]")));
}

TEST_F(RocksFaultTest, DurableIndexNeedsNoWriteAheadFile) {
  ASSERT_OK(Open());
  CommitEntries(300);
  ASSERT_TRUE(WaitUntil([&] { return engine_->GetDurableIndex() > LogIndex{200}; }));
  const LogIndex durable_index = engine_->GetDurableIndex();
  EXPECT_LE(ListFiles(".log").size(), 8);
  engine_.reset();
  for (const std::string& path : ListFiles(".log")) ASSERT_OK(GetPosixFileSystem().Remove(path));

  ExpectRecoveryByReplay(durable_index, 300);
}

TEST_F(RocksFaultTest, ScanFailsInsteadOfSkippingAFileWithADamagedFirstBlock) {
  CreateSortedRun();
  Overwrite(ListFiles(".sst")[2], 10, "damage");

  for (const ScanDirection direction : {ScanDirection::kForward, ScanDirection::kBackward}) {
    EXPECT_EQ(ScanRows(*engine_->TakeSnapshot(), MakeFullRange(), direction).GetStatus().GetCode(),
              StatusCode::kDataCorrupted);
  }
  EXPECT_EQ(engine_->VerifyChecksums().GetCode(), StatusCode::kDataCorrupted);
}

TEST_F(RocksFaultTest, CompactionFailsInsteadOfDroppingADamagedFile) {
  CreateSortedRun();
  const std::string damaged_path = ListFiles(".sst")[2];
  Overwrite(damaged_path, 10, "damage");

  ASSERT_OK(CommitEntry(151));
  std::ignore = engine_->Sync();

  ASSERT_TRUE(WaitUntil([&] { return !engine_->GetBackgroundError().IsOk(); }));
  EXPECT_EQ(engine_->GetBackgroundError().GetCode(), StatusCode::kDataCorrupted);
  EXPECT_TRUE(std::filesystem::exists(damaged_path));
}

TEST_F(RocksFaultTest, ReadsAreCompleteAfterPageCacheMisses) {
  CreateSortedRun();
  const RowList expected = ReplayInModel(150);
  ReopenWithoutPageCache();
  EXPECT_TRUE(GetValueOrAbort(ScanRows(*engine_->TakeSnapshot())) == expected);
  ReopenWithoutPageCache();
  const auto snapshot = engine_->TakeSnapshot();
  for (const auto& [key, value] : expected)
    ASSERT_EQ(GetValueOrAbort(ReadRow(*snapshot, key)), value);
}

// With a memory of one byte, the first read of a block bypasses the page cache.
class ColdReadTest : public RocksFaultTest, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(MemorySizes, ColdReadTest, testing::Values(0, 1));

TEST_P(ColdReadTest, ConcurrentFibersReadColdRowsWithoutAnotherThread) {
  memory_size_bytes_ = GetParam();
  io_uring ring{};
  if (io_uring_queue_init(1, &ring, IORING_SETUP_COOP_TASKRUN) != 0) GTEST_SKIP() << "no io_uring";
  io_uring_queue_exit(&ring);
  CreateSortedRun();
  const RowList expected = ReplayInModel(150);
  ReopenWithoutPageCache();
  if (IsPageCacheInaccessible()) GTEST_SKIP() << "no RWF_NOWAIT";
  const auto snapshot = engine_->TakeSnapshot();
  std::string absent_value;
  while (GetValueOrAbort(snapshot->Get(MakeKey(KeyspaceId{30000}), ReadTier::kCacheOnly,
                                       absent_value)) == ReadOutcome::kNeedsDisk) {
    std::this_thread::yield();  // The table files are being opened.
  }

  constexpr size_t kFiberCount = 50;
  std::latch finished_fibers(kFiberCount);
  EventLoop loop("reader");
  for (size_t number = 0; number < kFiberCount; ++number) {
    const auto read_row = [&, row = expected[number * expected.size() / kFiberCount]] {
      std::string value;
      EXPECT_EQ(GetValueOrAbort(snapshot->Get(row.first, ReadTier::kAllowSuspension, value)),
                ReadOutcome::kFound);
      EXPECT_EQ(value, row.second);
      finished_fibers.count_down();
    };
    loop.Post([read_row] { StartFiber(read_row); });
  }
  finished_fibers.wait();
}

TEST_F(RocksFaultTest, AReadOfAFileThatWasTruncatedWhileOpenIsNeverShort) {
  CreateSortedRun();
  const auto damage = std::make_shared<DamageTracker>();
  const auto file_system = CreateGuardedFileSystem(rocksdb::FileSystem::Default(),
                                                   std::make_shared<ErrorLatch>(), damage);
  const std::string path = ListFiles(".sst")[0];
  std::unique_ptr<rocksdb::FSRandomAccessFile> file;
  ASSERT_TRUE(file_system->NewRandomAccessFile(path, {}, &file, nullptr).ok());
  std::filesystem::resize_file(path, 10);
  std::string buffer(20, '\0');
  rocksdb::Slice result;
  EXPECT_TRUE(file->Read(0, buffer.size(), {}, &result, buffer.data(), nullptr).IsCorruption());
  EXPECT_EQ(damage->GetDamage().GetCode(), StatusCode::kDataCorrupted);
}

TEST_F(RocksFaultTest, PointReadStartsNoReadAfterItsFirstPageCacheMiss) {
  CreateSortedRun();
  const auto file_system =
      CreateGuardedFileSystem(rocksdb::FileSystem::Default(), std::make_shared<ErrorLatch>(),
                              std::make_shared<DamageTracker>());
  const std::string path = ListFiles(".sst")[0];
  std::unique_ptr<rocksdb::FSRandomAccessFile> file;
  ASSERT_TRUE(file_system->NewRandomAccessFile(path, {}, &file, nullptr).ok());
  const auto can_read_byte = [&](uint64_t offset) {
    char byte = 0;
    rocksdb::Slice result;
    return file->Read(offset, 1, {}, &result, &byte, nullptr).ok();
  };
  ASSERT_TRUE(can_read_byte(0));
  {
    const ReadTierScope scope(ReadTier::kCacheOnly, ReadTierScope::PointRead{});
    EXPECT_FALSE(can_read_byte(std::filesystem::file_size(path)));  // Counts as a miss.
    EXPECT_FALSE(can_read_byte(0));
  }
  EXPECT_TRUE(can_read_byte(0));
}

TEST_F(RocksFaultTest, WritesResumeAfterAStall) {
  options_.level0_file_num_compaction_trigger = 1;
  options_.level0_slowdown_writes_trigger = 1;
  options_.level0_stop_writes_trigger = 2;
  ASSERT_OK(Open());
  CommitEntries(300);

  EXPECT_GT(engine_->GetStatistics().write_stall_count, 0);
  EXPECT_TRUE(WaitUntil([&] { return !engine_->IsOverloaded(); }));
  EXPECT_TRUE(GetValueOrAbort(ScanRows(*engine_->TakeSnapshot())) == ReplayInModel(300));
}

TEST_F(RocksFaultTest, ReclaimsTheSpaceOfDeletedRowsAndDroppedKeyspaces) {
  for (const std::string_view method : {"write", "ingest", "drop"}) {
    SCOPED_TRACE(method);
    const bool drops_keyspace = method == "drop";
    CreateSortedRun();
    options_.level0_file_num_compaction_trigger = 8;
    ASSERT_OK(Open());
    const uint64_t full_size_bytes = engine_->GetStatistics().table_file_bytes;
    MutationBuffer deletions;
    if (drops_keyspace) deletions.DropKeyspace(kTable);
    for (const auto& [key, value] : drops_keyspace ? RowList() : ReplayInModel(150)) {
      deletions.Delete(key);
    }
    if (method == "ingest") {
      const auto writer = GetValueOrAbort(engine_->CreateStagingWriter({}));
      ASSERT_OK(writer->AppendMutations(deletions.GetMutationList()));
      ASSERT_OK(writer->Finish());
      ASSERT_OK(engine_->Ingest(LogIndex{151}, {}, {}));
    } else {
      ASSERT_OK(engine_->Write(LogIndex{151}, deletions.GetMutations()));
    }
    ASSERT_OK(engine_->Sync());

    EXPECT_TRUE(WaitUntil(
        [&] { return engine_->GetStatistics().table_file_bytes < full_size_bytes / 10; }));
  }
}

TEST_F(RocksFaultTest, DeletesTheFilesOfADroppedKeyspaceAfterItsLastSnapshotWithoutReadingThem) {
  for (const bool reopens : {false, true}) {
    SCOPED_TRACE(reopens);
    engine_.reset();
    ASSERT_OK(GetPosixFileSystem().Remove(path_));
    CreateSortedRun();
    options_.level0_file_num_compaction_trigger = 8;
    ASSERT_OK(Open());
    const std::string path = ListFiles(".sst")[2];
    auto snapshot = engine_->TakeSnapshot();
    MutationBuffer drop;
    drop.DropKeyspace(kTable);
    ASSERT_OK(engine_->Write(LogIndex{151}, drop.GetMutations()));
    if (reopens) {
      ASSERT_OK(engine_->Sync());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    EXPECT_TRUE(GetValueOrAbort(ScanRows(*snapshot)) == ReplayInModel(150));

    Overwrite(path, 10, "damage");
    if (reopens) {
      ASSERT_OK(Open());
    }
    snapshot.reset();
    EXPECT_TRUE(WaitUntil([&] { return !std::filesystem::exists(path); }));
    EXPECT_OK(engine_->GetBackgroundError());
    ASSERT_OK(Open());
    EXPECT_TRUE(GetValueOrAbort(ScanRows(*engine_->TakeSnapshot())).empty());
  }
}

// RocksDB then reports the same oldest sequence number as without a snapshot.
TEST_F(RocksFaultTest, KeepsTheFilesOfADroppedKeyspaceBesideASnapshotOfTheEmptyDatabase) {
  options_.target_file_size_base = 32 << 10;
  options_.level0_file_num_compaction_trigger = 1;
  ASSERT_OK(Open());
  const auto empty_snapshot = engine_->TakeSnapshot();
  CommitEntries(150);
  ASSERT_OK(engine_->Sync());
  ASSERT_TRUE(WaitUntil([&] { return engine_->GetStatistics().level0_file_count == 0; }));
  const auto snapshot = engine_->TakeSnapshot();
  MutationBuffer drop;
  drop.DropKeyspace(kTable);
  ASSERT_OK(engine_->Write(LogIndex{151}, drop.GetMutations()));
  std::this_thread::sleep_for(std::chrono::milliseconds(300));

  EXPECT_TRUE(GetValueOrAbort(ScanRows(*snapshot)) == ReplayInModel(150));
}

TEST_F(RocksFaultTest, OpensAndServesBeforeAllTableFilesAreOpen) {
  CreateSortedRun();
  ASSERT_GT(ListFiles(".sst").size(), 8);
  const auto file_system = std::make_shared<PausingFileSystem>();
  ASSERT_OK(Open(file_system));
  const auto snapshot = engine_->TakeSnapshot();
  const RowList expected = ReplayInModel(150);
  std::string value;
  const auto read_last_row = [&](ReadTier tier) {
    return GetValueOrAbort(snapshot->Get(expected.back().first, tier, value));
  };

  EXPECT_LE(CountOpenTableFiles(), 4);
  EXPECT_EQ(file_system->size_check_count, 0);
  EXPECT_EQ(read_last_row(ReadTier::kCacheOnly), ReadOutcome::kNeedsDisk);
  EXPECT_EQ(GetValueOrAbort(snapshot->OpenCursor(MakeFullRange(), ScanDirection::kForward)
                                ->Advance(ReadTier::kCacheOnly)),
            ReadOutcome::kNeedsDisk);
  EXPECT_EQ(read_last_row(ReadTier::kAllowDisk), ReadOutcome::kFound);
  EXPECT_EQ(value, expected.back().second);

  file_system->is_paused = false;
  ASSERT_TRUE(
      WaitUntil([&] { return read_last_row(ReadTier::kCacheOnly) == ReadOutcome::kFound; }));
  EXPECT_EQ(CountOpenTableFiles(), ListFiles(".sst").size());
  EXPECT_TRUE(GetValueOrAbort(ScanRows(*snapshot)) == expected);
}

TEST_F(RocksFaultTest, ReportsAMissingResizedOrDamagedTableFileWithoutARead) {
  CreateSortedRun();
  engine_.reset();
  const std::string copy_path = directory_.GetChildPath("copy");
  for (const std::string& path : ListFiles(".sst")) {
    const uint64_t size_bytes = std::filesystem::file_size(path);
    std::filesystem::rename(path, copy_path);
    EXPECT_EQ(Open().GetCode(), StatusCode::kDataCorrupted);
    for (const uint64_t new_size_bytes : {size_bytes - 1, size_bytes, size_bytes + 1}) {
      std::filesystem::copy(copy_path, path);
      std::filesystem::resize_file(path, new_size_bytes);
      if (new_size_bytes == size_bytes) Overwrite(path, size_bytes - 6, "damage");
      Status status = Open();
      if (status.IsOk())
        WaitUntil([&] { return !(status = engine_->GetBackgroundError()).IsOk(); });
      EXPECT_EQ(status.GetCode(), StatusCode::kDataCorrupted) << path << " " << new_size_bytes;
      engine_.reset();
      std::filesystem::remove(path);
    }
    std::filesystem::rename(copy_path, path);
  }
  ExpectRecoveryByReplay(LogIndex{150}, 150);
}

TEST_F(RocksFaultTest, DeletedTableFilesLeaveNothingInTheCache) {
  options_ = MakeOptions({.memory_budget_bytes = size_t{256} << 20});
  options_.level0_file_num_compaction_trigger = 1;
  ASSERT_OK(Open());
  uint64_t first_size_bytes = 0;
  for (int round = 0; round < 8; ++round) {
    WriteSmallRows(200'000);
    if (round == 0) first_size_bytes = engine_->GetStatistics().block_cache_bytes;
  }
  EXPECT_TRUE(WaitUntil(
      [&] { return engine_->GetStatistics().block_cache_bytes <= 2 * first_size_bytes; }));
}

TEST_F(RocksFaultTest, PinsManyFiltersOnlyAfterFrequentPointReads) {
  options_ = MakeOptions({.memory_budget_bytes = size_t{1} << 30, .unread_filter_limit_bytes = 0});
  options_.level0_file_num_compaction_trigger = 1;
  ASSERT_OK(Open());
  const auto measure_filter_bytes = [&] {
    for (int round = 0; round < 2; ++round) WriteSmallRows(800'000);
    EXPECT_TRUE(WaitUntil([&] { return ListFiles(".sst").size() == 1; }));
    return engine_->GetStatistics().block_cache_bytes;
  };
  const size_t unread_bytes = measure_filter_bytes();

  for (int count = 0; count < 2 * 65536; ++count)
    ASSERT_OK(ReadRow(*engine_->TakeSnapshot(), MakeKey(kTable, "absent")).GetStatus());

  EXPECT_GT(measure_filter_bytes(), unread_bytes + 500'000);
}

TEST_F(RocksFaultTest, FiltersFitIntoALoweredMemoryBudget) {
  constexpr uint32_t kRowCount = 2'000'000;
  constexpr size_t kLoweredBudgetBytes = 2 << 20;
  options_ = MakeOptions({.memory_budget_bytes = size_t{256} << 20});
  options_.write_buffer_size = 4 << 20;
  options_.level0_file_num_compaction_trigger = 1;
  options_.target_file_size_base = 1 << 20;
  ASSERT_OK(Open());
  WriteSmallRows(kRowCount);
  ASSERT_GT(engine_->GetStatistics().block_cache_bytes, kLoweredBudgetBytes);
  const std::vector<std::string> old_paths = ListFiles(".sst");

  options_ = MakeOptions({.memory_budget_bytes = kLoweredBudgetBytes});
  options_.max_bytes_for_level_base = 1 << 30;  // No other compaction starts.
  ASSERT_OK(Open());

  EXPECT_TRUE(WaitUntil([&] {
    return std::ranges::none_of(
        old_paths, [](const std::string& path) { return std::filesystem::exists(path); });
  }));
  EXPECT_LT(engine_->GetStatistics().block_cache_bytes, kLoweredBudgetBytes);
  EXPECT_EQ(GetValueOrAbort(ScanRows(*engine_->TakeSnapshot())).size(), kRowCount);
  EXPECT_OK(engine_->GetBackgroundError());
}

TEST_F(RocksFaultTest, LookupsBeyondThePinningLimitReadOnlyPartitionedFilters) {
  for (const bool is_partitioned : {false, true}) {
    options_ = MakeOptions({.memory_budget_bytes = size_t{256} << 20});
    options_.disable_auto_compactions = true;  // A file of level 0 is not rewritten.
    if (is_partitioned) InstallTableFactory(options_, /*cache_size_bytes=*/0, 0);
    ASSERT_OK(Open());
    WriteSmallRows(50'000);
    InstallTableFactory(options_, /*cache_size_bytes=*/0, 0);
    ASSERT_OK(Open());

    rocksdb::get_perf_context()->Reset();
    ASSERT_OK(ReadRow(*engine_->TakeSnapshot(), MakeKey(kTable, "00000100 absent")).GetStatus());

    EXPECT_EQ(rocksdb::get_perf_context()->filter_block_read_count, is_partitioned ? 1 : 0);
  }
}

TEST_F(RocksFaultTest, RefusesUnknownFormatVersion) {
  ASSERT_OK(Open());
  ASSERT_OK(WriteStateFile(GetPosixFileSystem(), JoinPath(path_, "FORMAT"), 99, ""));
  EXPECT_THAT(Open().ToString(), ::testing::HasSubstr("format version 99"));
}

TEST_F(RocksFaultTest, IgnoresFailedWriteOfOptionsFile) {
  for (int successful_count = 0; successful_count < 2; ++successful_count) {
    const auto volume = std::make_shared<TransientErrorFileSystem>("OPTIONS-", successful_count,
                                                                   IOStatus::NoSpace());
    ASSERT_OK(Open(volume));
    ASSERT_TRUE(volume->HasFailed());
    ASSERT_OK(CommitEntry(successful_count + 1));
    ASSERT_OK(engine_->Sync());
  }
  ExpectRecoveryByReplay(LogIndex{2}, 2);
}

TEST_F(RocksFaultTest, SecondColumnFamilyStopsDurableIndex) {
  const auto latch = std::make_shared<ErrorLatch>();
  const auto tracker = std::make_shared<DurabilityTracker>(latch);
  rocksdb::Options options;
  options.create_if_missing = true;
  options.listeners = {tracker};
  std::unique_ptr<rocksdb::DB> database;
  ASSERT_TRUE(OpenDatabase(database, [&](auto* opened) {
                return rocksdb::DB::Open(options, path_, opened);
              }).ok());
  rocksdb::ColumnFamilyHandle* family = nullptr;
  ASSERT_TRUE(database->CreateColumnFamily(options, "second", &family).ok());
  EXPECT_TRUE(database->Put({}, family, "unflushed", "").ok());
  EXPECT_TRUE(database->Put({}, "flushed", "").ok());
  tracker->MarkApplied(LogIndex{1}, database->GetLatestSequenceNumber());
  EXPECT_TRUE(database->Flush({}).ok());
  database->DestroyColumnFamilyHandle(family);
  EXPECT_TRUE(database->PauseBackgroundWork().ok());  // Waits for the listener.
  EXPECT_EQ(tracker->GetDurableIndex(), LogIndex{});
  EXPECT_TRUE(latch->HasError());
}

TEST_F(RocksFaultTest, FreeSpaceExcludesReservedBlocks) {
  ASSERT_OK(Open());
  const std::filesystem::space_info space = std::filesystem::space(path_);
  const uint64_t reserved_bytes = space.free - space.available;
  // Other processes change the free space meanwhile.
  if (reserved_bytes < uint64_t{1} << 30) GTEST_SKIP() << "reserved_bytes=" << reserved_bytes;
  uint64_t free_bytes = 0;
  ASSERT_TRUE(CreateBaseFileSystem()->GetFreeSpace(path_, {}, &free_bytes, nullptr).ok());
  EXPECT_NEAR(free_bytes, space.available, static_cast<double>(reserved_bytes) / 2);
}

}  // namespace
}  // namespace tallydb::rocks

#include "engine/rocks/table_opener.h"

#include <rocksdb/table_properties.h>
#include <rocksdb/version.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <functional>

#include "base/executor.h"
#include "base/thread_start.h"
#include "engine/rocks/compaction_space_guard.h"
#include "engine/rocks/conversions.h"
#include "engine/rocks/metadata.h"
#include "engine/rocks/properties.h"
#include "engine/rocks/stoppable_sleep.h"
#include "engine/rocks/table_factory.h"

namespace tallydb::rocks {
namespace {

// Up to this many files are opened by the constructor, which is faster than starting threads.
constexpr size_t kSynchronousFileCount = 8;
constexpr size_t kOpeningThreadCount = 4;
constexpr Duration kFileCountInterval = std::chrono::milliseconds(500);

uint64_t CountLiveTableFiles(rocksdb::DB& database) {
  uint64_t file_count = 0;
  for (int level = 0; level < database.NumberLevels(); ++level) {
    file_count += GetNumericProperty(
        database, rocksdb::DB::Properties::kNumFilesAtLevelPrefix + std::to_string(level));
  }
  return file_count;
}

std::string GetTablePath(const rocksdb::LiveFileMetaData& file) { return file.db_path + file.name; }

// A compaction can have deleted `file`. If it is still live, opening it reports its absence.
Status CheckTableSize(rocksdb::Env& environment, const rocksdb::LiveFileMetaData& file) {
  uint64_t size_bytes = 0;
  if (!environment.GetFileSize(GetTablePath(file), &size_bytes).ok() || size_bytes == file.size)
    return MakeOkStatus();
  return MakeError(StatusCode::kDataCorrupted, "table file {} has {} bytes, expected {}",
                   GetTablePath(file), size_bytes, file.size);
}

}  // namespace

void DeferTableOpening(rocksdb::Options& options) {
  options.max_open_files = 20;  // The minimum, with which DB::Open opens two files.
  options.max_file_opening_threads = 1;
#if ROCKSDB_MAJOR < 11
  options.skip_checking_sst_file_sizes_on_db_open = true;
#endif
}

TableOpener::TableOpener(rocksdb::DB& database, ReaderRegistry& readers, ErrorLatch& latch,
                         const MetadataPreloader& preloader)
    : database_(database), readers_(readers), latch_(latch), preloader_(preloader) {
  // From here on no live file is closed, and a new file is opened before it becomes visible.
  std::ignore = latch_.Update(ConvertStatus(database_.SetDBOptions({{"max_open_files", "-1"}})));
  std::ignore = ReserveDescriptors(0);
  database_.GetLiveFilesMetaData(&files_);
  std::ranges::sort(files_, {}, &rocksdb::LiveFileMetaData::smallestkey);
  if (files_.size() <= kSynchronousFileCount) {
    OpenRemainingFiles({});
  } else {
    readers_.SetHasUnopenedTables(true);
  }
}

Status TableOpener::StartThreads() {
  ASSIGN_OR_RETURN(thread_, StartThread("table-opener", std::bind_front(&TableOpener::Run, this)));
  ASSIGN_OR_RETURN(limit_thread_,
                   StartThread("table-count", std::bind_front(&TableOpener::WatchFileCount, this)));
  return MakeOkStatus();
}

Status TableOpener::ReserveDescriptors(size_t file_count) {
  const std::lock_guard lock(mutex_);
  if (opens_on_demand_) return MakeOkStatus();
  const auto descriptor_limit = static_cast<uint64_t>(getdtablesize());
  const uint64_t total_count = CountLiveTableFiles(database_) + file_count;
  if (total_count <= descriptor_limit / 2) return MakeOkStatus();
  spdlog::warn("{} table files exceed half of the open file limit of {}, so reads are slower",
               total_count, descriptor_limit);
  opens_on_demand_ = true;
  readers_.SetHasUnopenedTables(true);
  readers_.WaitForRunningReads();
  // RocksDB does not evict the files that it has created without a limit.
  const uint64_t open_file_count = descriptor_limit / 2 + descriptor_limit / 16;
  return latch_.Update(
      ConvertStatus(database_.SetDBOptions({{"max_open_files", std::to_string(open_file_count)}})));
}

// Flushes and compactions add their files gradually.
void TableOpener::WatchFileCount(const std::stop_token& stop_token) {
  while (SleepUnlessStopped(kFileCountInterval, stop_token)) std::ignore = ReserveDescriptors(0);
}

void TableOpener::Run(const std::stop_token& stop_token) {
  if (readers_.HasUnopenedTables()) OpenAllFiles(stop_token);
  files_ = std::vector<rocksdb::LiveFileMetaData>();
  if (!readers_.HasUnopenedTables()) preloader_.PreloadLiveFiles(database_, stop_token);
  if (HasReachedPinningLimit(database_.GetOptions())) {
    std::ignore = latch_.Update(RewriteUnpartitionedFiles(stop_token));
  }
}

void TableOpener::OpenAllFiles(const std::stop_token& stop_token) {
  RunOnThreads("table-opener", kOpeningThreadCount, [&] { OpenRemainingFiles(stop_token); });
  if (stop_token.stop_requested() || latch_.HasError()) return;
  const std::lock_guard lock(mutex_);
  readers_.SetHasUnopenedTables(opens_on_demand_);
  spdlog::info("opened {} table files", files_.size());
}

void TableOpener::OpenRemainingFiles(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested() && !latch_.HasError()) {
    const size_t file_index = next_file_index_++;
    if (file_index >= files_.size()) return;
    std::ignore = latch_.Update(CheckTableSize(*database_.GetEnv(), files_[file_index]));
    std::ignore = latch_.Update(OpenKeyRange(file_index));
  }
}

// RocksDB has no call that opens a file. An iterator that filters out every file opens those in its
// range, and reads no row of them. The ranges of all values of `file_index` cover every key.
Status TableOpener::OpenKeyRange(size_t file_index) const {
  rocksdb::ReadOptions options = MakeReadOptions(nullptr);
  options.table_filter = [](const rocksdb::TableProperties& /*properties*/) { return false; };
  options.max_skippable_internal_keys = 1;  // The seek need not pass the memtables' deletions.
  rocksdb::Slice upper_bound;
  if (file_index + 1 < files_.size()) {
    upper_bound = files_[file_index + 1].smallestkey;
    options.iterate_upper_bound = &upper_bound;
  }
  const std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(options));
  iterator->Seek(files_[file_index].smallestkey);
  return iterator->status().IsIncomplete() ? MakeOkStatus() : ConvertStatus(iterator->status());
}

// A lookup in a file whose whole filter has been evicted reads about a megabyte. RocksDB does not
// tell which files those are, so this rewrites every candidate within its level.
Status TableOpener::RewriteUnpartitionedFiles(const std::stop_token& stop_token) {
  rocksdb::TablePropertiesCollection candidates;
  RETURN_IF_ERROR(ConvertStatus(database_.GetPropertiesOfAllTables(&candidates)));
  std::erase_if(candidates, [](const auto& file) { return file.second->index_partitions > 0; });
  if (candidates.empty()) return MakeOkStatus();
  spdlog::info("rewriting {} table files whose filters exceed the memory budget",
               candidates.size());
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // Selects that of the level.
  while (true) {
    std::vector<rocksdb::LiveFileMetaData> files;
    database_.GetLiveFilesMetaData(&files);
    // Level 0 is rewritten by its next compaction.
    std::erase_if(files, [&](const rocksdb::LiveFileMetaData& file) {
      return file.level == 0 || !candidates.contains(GetTablePath(file));
    });
    if (files.empty()) return MakeOkStatus();
    for (const rocksdb::LiveFileMetaData& file : files) {
      if (stop_token.stop_requested() || latch_.HasError()) return MakeOkStatus();
      const rocksdb::Status status = database_.CompactFiles(options, {file.name}, file.level);
      if (CompactionSpaceGuard::IsCancellation(status)) return MakeOkStatus();
      // These mean that another compaction has taken, moved or deleted the file.
      if (!status.IsAborted() && !status.IsInvalidArgument())
        RETURN_IF_ERROR(ConvertStatus(status));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

}  // namespace tallydb::rocks

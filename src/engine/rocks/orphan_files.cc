#include "engine/rocks/orphan_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/file_system.h"
#include "engine/rocks/compatibility.h"
#include "engine/rocks/conversions.h"
#include "engine/rocks/file_checksums.h"
#include "engine/rocks/guarded_file_system.h"
#include "engine/rocks/manifest_size_file.h"
#include "engine/rocks/table_opener.h"

namespace tallydb::rocks {
namespace {

// More than DB::Open writes: a MANIFEST, and the rows of the write-ahead files.
constexpr uint64_t kOpeningSpaceBytes = uint64_t{1} << 30;

class FilePrefixReader final : public rocksdb::FSSequentialFileOwnerWrapper {
 public:
  FilePrefixReader(std::unique_ptr<FSSequentialFile> file, uint64_t size_bytes)
      : FSSequentialFileOwnerWrapper(std::move(file)), remaining_bytes_(size_bytes) {}

  rocksdb::IOStatus Read(size_t size_bytes, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* buffer,
                         rocksdb::IODebugContext* debug) override {
    rocksdb::IOStatus status = target()->Read(std::min<uint64_t>(size_bytes, remaining_bytes_),
                                              options, result, buffer, debug);
    remaining_bytes_ -= result->size();
    return status;
  }

 private:
  uint64_t remaining_bytes_;
};

// Shows empty write-ahead files and, with `hides_unsynced_records`, the synced part of a MANIFEST.
class ManifestViewFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  ManifestViewFileSystem(const std::shared_ptr<rocksdb::FileSystem>& base,
                         bool hides_unsynced_records)
      : FileSystemWrapper(base), hides_unsynced_records_(hides_unsynced_records) {}

  const char* Name() const override { return "ManifestViewFileSystem"; }
  rocksdb::IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                                      std::unique_ptr<rocksdb::FSSequentialFile>* file,
                                      rocksdb::IODebugContext* debug) override {
    rocksdb::IOStatus status = target()->NewSequentialFile(path, options, file, debug);
    if (!status.ok()) return status;
    if (path.ends_with(".log")) {
      *file = std::make_unique<FilePrefixReader>(std::move(*file), 0);
    } else if (hides_unsynced_records_ && IsManifestPath(path)) {
      const Result<uint64_t> size_bytes = ReadSyncedSize(path);
      if (!size_bytes.IsOk())
        return rocksdb::IOStatus::IOError(size_bytes.GetStatus().GetMessage());
      *file = std::make_unique<FilePrefixReader>(std::move(*file), *size_bytes);
    }
    return status;
  }

 private:
  const bool hides_unsynced_records_;
};

Result<std::vector<FileSetMember>> ListManifestFiles(
    const std::string& directory, const std::shared_ptr<rocksdb::FileSystem>& file_system,
    const std::shared_ptr<rocksdb::Logger>& logger, bool hides_unsynced_records) {
  const auto latch = std::make_shared<ErrorLatch>();
  const std::unique_ptr<rocksdb::Env> environment =
      rocksdb::NewCompositeEnv(std::make_shared<ManifestViewFileSystem>(
          CreateGuardedFileSystem(file_system, latch, std::make_shared<DamageTracker>()),
          hides_unsynced_records));
  rocksdb::Options options;
  options.env = environment.get();
  options.info_log = logger;
  options.skip_stats_update_on_db_open = true;
  DeferTableOpening(options);
  std::unique_ptr<rocksdb::DB> database;
  RETURN_IF_ERROR(latch->Update(ConvertStatus(OpenDatabase(database, [&](auto* opened) {
    return rocksdb::DB::OpenForReadOnly(options, directory, opened);
  }))));
  return DescribeTableFiles(*database);
}

}  // namespace

Status RemoveOrphanTableFiles(const std::string& directory,
                              const std::shared_ptr<rocksdb::FileSystem>& file_system,
                              const std::shared_ptr<rocksdb::Logger>& logger) {
  uint64_t free_bytes = 0;
  if (!file_system->GetFreeSpace(directory, {}, &free_bytes, nullptr).ok() ||
      free_bytes >= kOpeningSpaceBytes) {
    return MakeOkStatus();
  }
  // A power loss must not bring back a CURRENT or a MANIFEST that lists a removed file. The records
  // after the synced size may or may not survive it, so the files of both states stay.
  RETURN_IF_ERROR(GetPosixFileSystem().SyncDirectory(directory));
  std::set<std::string> listed_names;
  for (const bool hides_unsynced_records : {false, true}) {
    const auto files = ListManifestFiles(directory, file_system, logger, hides_unsynced_records);
    if (!files.IsOk()) return MakeOkStatus();  // DB::Open reports the error if it matters.
    for (const FileSetMember& file : *files) listed_names.insert(file.name);
  }
  ASSIGN_OR_RETURN(const auto names, GetPosixFileSystem().ListDirectory(directory));
  for (const std::string& name : names) {
    if (!name.ends_with(".sst") || listed_names.contains(name)) continue;
    spdlog::info("removing the obsolete table file {}", name);
    RETURN_IF_ERROR(ConvertStatus(file_system->DeleteFile(JoinPath(directory, name), {}, nullptr)));
  }
  return MakeOkStatus();
}

}  // namespace tallydb::rocks

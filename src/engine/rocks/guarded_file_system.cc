#include "engine/rocks/guarded_file_system.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <functional>
#include <utility>

#include "base/descriptor_reserve.h"
#include "base/disk_read_limiter.h"
#include "base/file_reclaimer.h"
#include "base/file_system.h"
#include "base/hang_detector.h"
#include "engine/rocks/background_writeback.h"
#include "engine/rocks/conversions.h"
#include "engine/rocks/manifest_size_file.h"
#include "engine/rocks/page_cache_admission.h"
#include "engine/rocks/valid_prefix_reader.h"

namespace tallydb::rocks {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using rocksdb::Slice;

constexpr int kReadAttemptCount = 3;
// An event loop does not copy and decode a larger block.
constexpr size_t kMaximumMissedReadBytes = 64 << 10;
// Only the readahead of a compaction is this large and aligned.
constexpr size_t kMinimumCompactionReadBytes = 64 << 10;
// A log write waits for the reads that precede it in the disk's queue.
constexpr size_t kCompactionReadStepBytes = 256 << 10;
// The eviction of a page that is still under writeback would interrupt every core.
constexpr uint64_t kEvictionDistanceBytes = 1 << 20;

thread_local RepeatableReadScope::Reads* repeatable_reads = nullptr;
thread_local bool is_in_read_scope = false;
thread_local int read_error_number = 0;
thread_local bool is_cache_only = false;
thread_local MissedRead missed_read;
thread_local const MissedRead* completed_read = nullptr;
thread_local bool has_cache_miss = false;
thread_local bool stops_at_cache_miss = false;
thread_local size_t current_readahead_bytes = 0;
std::atomic<bool> is_page_cache_inaccessible = false;

// Runs `change` unless the latch is set, and reports success in any case.
IOStatus RunMasked(ErrorLatch& latch, absl::FunctionRef<IOStatus()> change) {
  const HangDetector::OperationScope operation(GetEngineWriteHangDetector());
  if (!latch.HasError()) std::ignore = latch.Update(ConvertStatus(change()));
  return IOStatus::OK();
}

class GuardedWritableFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  GuardedWritableFile(std::unique_ptr<FSWritableFile> file, std::string path,
                      std::shared_ptr<ErrorLatch> latch)
      : FSWritableFileOwnerWrapper(std::move(file)),
        path_(std::move(path)),
        latch_(std::move(latch)) {}

  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* debug) override {
    return RunMasked(*latch_, [&] { return target()->Append(data, options, debug); });
  }
  IOStatus Append(const Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*verification*/,
                  IODebugContext* debug) override {
    return Append(data, options, debug);
  }
  IOStatus Truncate(uint64_t size_bytes, const IOOptions& options, IODebugContext* debug) override {
    return RunMasked(*latch_, [&] { return target()->Truncate(size_bytes, options, debug); });
  }
  IOStatus Close(const IOOptions& options, IODebugContext* debug) override {
    return RunMasked(*latch_, [&] { return target()->Close(options, debug); });
  }
  IOStatus Sync(const IOOptions& options, IODebugContext* debug) override {
    IOStatus status = RunMasked(*latch_, [&] { return target()->Sync(options, debug); });
    if (IsManifestPath(path_) && !latch_->HasError()) {
      std::ignore = latch_->Update(WriteSyncedSize(path_, GetFileSize(options, debug)));
    }
    return status;
  }
  IOStatus Fsync(const IOOptions& options, IODebugContext* debug) override {
    return Sync(options, debug);
  }
  IOStatus RangeSync(uint64_t offset, uint64_t size_bytes, const IOOptions& options,
                     IODebugContext* debug) override {
    return RunMasked(*latch_,
                     [&] { return target()->RangeSync(offset, size_bytes, options, debug); });
  }
  // RocksDB's wrapper does not forward it.
  void SetIOPriority(rocksdb::Env::IOPriority priority) override {
    FSWritableFileOwnerWrapper::SetIOPriority(priority);
    target()->SetIOPriority(priority);
  }

 private:
  const std::string path_;
  const std::shared_ptr<ErrorLatch> latch_;
};

// Evicts the output of a compaction once it is on the disk. That keeps the page cache for filters
// and warm rows while the table files far exceed the memory. See
// journal/decisions/engine-stalls.md.
class NewTableFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  // With strict_bytes_per_sync, this waits for the writes before `offset`.
  IOStatus RangeSync(uint64_t offset, uint64_t size_bytes, const IOOptions& options,
                     IODebugContext* debug) override {
    IOStatus status = target()->RangeSync(offset, size_bytes, options, debug);
    if (status.ok() && offset > kEvictionDistanceBytes && GetIOPriority() == rocksdb::Env::IO_LOW)
      std::ignore = target()->InvalidateCache(0, offset - kEvictionDistanceBytes);
    return status;
  }
};

// The kernel would write tens of megabytes of this file at once, ahead of the log's syncs.
class WriteAheadFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  WriteAheadFile(std::unique_ptr<FSWritableFile> file, std::string path)
      : FSWritableFileOwnerWrapper(std::move(file)), writeback_(std::move(path)) {}

  using FSWritableFileOwnerWrapper::Append;
  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* debug) override {
    IOStatus status = target()->Append(data, options, debug);
    size_bytes_ += data.size();
    if (status.ok()) writeback_.RecordSize(size_bytes_);
    return status;
  }

 private:
  BackgroundWriteback writeback_;
  uint64_t size_bytes_ = 0;
};

// RocksDB ignores a failure to write this file, and never reads it. CompactionSpaceGuard causes
// such writes when the volume is nearly full.
bool IsTemporaryOptionsPath(std::string_view path) {
  return path.ends_with(".dbtmp") && path.substr(path.rfind('/') + 1).starts_with("OPTIONS-");
}

// Masks errors in a latch of its own. It then removes the file, so that RocksDB cannot rename it.
class TemporaryOptionsFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  TemporaryOptionsFile(std::unique_ptr<FSWritableFile> file, const std::string& path,
                       const std::shared_ptr<ErrorLatch>& latch = std::make_shared<ErrorLatch>())
      : FSWritableFileOwnerWrapper(
            std::make_unique<GuardedWritableFile>(std::move(file), path, latch)),
        path_(path),
        latch_(latch) {}
  ~TemporaryOptionsFile() override {
    if (latch_->HasError()) std::ignore = GetPosixFileSystem().Remove(path_);
  }

 private:
  const std::string path_;
  const std::shared_ptr<ErrorLatch> latch_;
};

class GuardedDirectory final : public rocksdb::FSDirectoryWrapper {
 public:
  GuardedDirectory(std::unique_ptr<FSDirectory> directory, std::shared_ptr<ErrorLatch> latch)
      : FSDirectoryWrapper(std::move(directory)), latch_(std::move(latch)) {}

  IOStatus Fsync(const IOOptions& options, IODebugContext* debug) override {
    return RunMasked(*latch_, [&] { return FSDirectoryWrapper::Fsync(options, debug); });
  }
  IOStatus FsyncWithDirOptions(const IOOptions& options, IODebugContext* debug,
                               const rocksdb::DirFsyncOptions& /*reason*/) override {
    return Fsync(options, debug);
  }

 private:
  const std::shared_ptr<ErrorLatch> latch_;
};

bool SupportsNonblockingReads(int descriptor) {
  char byte = 0;
  const iovec vector{&byte, sizeof(byte)};
  return preadv2(descriptor, &vector, 1, 0, RWF_NOWAIT) >= 0 || errno != EOPNOTSUPP;
}

// RocksDB's own file class does not expose its descriptor, which RWF_NOWAIT needs.
class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(int descriptor, off_t initial_size_bytes, std::string path,
            std::shared_ptr<ErrorLatch> latch, std::shared_ptr<DamageTracker> damage,
            std::shared_ptr<PageCacheAdmission> admission)
      : descriptor_(descriptor),
        initial_size_bytes_(initial_size_bytes),
        path_(std::move(path)),
        latch_(std::move(latch)),
        damage_(std::move(damage)),
        admission_(std::move(admission)) {
    admission_->AddFile(initial_size_bytes_);
  }
  ~TableFile() override { admission_->RemoveFile(initial_size_bytes_); }

  off_t GetInitialSize() const { return initial_size_bytes_; }
  bool HasReservedDescriptor() const { return !CanTableFileKeepDescriptor(descriptor_); }

  IOStatus Read(uint64_t offset, size_t size_bytes, const IOOptions& /*options*/, Slice* result,
                char* buffer, IODebugContext* /*debug*/) const override {
    if (completed_read != nullptr &&
        completed_read->IsReadOf(*descriptor_owner_, offset, size_bytes)) {
      *result = Slice(buffer, completed_read->GetBytes().copy(buffer, size_bytes));
      return IOStatus::OK();
    }
    if (repeatable_reads == nullptr) [[likely]] {
      return ReadFromKernel(offset, size_bytes, result, buffer);
    }
    const std::tuple key(path_, offset, size_bytes);
    if (const auto read = repeatable_reads->find(key); read != repeatable_reads->end()) {
      *result = Slice(buffer, read->second.copy(buffer, size_bytes));
      return IOStatus::OK();
    }
    IOStatus status = ReadFromKernel(offset, size_bytes, result, buffer);
    if (status.ok()) repeatable_reads->emplace(key, result->ToString());
    return status;
  }

  IOStatus ReadFromKernel(uint64_t offset, size_t size_bytes, Slice* result, char* buffer) const {
    size_t total_bytes = 0;
    int failure_count = 0;
    *result = Slice();
    if (stops_at_cache_miss && has_cache_miss) return IOStatus::Busy();
    const bool can_wait_in_fiber = is_cache_only && stops_at_cache_miss &&
                                   !is_page_cache_inaccessible &&
                                   size_bytes <= kMaximumMissedReadBytes;
    if (can_wait_in_fiber && ShouldBypassPageCache(offset, size_bytes))
      return RecordCacheMiss(can_wait_in_fiber, direct_descriptor_, offset, size_bytes);
    // A read with RWF_NOWAIT that misses the page cache starts a disk read.
    if (is_cache_only && GetDiskReadLimiter().IsSaturated() &&
        !IsInPageCache(descriptor_, offset, size_bytes).value_or(false)) {
      return RecordCacheMiss(can_wait_in_fiber, {}, offset, size_bytes);
    }
    std::optional<HangDetector::OperationScope> operation;
    if (!is_cache_only) operation.emplace(GetTableReadHangDetector());
    if (!is_in_read_scope) total_bytes = ReadCompactionInput(offset, {buffer, size_bytes});
    if (current_readahead_bytes > 0 && !is_page_cache_inaccessible) {
      posix_fadvise(descriptor_, offset, size_bytes + current_readahead_bytes, POSIX_FADV_WILLNEED);
    }
    while (total_bytes < size_bytes) {
      const iovec vector{buffer + total_bytes, size_bytes - total_bytes};
      const ssize_t read_bytes =
          preadv2(descriptor_, &vector, 1, offset + total_bytes, is_cache_only ? RWF_NOWAIT : 0);
      if (read_bytes > 0) {
        total_bytes += read_bytes;
      } else if (is_cache_only) {
        return RecordCacheMiss(can_wait_in_fiber, {}, offset, size_bytes);
      } else if (read_bytes == 0) {
        if (std::cmp_greater_equal(offset + total_bytes, initial_size_bytes_)) break;
        // RocksDB's readahead buffer takes a short read for a complete one.
        IOStatus status = IOStatus::Corruption(path_ + " was truncated");
        std::ignore = damage_->ConvertReadStatus(status);
        return status;
      } else if (errno != EINTR) {
        IOStatus status = HandleReadError(errno, ++failure_count);
        if (!status.ok()) return status;
      }
    }
    *result = Slice(buffer, total_bytes);
    return IOStatus::OK();
  }

  IOStatus Prefetch(uint64_t offset, size_t size_bytes, const IOOptions& /*options*/,
                    IODebugContext* /*debug*/) override {
    // RocksDB then reads ahead into a buffer, instead of sending one request for each block.
    if (is_page_cache_inaccessible) return IOStatus::NotSupported();
    if (!is_cache_only) posix_fadvise(descriptor_, offset, size_bytes, POSIX_FADV_WILLNEED);
    return IOStatus::OK();
  }

 private:
  IOStatus RecordCacheMiss(bool can_wait_in_fiber, const DirectDescriptor& direct, uint64_t offset,
                           size_t size_bytes) const {
    has_cache_miss = true;
    if (can_wait_in_fiber) missed_read = {descriptor_owner_, direct, offset, size_bytes};
    return IOStatus::Busy();
  }

  bool ShouldBypassPageCache(uint64_t offset, size_t size_bytes) const {
    if (!admission_->IsSelective() || !IsMissingFromPageCache(descriptor_, offset, size_bytes) ||
        admission_->RecordMiss(descriptor_, offset)) {
      return false;
    }
    return TryOpenDirectDescriptor();
  }

  bool TryOpenDirectDescriptor() const {
    std::call_once(direct_open_flag_,
                   [this] { direct_descriptor_ = ReopenForDirectReads(descriptor_); });
    return direct_descriptor_.file != nullptr;
  }

  // Bypasses the page cache if the table files far exceed the memory. Returns the size of the
  // prefix of `buffer` that it has filled. The caller reads the rest, and so handles each error.
  size_t ReadCompactionInput(uint64_t offset, std::span<char> buffer) const {
    if (buffer.size() < kMinimumCompactionReadBytes || !admission_->IsSelective() ||
        (offset | buffer.size() | reinterpret_cast<uintptr_t>(buffer.data())) %
                kDirectBufferAlignment !=
            0 ||
        !IsMissingFromPageCache(descriptor_, offset, buffer.size()) || !TryOpenDirectDescriptor()) {
      return 0;
    }
    size_t total_bytes = 0;
    while (total_bytes < buffer.size()) {
      const size_t step_bytes = std::min(buffer.size() - total_bytes, kCompactionReadStepBytes);
      const ssize_t read_bytes = pread(direct_descriptor_.file->Get(), &buffer[total_bytes],
                                       step_bytes, static_cast<off_t>(offset + total_bytes));
      if (read_bytes > 0) total_bytes += read_bytes;
      if (std::cmp_not_equal(read_bytes, step_bytes)) break;
    }
    return total_bytes;
  }

  // Returns OK if the read can be repeated.
  IOStatus HandleReadError(int error_number, int failure_count) const {
    const Status error = MakeSystemError(error_number, "read", path_);
    damage_->AddSuspectFile(path_);
    if (failure_count == 1) spdlog::warn("{}", error.GetMessage());
    if (failure_count < kReadAttemptCount) return IOStatus::OK();
    if (is_in_read_scope) {
      read_error_number = error_number;
    } else {
      std::ignore = latch_->Update(error);
    }
    return IOStatus::IOError(error.GetMessage());
  }

  const int descriptor_;
  const off_t initial_size_bytes_;
  const std::shared_ptr<const UniqueDescriptor> descriptor_owner_ =
      std::make_shared<const UniqueDescriptor>(descriptor_);
  const std::string path_;
  const std::shared_ptr<ErrorLatch> latch_;
  const std::shared_ptr<DamageTracker> damage_;
  const std::shared_ptr<PageCacheAdmission> admission_;
  mutable std::once_flag direct_open_flag_;
  mutable DirectDescriptor direct_descriptor_;
};

// Holds a descriptor only during a read, because max_open_files does not bound the files that
// iterators use. RocksDB does not delete a file that an iterator refers to.
class ReopeningTableFile final : public rocksdb::FSRandomAccessFile {
 public:
  explicit ReopeningTableFile(std::function<IOStatus(std::unique_ptr<TableFile>&)> open_file)
      : open_file_(std::move(open_file)) {}

  IOStatus Read(uint64_t offset, size_t size_bytes, const IOOptions& options, Slice* result,
                char* buffer, IODebugContext* debug) const override {
    *result = Slice();
    if (is_cache_only) {
      has_cache_miss = true;
      return IOStatus::Busy();
    }
    std::unique_ptr<TableFile> file;
    if (IOStatus status = open_file_(file); !status.ok()) return status;
    return file->Read(offset, size_bytes, options, result, buffer, debug);
  }

 private:
  const std::function<IOStatus(std::unique_ptr<TableFile>&)> open_file_;
};

class GuardedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  GuardedFileSystem(const std::shared_ptr<rocksdb::FileSystem>& base,
                    std::shared_ptr<ErrorLatch> latch, std::shared_ptr<DamageTracker> damage,
                    uint64_t memory_size_bytes)
      : FileSystemWrapper(base),
        latch_(std::move(latch)),
        damage_(std::move(damage)),
        admission_(std::make_shared<PageCacheAdmission>(memory_size_bytes)) {}

  const char* Name() const override { return "GuardedFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* debug) override {
    const HangDetector::OperationScope operation(GetEngineWriteHangDetector());
    IOStatus status =
        RunUnlessLatched([&] { return target()->NewWritableFile(path, options, file, debug); });
    if (IsTemporaryOptionsPath(path)) {
      if (status.ok()) *file = std::make_unique<TemporaryOptionsFile>(std::move(*file), path);
      return status;
    }
    if (status.ok()) LimitPageCacheUse(path, *file);
    if (status.ok()) *file = std::make_unique<GuardedWritableFile>(std::move(*file), path, latch_);
    std::ignore = latch_->Update(ConvertStatus(status));
    return status;
  }

  // An ingestion reopens each file only to sync it, while commits wait. Staged files are synced.
  IOStatus ReopenWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                              std::unique_ptr<rocksdb::FSWritableFile>* file,
                              IODebugContext* debug) override {
    if (path.ends_with(".sst")) return IOStatus::NotSupported();
    return target()->ReopenWritableFile(path, options, file, debug);
  }

  IOStatus NewDirectory(const std::string& path, const IOOptions& options,
                        std::unique_ptr<rocksdb::FSDirectory>* directory,
                        IODebugContext* debug) override {
    IOStatus status = target()->NewDirectory(path, options, directory, debug);
    if (status.ok()) *directory = std::make_unique<GuardedDirectory>(std::move(*directory), latch_);
    return status;
  }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& /*options*/,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext* /*debug*/) override {
    std::unique_ptr<TableFile> table;
    if (IOStatus status = OpenTableFile(path, std::nullopt, table); !status.ok()) return status;
    if (table->HasReservedDescriptor()) {
      *file = std::make_unique<ReopeningTableFile>(
          std::bind_front(&GuardedFileSystem::OpenTableFile, this, path, table->GetInitialSize()));
    } else {
      *file = std::move(table);
    }
    return IOStatus::OK();
  }

  IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file,
                             IODebugContext* debug) override {
    IOStatus status = target()->NewSequentialFile(path, options, file, debug);
    if (!status.ok() || !(path.ends_with(".log") || IsManifestPath(path))) return status;
    const Result<uint64_t> synced_size_bytes =
        IsManifestPath(path) ? ReadSyncedSize(path) : Result<uint64_t>(0);
    if (!synced_size_bytes.IsOk()) {
      return IOStatus::IOError(synced_size_bytes.GetStatus().GetMessage());
    }
    *file = CreateValidPrefixReader(std::move(*file), path, *synced_size_bytes);
    return status;
  }

  IOStatus DeleteFile(const std::string& path, const IOOptions& options,
                      IODebugContext* debug) override {
    return RunUnlessLatched([&] {
      if (IsManifestPath(path)) {
        std::ignore = target()->DeleteFile(GetSyncedSizePath(path), options, debug);
      }
      IOStatus status;
      RemoveFileGradually(path, [&] { status = target()->DeleteFile(path, options, debug); });
      return status;
    });
  }

  IOStatus RenameFile(const std::string& from, const std::string& to, const IOOptions& options,
                      IODebugContext* debug) override {
    // CURRENT must not become durable before the names of the files that it refers to.
    const bool is_current_file = to.ends_with("/CURRENT");
    if (is_current_file) SyncParentDirectory(to);
    IOStatus status =
        RunUnlessLatched([&] { return target()->RenameFile(from, to, options, debug); });
    if (is_current_file) SyncParentDirectory(to);
    return status;
  }

 private:
  void LimitPageCacheUse(const std::string& path,
                         std::unique_ptr<rocksdb::FSWritableFile>& file) const {
    if (path.ends_with(".log")) {
      file = std::make_unique<WriteAheadFile>(std::move(file), path);
    } else if (path.ends_with(".sst") && admission_->IsSelective()) {
      file = std::make_unique<NewTableFile>(std::move(file));
    }
  }

  // `size_bytes` is the size at an earlier opening, so that reads notice a truncation.
  IOStatus OpenTableFile(const std::string& path, std::optional<off_t> size_bytes,
                         std::unique_ptr<TableFile>& file) const {
    const HangDetector::OperationScope operation(GetTableReadHangDetector());
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) {
      if (errno == ENOENT) return IOStatus::PathNotFound("cannot open " + path);
      return IOStatus::IOError("cannot open " + path, std::strerror(errno));
    }
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
    if (!SupportsNonblockingReads(descriptor)) is_page_cache_inaccessible = true;
    if (!size_bytes) size_bytes = lseek(descriptor, 0, SEEK_END);
    file = std::make_unique<TableFile>(descriptor, *size_bytes, path, latch_, damage_, admission_);
    return IOStatus::OK();
  }

  void SyncParentDirectory(const std::string& path) {
    std::ignore = RunMasked(*latch_, [&] {
      std::unique_ptr<rocksdb::FSDirectory> directory;
      IOStatus status = target()->NewDirectory(GetParentDirectory(path), {}, &directory, nullptr);
      return status.ok() ? directory->Fsync({}, nullptr) : status;
    });
  }

  IOStatus RunUnlessLatched(absl::FunctionRef<IOStatus()> change) const {
    return latch_->HasError() ? IOStatus::IOError("refused after an earlier error") : change();
  }

  const std::shared_ptr<ErrorLatch> latch_;
  const std::shared_ptr<DamageTracker> damage_;
  const std::shared_ptr<PageCacheAdmission> admission_;
};

class UnreservedSpaceFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  UnreservedSpaceFileSystem() : FileSystemWrapper(Default()) {}

  const char* Name() const override { return "UnreservedSpaceFileSystem"; }
  IOStatus GetFreeSpace(const std::string& path, const IOOptions& /*options*/, uint64_t* free_bytes,
                        IODebugContext* /*debug*/) override {
    const Result<DiskSpace> space = GetPosixFileSystem().GetDiskSpace(path);
    if (!space.IsOk()) return IOStatus::IOError(space.GetStatus().GetMessage());
    *free_bytes = space->available_bytes;
    return IOStatus::OK();
  }
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> CreateBaseFileSystem() {
  return std::make_shared<UnreservedSpaceFileSystem>();
}

std::shared_ptr<rocksdb::FileSystem> CreateGuardedFileSystem(
    const std::shared_ptr<rocksdb::FileSystem>& base, std::shared_ptr<ErrorLatch> latch,
    std::shared_ptr<DamageTracker> damage, uint64_t memory_size_bytes) {
  return std::make_shared<GuardedFileSystem>(base, std::move(latch), std::move(damage),
                                             memory_size_bytes);
}

ReadTierScope::ReadTierScope(ReadTier tier, size_t readahead_bytes) {
  is_cache_only = tier == ReadTier::kCacheOnly;
  has_cache_miss = false;
  is_in_read_scope = true;
  read_error_number = 0;
  current_readahead_bytes = is_cache_only ? 0 : readahead_bytes;
}

ReadTierScope::ReadTierScope(ReadTier tier, PointRead point_read) : ReadTierScope(tier) {
  stops_at_cache_miss = true;
  completed_read = point_read.completed_read;
}

ReadTierScope::~ReadTierScope() {
  is_in_read_scope = false;
  completed_read = nullptr;
  stops_at_cache_miss = false;
  is_cache_only = false;
  current_readahead_bytes = 0;
}

RepeatableReadScope::RepeatableReadScope() { repeatable_reads = &reads_; }

RepeatableReadScope::~RepeatableReadScope() { repeatable_reads = nullptr; }

bool IsPageCacheInaccessible() { return is_page_cache_inaccessible; }

bool ReadTierScope::NeedsDisk() const { return has_cache_miss; }

MissedRead ReadTierScope::TakeMissedRead() const { return std::exchange(missed_read, {}); }

Status ReadTierScope::GetReadError() const {
  if (read_error_number == 0) [[likely]] {
    return MakeOkStatus();
  }
  return MakeError(StatusCode::kIoError, "storage engine: cannot read a table file: {}",
                   std::strerror(read_error_number));
}

}  // namespace tallydb::rocks

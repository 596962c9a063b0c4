#include "base/spill_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <mutex>
#include <set>
#include <utility>

#include "base/fiber.h"
#include "base/file_reclaimer.h"
#include "base/wait_event.h"
#include "base/writeback.h"

namespace tallydb {
namespace {

// While all spill files together are smaller, they usually never reach the disk.
constexpr uint64_t kMaximumDirtySpillBytes = 32 << 20;
// For the ends of the files that are shorter than a step of the writeback.
constexpr uint64_t kMaximumPartialStepBytes = 16 << 20;
constexpr uint64_t kSpaceCheckIntervalBytes = 1 << 20;

SpillFile::Limits spill_limits;
std::atomic<uint64_t> spill_file_count = 0;
std::atomic<uint64_t> spill_total_bytes = 0;
std::atomic<uint64_t> partial_step_bytes = 0;
std::atomic<uint64_t> deleted_dirty_bytes = 0;
std::atomic<uint64_t> unchecked_spill_bytes = 0;
std::mutex writeback_mutex;
int last_writeback_descriptor = -1;  // Guarded by writeback_mutex.
std::mutex open_spill_files_mutex;
std::set<SpillFile*> open_spill_files;

// Repeats `transfer`, a pread or pwrite that starts at the given count of completed bytes, until
// `size_bytes` are transferred. Returns 0 or an errno.
int TransferAll(size_t size_bytes, absl::FunctionRef<ssize_t(size_t)> transfer) {
  int error_number = 0;
  const WaitEventScope wait_event(WaitEvent::kTemporaryFile);
  RunBlocking([&] {
    for (size_t completed_bytes = 0; completed_bytes < size_bytes && error_number == 0;) {
      const ssize_t count = transfer(completed_bytes);
      if (count > 0) {
        completed_bytes += count;
      } else if (count == 0 || errno != EINTR) {
        error_number = count == 0 ? EIO : errno;
      }
    }
  });
  return error_number;
}

// Dirty pages occupy no blocks of the disk yet. They must not wait for the pauses of the reclaimer,
// because the kernel can write them all at once meanwhile.
void ReleaseSpillFile(int descriptor, uint64_t size_bytes, uint64_t written_back_bytes) {
  // A truncation within a block would read and write that block.
  const uint64_t step_count = (written_back_bytes + kWritebackStepBytes - 1) / kWritebackStepBytes;
  const uint64_t kept_bytes = std::min(size_bytes, step_count * kWritebackStepBytes);
  deleted_dirty_bytes += size_bytes - kept_bytes;
  PostFileRelease([=] {
    if (kept_bytes == 0) {
      close(descriptor);
    } else {
      const bool is_truncated =
          kept_bytes < size_bytes && ftruncate(descriptor, static_cast<off_t>(kept_bytes)) == 0;
      ReclaimFileGradually(descriptor, is_truncated ? kept_bytes : size_bytes);
    }
    deleted_dirty_bytes -= size_bytes - kept_bytes;
  });
}

}  // namespace

void SpillFile::SetLimits(const Limits& limits) { spill_limits = limits; }

uint64_t SpillFile::GetTotalSizeBytes() { return spill_total_bytes; }

std::map<int, uint64_t> SpillFile::ListSizesByDescriptor() {
  std::map<int, uint64_t> sizes;
  const std::lock_guard lock(open_spill_files_mutex);
  for (const SpillFile* file : open_spill_files) sizes[file->descriptor_] = file->size_bytes_;
  return sizes;
}

Result<std::unique_ptr<SpillFile>> SpillFile::Create(const std::string& directory) {
  if (++spill_file_count > spill_limits.maximum_file_count) {
    --spill_file_count;
    return MakeError(StatusCode::kConfigurationLimitExceeded,
                     "all sessions together can have at most {} temporary files",
                     spill_limits.maximum_file_count)
        .WithHint("Close cursors, or raise the server's hard limit of open files.");
  }
  std::string path = directory + "/spill.XXXXXX";
  int descriptor = -1;
  int error_number = 0;
  RunBlocking([&] {
    descriptor = mkostemp(path.data(), O_CLOEXEC);
    error_number = errno;
    if (descriptor >= 0) unlink(path.c_str());
  });
  if (descriptor < 0) {
    --spill_file_count;
    return MakeSystemError(error_number, "creating a spill file", directory);
  }
  return std::unique_ptr<SpillFile>(new SpillFile(descriptor, directory));
}

SpillFile::SpillFile(int descriptor, std::string directory)
    : descriptor_(descriptor), directory_(std::move(directory)) {
  const std::lock_guard lock(open_spill_files_mutex);
  open_spill_files.insert(this);
}

// The last close frees the file's pages and extents, which can take long, and a destructor must not
// suspend.
SpillFile::~SpillFile() {
  {
    const std::lock_guard lock(open_spill_files_mutex);
    open_spill_files.erase(this);
  }
  ReleaseSpillFile(descriptor_, size_bytes_, written_back_bytes_);
  partial_step_bytes -= partial_step_bytes_;
  spill_total_bytes -= size_bytes_;
  --spill_file_count;
}

Status SpillFile::ReserveSpace(uint64_t size_bytes) const {
  const uint64_t total_bytes = spill_total_bytes += size_bytes;
  if (total_bytes <= spill_limits.guaranteed_size_bytes ||
      unchecked_spill_bytes.fetch_add(size_bytes) + size_bytes < kSpaceCheckIntervalBytes) {
    return {};
  }
  struct statvfs volume {};
  int error_number = 0;
  RunBlocking([&] { error_number = fstatvfs(descriptor_, &volume) == 0 ? 0 : errno; });
  const uint64_t available_bytes = volume.f_bavail * volume.f_frsize;
  if (available_bytes >= spill_limits.reserved_space_bytes + total_bytes) {
    unchecked_spill_bytes = 0;
    return {};
  }
  spill_total_bytes -= size_bytes;
  if (error_number != 0) return MakeSystemError(error_number, "reading the free space", directory_);
  return MakeError(
             StatusCode::kDiskFull,
             "temporary files use {} MiB, and the remaining {} MiB of disk space are reserved "
             "for commits",
             total_bytes >> 20, available_bytes >> 20)
      .WithHint("Sort, join or write fewer rows at once, or add disk space.");
}

Result<SpillFile::BlockHandle> SpillFile::AppendBlock(std::string_view bytes) {
  RETURN_IF_ERROR(ReserveSpace(bytes.size()));
  const BlockHandle handle{size_bytes_, bytes.size(), XXH3_64bits(bytes.data(), bytes.size())};
  const int error_number = TransferAll(bytes.size(), [&](size_t completed_bytes) {
    return pwrite(descriptor_, bytes.data() + completed_bytes, bytes.size() - completed_bytes,
                  static_cast<off_t>(handle.offset + completed_bytes));
  });
  if (error_number != 0) {
    spill_total_bytes -= bytes.size();
    return MakeSystemError(error_number, "writing a spill file", directory_);
  }
  size_bytes_ += bytes.size();
  UpdatePartialStepBytes();
  if (spill_total_bytes + deleted_dirty_bytes > kMaximumDirtySpillBytes)
    RETURN_IF_ERROR(WriteBack());
  return handle;
}

void SpillFile::UpdatePartialStepBytes() {
  const uint64_t size_bytes = (size_bytes_ - written_back_bytes_) % kWritebackStepBytes;
  partial_step_bytes += size_bytes - partial_step_bytes_.exchange(size_bytes);
}

// An idle file never writes its own, and this file's would be dirty again with its next block.
int SpillFile::WriteBackPartialStepsOfOtherFiles() const {
  int error_number = 0;
  while (error_number == 0 && partial_step_bytes > kMaximumPartialStepBytes) {
    std::unique_lock lock(open_spill_files_mutex);
    SpillFile& file =
        **std::ranges::max_element(open_spill_files, {}, [this](const SpillFile* other) {
          return other == this ? 0 : other->partial_step_bytes_.load();
        });
    // The file can be closed during the write.
    const int descriptor =
        file.partial_step_bytes_ == 0 ? -1 : fcntl(file.descriptor_, F_DUPFD_CLOEXEC, 0);
    if (descriptor < 0) break;
    const uint64_t step_bytes = file.partial_step_bytes_.exchange(0);
    const auto offset = static_cast<off_t>(file.size_bytes_ - step_bytes);
    partial_step_bytes -= step_bytes;
    lock.unlock();
    // Whole steps before `offset` can be dirty too, and must not be written at once.
    constexpr int kFlags = SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if (sync_file_range(descriptor, offset, kWritebackStepBytes, kFlags) != 0) error_number = errno;
    close(descriptor);
  }
  return error_number;
}

Status SpillFile::WriteBack() {
  if (size_bytes_ - written_back_bytes_ < kWritebackStepBytes &&
      partial_step_bytes <= kMaximumPartialStepBytes) {
    return {};
  }
  int error_number = 0;
  RunBlocking([&] {
    // Concurrent spills together keep one step in the disk's queue. A single one continues to
    // compute during its step.
    const std::lock_guard lock(writeback_mutex);
    const bool is_concurrent = std::exchange(last_writeback_descriptor, descriptor_) != descriptor_;
    error_number = WriteBackInSteps(descriptor_, written_back_bytes_, size_bytes_, is_concurrent);
    if (error_number == 0) error_number = WriteBackPartialStepsOfOtherFiles();
  });
  if (error_number != 0) return MakeSystemError(error_number, "writing a spill file", directory_);
  return {};
}

Status SpillFile::ReadBlock(const BlockHandle& handle, std::string& bytes) const {
  bytes.resize(handle.size_bytes);
  // A block in the page cache is read without a switch to the blocking pool.
  const iovec vector{bytes.data(), bytes.size()};
  const bool is_cached = preadv2(descriptor_, &vector, 1, static_cast<off_t>(handle.offset),
                                 RWF_NOWAIT) == std::ssize(bytes);
  const auto read_rest = [&](size_t completed_bytes) {
    return pread(descriptor_, bytes.data() + completed_bytes, bytes.size() - completed_bytes,
                 static_cast<off_t>(handle.offset + completed_bytes));
  };
  const int error_number = is_cached ? 0 : TransferAll(bytes.size(), read_rest);
  if (error_number != 0) return MakeSystemError(error_number, "reading a spill file", directory_);
  if (XXH3_64bits(bytes.data(), bytes.size()) != handle.checksum) {
    return MakeError(StatusCode::kDataCorrupted,
                     "checksum mismatch at offset {} of a spill file in \"{}\"", handle.offset,
                     directory_);
  }
  return {};
}

}  // namespace tallydb

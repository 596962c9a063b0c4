#include "base/file_reclaimer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>
#include <utility>

namespace tallydb {
namespace {

constexpr uint64_t kTruncationStepBytes = 2 << 20;
constexpr Duration kMinimumTruncationPause = std::chrono::milliseconds(8);
constexpr Duration kMaximumTruncationPause = std::chrono::milliseconds(40);
// With the mount option `discard`, a step occupies the disk for about a millisecond.
constexpr int kPauseToStepDurationRatio = 24;
// The pause is the minimum while the backlog exceeds this part of the free space.
constexpr uint64_t kFreeSpaceToBacklogRatio = 4;
// Each multiple of either limit in the backlog adds a step between two pauses.
constexpr uint64_t kBacklogBytesPerStep = uint64_t{2} << 30;
constexpr int kBacklogFileCountPerStep = 64;
// Above this count, the backlog is freed without pauses, because each file holds a descriptor.
constexpr int kMaximumBacklogFileCount = 2 * kBacklogFileCountPerStep;

constexpr Duration kReaderPollInterval = std::chrono::milliseconds(100);
// Further files are left to their readers, because each holds a descriptor.
constexpr int kMaximumDeferredFileCount = 32;

std::atomic<uint64_t> backlog_bytes = 0;
std::atomic<int> backlog_file_count = 0;
int deferred_file_count = 0;  // Only the reclaimer's thread uses it.

Executor& GetReclaimExecutor() {
  // Never destroyed, so that the exit does not wait for a truncation.
  static Executor* const executor = GetThreadExecutorFactory().CreateExecutor("reclaim").release();
  return *executor;
}

bool IsUnlinked(int descriptor) {
  struct stat attributes {};
  return fstat(descriptor, &attributes) == 0 && attributes.st_nlink == 0;
}

bool IsSpaceUrgent(int descriptor) {
  struct statvfs volume {};
  return backlog_file_count > kMaximumBacklogFileCount / 4 * 3 ||
         fstatvfs(descriptor, &volume) != 0 ||
         backlog_bytes > volume.f_bavail * volume.f_frsize / kFreeSpaceToBacklogRatio;
}

void TruncateInSteps(int descriptor, uint64_t size_bytes) {
  while (backlog_file_count <= kMaximumBacklogFileCount) {
    const uint64_t step_count =
        1 + backlog_bytes / kBacklogBytesPerStep + backlog_file_count / kBacklogFileCountPerStep;
    if (size_bytes <= step_count * kTruncationStepBytes) return;
    // A truncation within a block would read and write that block.
    size_bytes = ((size_bytes - 1) / kTruncationStepBytes + 1 - step_count) * kTruncationStepBytes;
    const MonotonicTime start_time = GetSystemMonotonicTime();
    if (ftruncate(descriptor, static_cast<off_t>(size_bytes)) != 0) return;
    const Duration step_duration =
        (GetSystemMonotonicTime() - start_time) / static_cast<int64_t>(step_count);
    std::this_thread::sleep_for(IsSpaceUrgent(descriptor)
                                    ? kMinimumTruncationPause
                                    : std::clamp(kPauseToStepDurationRatio * step_duration,
                                                 kMinimumTruncationPause, kMaximumTruncationPause));
  }
}

// The last close of an unlinked file frees all of it at once, so it must not be that of a reader.
void ReclaimOrDeferFile(int descriptor, uint64_t size_bytes) {
  const int lease_error = IsUnlinked(descriptor) ? ProbeWriteLease(descriptor) : EEXIST;
  if (lease_error == 0) TruncateInSteps(descriptor, size_bytes);
  if (lease_error != EAGAIN || size_bytes <= kTruncationStepBytes ||
      deferred_file_count >= kMaximumDeferredFileCount) {
    close(descriptor);
    return;
  }
  ++deferred_file_count;
  GetReclaimExecutor().PostAfter(kReaderPollInterval, [descriptor, size_bytes] {
    --deferred_file_count;
    ReclaimOrDeferFile(descriptor, size_bytes);
  });
}

}  // namespace

int ProbeWriteLease(int descriptor) {
  // The kernel grants a write lease only on a file that is open once. An open that races with the
  // lease sends a signal, and the default one, SIGIO, is fatal.
  const bool is_granted = fcntl(descriptor, F_SETSIG, SIGURG) == 0 &&
                          fcntl(descriptor, F_SETLEASE, F_WRLCK) == 0 &&
                          fcntl(descriptor, F_SETLEASE, F_UNLCK) == 0;
  return is_granted ? 0 : errno;
}

void ReclaimFileGradually(int descriptor, uint64_t size_bytes) {
  backlog_bytes += size_bytes;
  ++backlog_file_count;
  GetReclaimExecutor().Post([descriptor, size_bytes] {
    ReclaimOrDeferFile(descriptor, size_bytes);
    backlog_bytes -= size_bytes;
    --backlog_file_count;
  });
}

void PostFileRelease(Task release) {
  static Executor* const executor = GetThreadExecutorFactory().CreateExecutor("release").release();
  executor->Post(std::move(release));
}

void RemoveFileGradually(const std::string& path, absl::FunctionRef<void()> remove_path) {
  struct stat attributes {};
  const bool is_large = stat(path.c_str(), &attributes) == 0 && attributes.st_nlink == 1 &&
                        static_cast<uint64_t>(attributes.st_size) > kTruncationStepBytes;
  const int descriptor = is_large ? open(path.c_str(), O_WRONLY | O_CLOEXEC) : -1;
  remove_path();
  if (descriptor < 0) return;
  // After a failure, a repeated removal would add a descriptor, and each would wait for the other.
  if (IsUnlinked(descriptor)) return ReclaimFileGradually(descriptor, attributes.st_size);
  close(descriptor);
}

}  // namespace tallydb

#include "base/file_reclaimer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "base/executor.h"

namespace tallydb {
namespace {

constexpr uint64_t kTruncationStepBytes = 2 << 20;
constexpr Duration kTruncationPause = std::chrono::milliseconds(8);
// Each multiple of either limit in the backlog adds a step between two pauses.
constexpr uint64_t kBacklogBytesPerStep = uint64_t{2} << 30;
constexpr int kBacklogFileCountPerStep = 64;
// Above this count, the backlog is freed without pauses, because each file holds a descriptor.
constexpr int kMaximumBacklogFileCount = 2 * kBacklogFileCountPerStep;

std::atomic<uint64_t> backlog_bytes = 0;
std::atomic<int> backlog_file_count = 0;

bool IsLastReference(int descriptor) {
  struct stat attributes {};
  if (fstat(descriptor, &attributes) != 0 || attributes.st_nlink > 0) return false;
  return ProbeWriteLease(descriptor) == 0;
}

void TruncateInSteps(int descriptor, uint64_t size_bytes) {
  while (backlog_file_count <= kMaximumBacklogFileCount) {
    const uint64_t step_count =
        1 + backlog_bytes / kBacklogBytesPerStep + backlog_file_count / kBacklogFileCountPerStep;
    if (size_bytes <= step_count * kTruncationStepBytes) return;
    size_bytes -= step_count * kTruncationStepBytes;
    if (ftruncate(descriptor, static_cast<off_t>(size_bytes)) != 0) return;
    std::this_thread::sleep_for(kTruncationPause);
  }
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
  // Never destroyed, so that the exit does not wait for a truncation.
  static Executor* const executor = GetThreadExecutorFactory().CreateExecutor("reclaim").release();
  backlog_bytes += size_bytes;
  ++backlog_file_count;
  executor->Post([descriptor, size_bytes] {
    if (IsLastReference(descriptor)) TruncateInSteps(descriptor, size_bytes);
    close(descriptor);
    backlog_bytes -= size_bytes;
    --backlog_file_count;
  });
}

void RemoveFileGradually(const std::string& path, absl::FunctionRef<void()> remove_path) {
  struct stat attributes {};
  const bool is_large = stat(path.c_str(), &attributes) == 0 && attributes.st_nlink == 1 &&
                        static_cast<uint64_t>(attributes.st_size) > kTruncationStepBytes;
  const int descriptor = is_large ? open(path.c_str(), O_WRONLY | O_CLOEXEC) : -1;
  remove_path();
  if (descriptor >= 0) ReclaimFileGradually(descriptor, attributes.st_size);
}

}  // namespace tallydb

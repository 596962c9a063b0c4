// Preloaded into a node, adds an offset to CLOCK_REALTIME. The file CLOCK_OFFSET_PATH is an array
// of offsets in seconds, of which the process id selects one.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

const volatile int64_t* MapOffset() {
  const int descriptor = open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY | O_CLOEXEC);
  const size_t size_bytes = lseek(descriptor, 0, SEEK_END);
  return static_cast<const int64_t*>(
             mmap(nullptr, size_bytes, PROT_READ, MAP_SHARED, descriptor, 0)) +
         getpid() % (size_bytes / sizeof(int64_t));
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  static const volatile int64_t* const offset_seconds = MapOffset();
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
  if (result == 0 && clock_id == CLOCK_REALTIME) time->tv_sec += *offset_seconds;
  return result;
}

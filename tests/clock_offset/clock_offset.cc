// Preloaded into a node, adds to CLOCK_REALTIME the seconds in the file CLOCK_OFFSET_PATH.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

// NOLINTNEXTLINE(readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  static const auto* const offset_seconds = static_cast<const volatile int64_t*>(
      mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED,
           open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY | O_CLOEXEC), 0));
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
  if (result == 0 && clock_id == CLOCK_REALTIME) time->tv_sec += *offset_seconds;
  return result;
}

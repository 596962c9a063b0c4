#include "base/adaptive_mutex.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/smart_ptr/detail/sp_thread_pause.hpp>
#include <cerrno>
#include <chrono>

namespace tallydb {

void AdaptiveMutex::WaitAndLock() {
  constexpr auto kSpinDuration = std::chrono::microseconds(30);
  constexpr int kAttemptCountPerClockRead = 16;
  const auto spin_end = std::chrono::steady_clock::now() + kSpinDuration;
  do {
    for (int count = 0; count < kAttemptCountPerClockRead; ++count) {
      boost::detail::sp_thread_pause();
      if (state_.load(std::memory_order_relaxed) == State::kUnlocked && TryLock()) return;
    }
  } while (std::chrono::steady_clock::now() < spin_end);

  const int caller_errno = errno;
  while (state_.exchange(State::kContended, std::memory_order_acquire) != State::kUnlocked) {
    syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, State::kContended, nullptr);
  }
  errno = caller_errno;
}

void AdaptiveMutex::WakeWaiter(std::atomic<State>* state) {
  syscall(SYS_futex, state, FUTEX_WAKE_PRIVATE, 1);
}

}  // namespace tallydb

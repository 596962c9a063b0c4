#pragma once

#include <atomic>
#include <cstdint>

namespace tallydb {

// A mutex that spins before it sleeps. For short critical sections that every event loop enters.
// glibc's adaptive mutex spins for less time than a wakeup takes. A holder of two mutexes that
// wakes one thread then makes others sleep (journal/decisions/row-table-memory.md).
class AdaptiveMutex {
 public:
  AdaptiveMutex() = default;
  AdaptiveMutex(const AdaptiveMutex&) = delete;

  // NOLINTBEGIN(readability-identifier-naming): std::lock_guard requires these names.
  void lock() {
    if (!TryLock()) [[unlikely]]
      WaitAndLock();
  }
  void unlock() {
    if (state_.exchange(State::kUnlocked, std::memory_order_release) == State::kContended)
        [[unlikely]]
      WakeWaiter(&state_);
  }
  // NOLINTEND(readability-identifier-naming)

 private:
  enum class State : uint32_t { kUnlocked, kLocked, kContended };

  bool TryLock() {
    State expected = State::kUnlocked;
    return state_.compare_exchange_strong(expected, State::kLocked, std::memory_order_acquire);
  }
  void WaitAndLock();
  // Does not access `state`, which the next holder can have destroyed.
  static void WakeWaiter(std::atomic<State>* state);

  std::atomic<State> state_ = State::kUnlocked;
};

}  // namespace tallydb

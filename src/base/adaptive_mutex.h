#pragma once

#include <pthread.h>

namespace tallydb {

// A mutex that spins briefly before it sleeps. For short critical sections that every event loop
// enters, where a sleep and a wakeup cost more than the wait (journal/transaction-scheduling.md).
class AdaptiveMutex {
 public:
  AdaptiveMutex() = default;
  AdaptiveMutex(const AdaptiveMutex&) = delete;
  ~AdaptiveMutex() { pthread_mutex_destroy(&mutex_); }

  // NOLINTBEGIN(readability-identifier-naming): std::lock_guard requires these names.
  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() { pthread_mutex_unlock(&mutex_); }
  // NOLINTEND(readability-identifier-naming)

 private:
  pthread_mutex_t mutex_ = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP;
};

}  // namespace tallydb

#pragma once

// A mutex with the annotations of Clang's thread safety analysis, which `make lint` runs.

#include <absl/base/thread_annotations.h>

#include <utility>

#include "base/adaptive_mutex.h"

namespace tallydb {

// Lets a simulator switch between its threads wherever real threads can overtake each other.
class MutexObserver {
 public:
  virtual ~MutexObserver() = default;
  virtual void HandleLockRequest() = 0;
  virtual void HandleUnlock() = 0;
};

// For short critical sections.
class ABSL_LOCKABLE Mutex {
 public:
  // Only for a process with one thread.
  static void SetObserver(MutexObserver* new_observer) { observer = new_observer; }

  void Lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() {
    if (observer) [[unlikely]] {
      observer->HandleLockRequest();
    }
    mutex_.lock();
  }

  void Unlock() ABSL_UNLOCK_FUNCTION() {
    mutex_.unlock();
    if (observer) [[unlikely]] {
      observer->HandleUnlock();
    }
  }

 private:
  static inline MutexObserver* observer = nullptr;
  AdaptiveMutex mutex_;
};

class ABSL_SCOPED_LOCKABLE MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(&mutex) {
    mutex.Lock();
  }
  MutexLock(const MutexLock&) = delete;
  ~MutexLock() ABSL_UNLOCK_FUNCTION() {
    if (mutex_) mutex_->Unlock();
  }

  void Unlock() ABSL_UNLOCK_FUNCTION() ABSL_NO_THREAD_SAFETY_ANALYSIS {
    std::exchange(mutex_, nullptr)->Unlock();
  }

 private:
  Mutex* mutex_;
};

}  // namespace tallydb

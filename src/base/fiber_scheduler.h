#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <utility>

#include "base/clock.h"
#include "base/executor.h"
#include "base/fiber.h"

namespace tallydb {

// What fibers need from the thread that runs them: an EventLoop, or a simulation of one. Only the
// methods of Executor are thread-safe.
class FiberScheduler : public Executor {
 public:
  using TimerId = std::pair<MonotonicTime, uint64_t>;

  // Returns the scheduler that runs the calling task, or nullptr.
  static FiberScheduler* GetCurrent();

  // The clock of the timers.
  virtual MonotonicTime GetMonotonicTime() const { return GetSystemMonotonicTime(); }
  // Runs `task` after the next poll for I/O events.
  virtual void PostAfterPoll(Task task) = 0;
  // Like PostAfterPoll, for a fiber that has used its time slice.
  virtual void PostAfterYield(Task task) { PostAfterPoll(std::move(task)); }
  // Like Post, for the new holder of a lock that the calling task has released.
  virtual void PostHandoff(Task task) { Post(std::move(task)); }
  virtual TimerId AddTimer(MonotonicTime deadline, Task task) = 0;
  // Does nothing if the timer has run.
  virtual void CancelTimer(TimerId id) = 0;
  // Implements RunBlocking for the calling fiber.
  virtual void RunOnBlockingPool(absl::FunctionRef<void()> function, BlockingWork work);

 protected:
  static void SetCurrent(FiberScheduler* scheduler);
};

}  // namespace tallydb

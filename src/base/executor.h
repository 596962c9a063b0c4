#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <string_view>

#include "base/clock.h"

namespace tallydb {

class SerialCommitPolling;

using Task = absl::AnyInvocable<void()>;

// Runs tasks one at a time, in the order of the Post calls. The server gives each executor a
// thread; the simulator interleaves the tasks of all executors on one thread. A task can block on
// disk I/O, but never on a task of another executor. Thread-safe.
class Executor {
 public:
  // Waits for the running task and discards the queued ones.
  virtual ~Executor() = default;
  virtual void Post(Task task) = 0;
  virtual void PostAfter(Duration delay, Task task) = 0;
  // Has the executor's thread, if it has one, call LowerThreadPriority. Call before any Post.
  virtual void MarkBackground() {}
};

class ExecutorFactory {
 public:
  virtual ~ExecutorFactory() = default;
  virtual std::unique_ptr<Executor> CreateExecutor(std::string_view name) = 0;
  // For a stage of the commit pipeline. A task that one stage posts to another can start only after
  // the posting task has returned.
  virtual std::unique_ptr<Executor> CreateStageExecutor(std::string_view name) {
    return CreateExecutor(name);
  }
};

// An executor starts its thread when it is created. If a task limit refuses it, the tasks stay
// queued until a later attempt succeeds.
ExecutorFactory& GetThreadExecutorFactory();
// Its stages share a StagePool, and must not outlive it. `serial_polling` can be null.
std::unique_ptr<ExecutorFactory> CreateThreadExecutorFactory(
    const SerialCommitPolling* serial_polling);

// Names the calling thread for debuggers and profilers; the kernel keeps 15 bytes.
void SetThreadName(std::string_view name);

// Lets commits preempt the calling thread. It does not get the lowest priority, because a thread
// that gets no CPU can hold a mutex that commits need.
void LowerThreadPriority();

// Lets the calling thread preempt a busy one when it wakes up, without a larger share of the CPU.
// Linux before 6.12 ignores this. See journal/decisions/threads-and-cores.md.
void ShortenTimeSlice();

}  // namespace tallydb

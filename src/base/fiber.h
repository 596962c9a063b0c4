#pragma once

// Fibers let statement execution be sequential code that waits for locks, commits, sockets and
// disks without blocking its event loop. A fiber stays on the thread that started it. Outside a
// fiber (in tests and tools) every function here blocks the calling thread instead.
//
// Never hold a mutex, or be inside a catch block, across a call that can suspend.

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>

#include "base/clock.h"
#include "base/executor.h"

namespace tallydb {

class EventLoop;
class Fiber;

inline constexpr size_t kFiberStackSizeBytes = 2 << 20;

// Runs `body` on a pooled stack, and returns when it has finished or first suspends. Must be called
// on an event loop's thread, outside a fiber. Costs two context switches (about 20 ns).
void StartFiber(Task body);
// Returns false, where StartFiber aborts, if no stack can be allocated.
[[nodiscard]] bool TryStartFiber(Task body);

bool IsInFiber();

// Recursive code calls this and fails with kStatementTooComplex if it returns true.
bool IsStackNearlyFull();

// Suspends until the loop has polled for I/O once, if this fiber has run for about 200 microseconds
// without suspending. Reads the clock, so call it once per 64 or so rows.
void YieldIfTimeSliceExpired();

void SleepFor(Duration duration);

// Each has its own pool, so that the computations that clients request cannot delay disk reads.
enum class BlockingWork : uint8_t { kStorage, kComputation };

// Runs `function`, which can block on disk or compute for long, on the blocking thread pool, and
// suspends until it has returned.
void RunBlocking(absl::FunctionRef<void()> function, BlockingWork work = BlockingWork::kStorage);

// Starts `function` on the storage pool, without waiting. Returns false if no thread is idle and
// the pool has reached half of its limit.
bool TryStartBlocking(std::function<void()> function);

// Sets the limit of the storage pool, whose threads start on demand and exit when idle.
void SetMaximumBlockingThreadCount(size_t thread_count);

// A binary semaphore for one waiting fiber or thread at a time. Signals that arrive while nobody
// waits collapse into one, so callers wait in a loop on their own condition.
//
// Signal does not access the object after the waiter can observe the signal. A waiter whose Wait
// timed out must therefore exclude a concurrent Signal (with a mutex) before it destroys the
// object.
class Waiter {
 public:
  // Consumes a signal and returns true, or returns false at `deadline`.
  bool Wait(MonotonicTime deadline = kNoDeadline);
  // Thread-safe. Never runs the waiting fiber inline.
  // `is_handoff` means that the waiter now holds a lock; see FiberScheduler::PostHandoff.
  void Signal(bool is_handoff = false);

 private:
  bool WaitInFiber(MonotonicTime deadline);
  bool WaitInThread(MonotonicTime deadline);

  enum State : uint32_t { kIdle, kSignaled, kFiberWaiting, kThreadWaiting };
  std::atomic<uint32_t> state_ = kIdle;
  Fiber* fiber_ = nullptr;  // Valid in kFiberWaiting.
};

}  // namespace tallydb

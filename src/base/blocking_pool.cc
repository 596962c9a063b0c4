// The thread pools behind RunBlocking (see base/fiber.h).

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <utility>

#include "base/fiber.h"
#include "base/fiber_memory.h"
#include "base/fiber_scheduler.h"
#include "base/interrupt_scope.h"

namespace tallydb {
namespace {

constexpr Duration kIdleThreadTimeout = std::chrono::seconds(10);
constexpr Duration kThreadRetryDelay = std::chrono::milliseconds(10);
// The parser's depth limit relies on this size. The default follows RLIMIT_STACK, and is 2 MiB if
// that is unlimited.
constexpr size_t kBlockingStackSizeBytes = 8 << 20;

class BlockingPool {
 public:
  void SetMaximumThreadCount(size_t thread_count) {
    const std::lock_guard lock(mutex_);
    maximum_thread_count_ = std::max<size_t>(thread_count, 1);
  }

  // The last thread never exits, so every job runs even if the task limit refuses further threads.
  void StartFirstThread() {
    const std::lock_guard lock(mutex_);
    if (thread_count_ == 0 && TryStartThread()) ++thread_count_;
  }

  void RunAndWait(absl::FunctionRef<void()> function) {
    Job job{function};
    std::unique_lock lock(mutex_);
    jobs_.emplace_back([&job] {
      job.function();
      job.completion.Signal();
    });
    const bool needs_thread =
        jobs_.size() > idle_thread_count_ && thread_count_ < maximum_thread_count_;
    if (needs_thread) ++thread_count_;
    lock.unlock();
    if (!needs_thread) condition_.notify_one();
    while (needs_thread && !TryStartThread()) {
      // Meanwhile another thread can run the job.
      if (!job.completion.Wait(GetSystemMonotonicTime() + kThreadRetryDelay)) continue;
      lock.lock();
      --thread_count_;
      return;
    }
    job.completion.Wait();
  }

  bool TryStart(std::function<void()> function) {
    std::unique_lock lock(mutex_);
    if (jobs_.size() >= idle_thread_count_) {
      if (thread_count_ >= maximum_thread_count_ / 2 || !TryStartThread()) return false;
      ++thread_count_;
    }
    jobs_.push_back(std::move(function));
    lock.unlock();
    condition_.notify_one();
    return true;
  }

 private:
  struct Job {
    absl::FunctionRef<void()> function;
    Waiter completion;
  };

  bool TryStartThread() {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, kBlockingStackSizeBytes);
    pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
    const auto run_jobs = [](void* pool) -> void* {
      static_cast<BlockingPool*>(pool)->RunJobs();
      return nullptr;
    };
    pthread_t thread{};
    const bool is_started = pthread_create(&thread, &attributes, run_jobs, this) == 0;
    pthread_attr_destroy(&attributes);
    return is_started;
  }

  void RunJobs() {
    SetThreadName("blocking");
    std::unique_lock lock(mutex_);
    ++started_thread_count_;
    while (true) {
      ++idle_thread_count_;
      if (started_thread_count_ == 1) condition_.wait(lock, [this] { return !jobs_.empty(); });
      const bool has_job =
          condition_.wait_for(lock, kIdleThreadTimeout, [this] { return !jobs_.empty(); });
      --idle_thread_count_;
      if (!has_job && started_thread_count_ == 1) continue;
      if (!has_job) break;
      std::function<void()> job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      std::exchange(job, nullptr)();
      lock.lock();
    }
    --started_thread_count_;
    --thread_count_;
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void()>> jobs_;
  size_t maximum_thread_count_ = 64;
  size_t thread_count_ = 0;
  size_t started_thread_count_ = 0;  // Unlike thread_count_, excludes pending starts.
  size_t idle_thread_count_ = 0;
};

// Never destroyed, because their threads are detached.
BlockingPool& GetBlockingPool(BlockingWork work = BlockingWork::kStorage) {
  static auto* const storage_pool = new BlockingPool();
  static auto* const computation_pool = new BlockingPool();
  return work == BlockingWork::kStorage ? *storage_pool : *computation_pool;
}

}  // namespace

void FiberScheduler::RunOnBlockingPool(absl::FunctionRef<void()> function, BlockingWork work) {
  GetBlockingPool(work).RunAndWait(function);
}

void RunBlocking(absl::FunctionRef<void()> function, BlockingWork work) {
  if (!IsInFiber()) return function();
  const int64_t initial_bytes = GetFiberHeapBytes();
  const FiberInterruptState interrupt_state = fiber_interrupt_state;
  int64_t growth_bytes = 0;
  const auto run_as_fiber = [&] {
    EnableThreadMemoryCounters();
    // The caller's MemoryAccount can then be read on this thread.
    AddFiberHeapBytes(initial_bytes - GetFiberHeapBytes());
    const FiberInterruptState thread_state = std::exchange(fiber_interrupt_state, interrupt_state);
    function();
    fiber_interrupt_state = thread_state;
    growth_bytes = GetFiberHeapBytes() - initial_bytes;
  };
  FiberScheduler::GetCurrent()->RunOnBlockingPool(run_as_fiber, work);
  AddFiberHeapBytes(growth_bytes);
}

bool TryStartBlocking(std::function<void()> function) {
  return GetBlockingPool().TryStart(std::move(function));
}

void SetMaximumBlockingThreadCount(size_t thread_count) {
  GetBlockingPool().SetMaximumThreadCount(thread_count);
  GetBlockingPool(BlockingWork::kStorage).StartFirstThread();
  GetBlockingPool(BlockingWork::kComputation).StartFirstThread();
}

}  // namespace tallydb

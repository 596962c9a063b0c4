// The thread pool behind RunBlocking (see base/fiber.h).

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/fiber.h"

namespace tallydb {
namespace {

constexpr Duration kIdleThreadTimeout = std::chrono::seconds(10);

class BlockingPool {
 public:
  void SetMaximumThreadCount(size_t thread_count) {
    const std::lock_guard lock(mutex_);
    maximum_thread_count_ = std::max<size_t>(thread_count, 1);
  }

  void RunAndWait(absl::FunctionRef<void()> function) {
    Job job{function};
    std::unique_lock lock(mutex_);
    jobs_.push_back(&job);
    const bool needs_thread =
        jobs_.size() > idle_thread_count_ && thread_count_ < maximum_thread_count_;
    if (needs_thread) ++thread_count_;
    lock.unlock();
    if (needs_thread) {
      std::thread([this] { RunJobs(); }).detach();
    } else {
      condition_.notify_one();
    }
    job.completion.Wait();
  }

 private:
  struct Job {
    absl::FunctionRef<void()> function;
    Waiter completion;
  };

  void RunJobs() {
    SetThreadName("blocking");
    std::unique_lock lock(mutex_);
    while (true) {
      ++idle_thread_count_;
      const bool has_job =
          condition_.wait_for(lock, kIdleThreadTimeout, [this] { return !jobs_.empty(); });
      --idle_thread_count_;
      if (!has_job) break;
      Job* job = jobs_.front();
      jobs_.pop_front();
      lock.unlock();
      job->function();
      job->completion.Signal();
      lock.lock();
    }
    --thread_count_;
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Job*> jobs_;
  size_t maximum_thread_count_ = 64;
  size_t thread_count_ = 0;
  size_t idle_thread_count_ = 0;
};

// Never destroyed, because its threads are detached.
BlockingPool& GetBlockingPool() {
  static auto* const pool = new BlockingPool();
  return *pool;
}

}  // namespace

void RunBlocking(absl::FunctionRef<void()> function) {
  if (IsInFiber()) {
    GetBlockingPool().RunAndWait(function);
  } else {
    function();
  }
}

void SetMaximumBlockingThreadCount(size_t thread_count) {
  GetBlockingPool().SetMaximumThreadCount(thread_count);
}

}  // namespace tallydb

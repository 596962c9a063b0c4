#include "base/executor.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <thread>

#include "base/stage_pool.h"
#include "base/thread_start.h"

namespace tallydb {
namespace {

constexpr Duration kThreadStartRetryInterval = std::chrono::milliseconds(100);

// The kernel's sched_attr, whose header conflicts with <sched.h> before glibc 2.41.
struct ThreadSchedulingAttributes {
  uint32_t size_bytes = 0;
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice_value = 0;
  uint32_t priority = 0;
  uint64_t runtime_nanoseconds = 0;
  uint64_t deadline_nanoseconds = 0;
  uint64_t period_nanoseconds = 0;
};

class ThreadExecutor;

// Starts the threads that the operating system has refused, as at the task limit of a control
// group. Their tasks stay queued meanwhile. Its mutex precedes that of an executor.
class ThreadStarter {
 public:
  // The first call starts the retry thread, so it must precede any failure.
  static ThreadStarter& GetInstance() {
    static auto* const starter = new ThreadStarter();
    return *starter;
  }

  void AddExecutor(ThreadExecutor& executor) {
    const std::lock_guard lock(mutex_);
    executors_.insert(&executor);
    condition_.notify_one();
  }
  void RemoveExecutor(ThreadExecutor& executor) {
    const std::lock_guard lock(mutex_);
    executors_.erase(&executor);
  }

 private:
  ThreadStarter() {
    Result<std::jthread> thread =
        StartThread("thread-starter", [this](const std::stop_token&) { RetryStarts(); });
    CHECK(thread.IsOk(), "{}", thread.GetStatus().GetMessage());
    thread->detach();
  }
  void RetryStarts();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::set<ThreadExecutor*> executors_;
};

class ThreadExecutor final : public Executor {
 public:
  // Starts the thread now, because a task limit that is reached later must not delay a request.
  explicit ThreadExecutor(std::string_view name) : name_(name) {
    ThreadStarter& starter = ThreadStarter::GetInstance();
    has_start_failed_ = !TryStartThread();
    if (!has_start_failed_) return;
    spdlog::warn("cannot start the thread {}: retrying; check the task limit of this process",
                 name_);
    starter.AddExecutor(*this);
  }

  ~ThreadExecutor() override {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    if (has_start_failed_) ThreadStarter::GetInstance().RemoveExecutor(*this);
    condition_.notify_one();
    if (thread_.joinable()) thread_.join();
  }

  void Post(Task task) override {
    std::unique_lock lock(mutex_);
    ready_tasks_.push_back(std::move(task));
    lock.unlock();
    condition_.notify_one();
  }

  void PostAfter(Duration delay, Task task) override {
    std::unique_lock lock(mutex_);
    delayed_tasks_.emplace(GetSystemMonotonicTime() + delay, std::move(task));
    lock.unlock();
    condition_.notify_one();
  }

  void MarkBackground() override { Post(LowerThreadPriority); }

  // Returns false if the executor still needs a thread.
  bool TryStartThread() {
    const std::lock_guard lock(mutex_);
    if (is_stopping_) return true;
    Result<std::jthread> thread =
        StartThread(name_, [this](const std::stop_token&) { RunTasks(); });
    if (thread.IsOk()) thread_ = *std::move(thread);
    return thread_.joinable();
  }

 private:
  void RunTasks() {
    std::unique_lock lock(mutex_);
    while (!is_stopping_) {
      const MonotonicTime now = delayed_tasks_.empty() ? MonotonicTime() : GetSystemMonotonicTime();
      while (!delayed_tasks_.empty() && delayed_tasks_.begin()->first <= now) {
        ready_tasks_.push_back(std::move(delayed_tasks_.extract(delayed_tasks_.begin()).mapped()));
      }
      if (!ready_tasks_.empty()) {
        Task task = std::move(ready_tasks_.front());
        ready_tasks_.pop_front();
        lock.unlock();
        task();
        task = nullptr;
        lock.lock();
      } else if (delayed_tasks_.empty()) {
        condition_.wait(lock);
      } else {
        condition_.wait_for(lock, delayed_tasks_.begin()->first - now);
      }
    }
  }

  const std::string name_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Task> ready_tasks_;
  std::multimap<MonotonicTime, Task> delayed_tasks_;
  bool is_stopping_ = false;
  bool has_start_failed_ = false;
  std::jthread thread_;
};

void ThreadStarter::RetryStarts() {
  while (true) {
    std::this_thread::sleep_for(kThreadStartRetryInterval);
    std::unique_lock lock(mutex_);
    std::erase_if(executors_, [](ThreadExecutor* executor) { return executor->TryStartThread(); });
    condition_.wait(lock, [this] { return !executors_.empty(); });
  }
}

class ThreadExecutorFactory final : public ExecutorFactory {
 public:
  explicit ThreadExecutorFactory(const SerialCommitPolling* serial_polling)
      : stage_pool_(serial_polling) {}

  std::unique_ptr<Executor> CreateExecutor(std::string_view name) override {
    return std::make_unique<ThreadExecutor>(name);
  }

  std::unique_ptr<Executor> CreateStageExecutor(std::string_view /*name*/) override {
    return stage_pool_.CreateStage();
  }

 private:
  StagePool stage_pool_;
};

}  // namespace

ExecutorFactory& GetThreadExecutorFactory() {
  static ThreadExecutorFactory factory(nullptr);
  return factory;
}

std::unique_ptr<ExecutorFactory> CreateThreadExecutorFactory(
    const SerialCommitPolling* serial_polling) {
  return std::make_unique<ThreadExecutorFactory>(serial_polling);
}

void SetThreadName(std::string_view name) {
  constexpr size_t kMaximumLength = 15;
  pthread_setname_np(pthread_self(), std::string(name.substr(0, kMaximumLength)).c_str());
}

void LowerThreadPriority() {
  constexpr int kNiceIncrement = 8;
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + kNiceIncrement);
}

void ShortenTimeSlice() {
  constexpr uint64_t kTimeSliceNanoseconds = 100'000;
  ThreadSchedulingAttributes attributes;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) != 0) return;
  attributes.runtime_nanoseconds = kTimeSliceNanoseconds;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace tallydb

#include "base/executor.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <system_error>
#include <thread>

#include "base/stage_pool.h"

namespace tallydb {
namespace {

constexpr Duration kThreadStartRetryInterval = std::chrono::milliseconds(100);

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
    std::thread([this] { RetryStarts(); }).detach();
  }
  void RetryStarts();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::set<ThreadExecutor*> executors_;
};

class ThreadExecutor final : public Executor {
 public:
  explicit ThreadExecutor(std::string_view name) : name_(name) {}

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
    WakeThread(lock);
  }

  void PostAfter(Duration delay, Task task) override {
    std::unique_lock lock(mutex_);
    delayed_tasks_.emplace(GetSystemMonotonicTime() + delay, std::move(task));
    WakeThread(lock);
  }

  void MarkBackground() override { Post(LowerThreadPriority); }

  bool RetryThreadStart() {
    const std::lock_guard lock(mutex_);
    return TryStartThread();
  }

 private:
  // Requires mutex_. Returns false if the executor still needs a thread.
  bool TryStartThread() {
    if (is_stopping_ || thread_.joinable()) return true;
    try {
      thread_ = std::thread([this] { RunTasks(); });
      return true;
    } catch (const std::system_error&) {
      return false;
    }
  }

  void WakeThread(std::unique_lock<std::mutex>& lock) {
    ThreadStarter& starter = ThreadStarter::GetInstance();
    const bool needs_retry = !has_start_failed_ && !TryStartThread();
    if (needs_retry) has_start_failed_ = true;
    lock.unlock();
    condition_.notify_one();
    if (!needs_retry) return;
    spdlog::warn("cannot start the thread {}: retrying; check the task limit of this process",
                 name_);
    starter.AddExecutor(*this);
  }

  void RunTasks() {
    SetThreadName(name_);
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
  std::thread thread_;
};

void ThreadStarter::RetryStarts() {
  SetThreadName("thread-starter");
  while (true) {
    std::this_thread::sleep_for(kThreadStartRetryInterval);
    std::unique_lock lock(mutex_);
    std::erase_if(executors_,
                  [](ThreadExecutor* executor) { return executor->RetryThreadStart(); });
    condition_.wait(lock, [this] { return !executors_.empty(); });
  }
}

class ThreadExecutorFactory final : public ExecutorFactory {
 public:
  ThreadExecutorFactory(const SerialCommitPolling* serial_polling, bool starts_threads_at_creation)
      : stage_pool_(serial_polling), starts_threads_at_creation_(starts_threads_at_creation) {}

  std::unique_ptr<Executor> CreateExecutor(std::string_view name) override {
    auto executor = std::make_unique<ThreadExecutor>(name);
    if (starts_threads_at_creation_) executor->Post([] {});
    return executor;
  }

  std::unique_ptr<Executor> CreateStageExecutor(std::string_view /*name*/) override {
    return stage_pool_.CreateStage();
  }

 private:
  StagePool stage_pool_;
  const bool starts_threads_at_creation_;
};

}  // namespace

ExecutorFactory& GetThreadExecutorFactory() {
  static ThreadExecutorFactory factory(nullptr, /*starts_threads_at_creation=*/false);
  return factory;
}

std::unique_ptr<ExecutorFactory> CreateThreadExecutorFactory(
    const SerialCommitPolling* serial_polling) {
  // A commit cannot be canceled, so it must not wait for a thread that the task limit refuses.
  return std::make_unique<ThreadExecutorFactory>(serial_polling,
                                                 /*starts_threads_at_creation=*/true);
}

void SetThreadName(std::string_view name) {
  constexpr size_t kMaximumLength = 15;
  pthread_setname_np(pthread_self(), std::string(name.substr(0, kMaximumLength)).c_str());
}

void LowerThreadPriority() {
  constexpr int kNiceIncrement = 8;
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + kNiceIncrement);
}

}  // namespace tallydb

#include "base/executor.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "base/stage_pool.h"

namespace tallydb {
namespace {

class ThreadExecutor final : public Executor {
 public:
  explicit ThreadExecutor(std::string_view name) : name_(name) {}

  ~ThreadExecutor() override {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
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

  void MarkBackground() override { is_background_ = true; }

 private:
  void WakeThread(std::unique_lock<std::mutex>& lock) {
    if (!is_stopping_ && !thread_.joinable()) thread_ = std::thread([this] { RunTasks(); });
    lock.unlock();
    condition_.notify_one();
  }

  void RunTasks() {
    SetThreadName(name_);
    if (is_background_) LowerThreadPriority();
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
  bool is_background_ = false;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Task> ready_tasks_;
  std::multimap<MonotonicTime, Task> delayed_tasks_;
  bool is_stopping_ = false;
  std::thread thread_;
};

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

}  // namespace tallydb

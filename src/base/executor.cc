#include "base/executor.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "base/serial_commit_polling.h"

namespace tallydb {
namespace {

class ThreadExecutor final : public Executor {
 public:
  ThreadExecutor(std::string_view name, const SerialCommitPolling* serial_polling)
      : name_(name), serial_polling_(serial_polling) {}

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

  void MarkLatencyCritical() override { is_latency_critical_ = true; }
  void MarkBackground() override { is_background_ = true; }

 private:
  void WakeThread(std::unique_lock<std::mutex>& lock) {
    if (!is_stopping_ && !thread_.joinable()) thread_ = std::thread([this] { RunTasks(); });
    lock.unlock();
    has_new_task_ = true;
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
        has_new_task_ = !ready_tasks_.empty();
        lock.unlock();
        task();
        task = nullptr;
        if (is_latency_critical_ && serial_polling_ != nullptr) {
          serial_polling_->PollForWork([this] { return has_new_task_.load(); });
        }
        lock.lock();
      } else if (delayed_tasks_.empty()) {
        condition_.wait(lock);
      } else {
        condition_.wait_for(lock, delayed_tasks_.begin()->first - now);
      }
    }
  }

  const std::string name_;
  const SerialCommitPolling* const serial_polling_;
  bool is_latency_critical_ = false;
  bool is_background_ = false;
  std::atomic<bool> has_new_task_ = false;  // Only ends the polling early.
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
      : serial_polling_(serial_polling) {}

  std::unique_ptr<Executor> CreateExecutor(std::string_view name) override {
    return std::make_unique<ThreadExecutor>(name, serial_polling_);
  }

 private:
  const SerialCommitPolling* const serial_polling_;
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

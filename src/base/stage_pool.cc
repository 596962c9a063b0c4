#include "base/stage_pool.h"

#include <utility>

#include "base/serial_commit_polling.h"
#include "base/thread_start.h"

namespace tallydb {

class StagePool::Stage final : public Executor {
 public:
  explicit Stage(StagePool& pool) : pool_(pool) {}

  ~Stage() override {
    std::unique_lock lock(pool_.mutex_);
    is_stopping_ = true;
    pool_.stop_condition_.wait(lock, [this] { return !is_active_; });
    --pool_.stage_count_;
  }

  void Post(Task task) override {
    std::unique_lock lock(pool_.mutex_);
    tasks_.push_back(std::move(task));
    if (is_stopping_ || std::exchange(is_active_, true)) return;
    if (current != nullptr && &current->pool_ == &pool_ && current->successor_ == nullptr) {
      current->successor_ = this;
    } else {
      pool_.ScheduleStageAndUnlock(*this, lock);
    }
  }

  void PostAfter(Duration delay, Task task) override {
    timer_->PostAfter(delay, [this, task = std::move(task)]() mutable { Post(std::move(task)); });
  }

  // Runs one task, and returns the stage that the calling thread must run next, or null.
  Stage* RunTask(std::unique_lock<std::mutex>& lock) {
    if (!is_stopping_) {
      Task task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      current = this;
      task();
      task = nullptr;
      current = nullptr;
      lock.lock();
    }
    Stage* const successor = std::exchange(successor_, nullptr);
    is_active_ = !is_stopping_ && !tasks_.empty();
    if (is_stopping_) pool_.stop_condition_.notify_all();
    if (!is_active_) return successor;
    if (successor == nullptr) return this;
    pool_.ScheduleStageAndUnlock(*this, lock);
    lock.lock();
    return successor;
  }

 private:
  // The stage whose task the calling thread runs, or null.
  static inline thread_local Stage* current = nullptr;

  StagePool& pool_;
  // Guarded by the pool's mutex.
  std::deque<Task> tasks_;
  Stage* successor_ = nullptr;  // Runs after the running task, on its thread.
  bool is_active_ = false;      // Ready, running, or a successor.
  bool is_stopping_ = false;

  const std::unique_ptr<Executor> timer_ =
      GetThreadExecutorFactory().CreateExecutor("commit-timer");
};

StagePool::~StagePool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  work_condition_.notify_all();
  for (std::jthread& thread : threads_) thread.join();
}

// A thread inherits the priority of its creator, so Post, which background threads call too, must
// not start one.
std::unique_ptr<Executor> StagePool::CreateStage() {
  const std::lock_guard lock(mutex_);
  if (++stage_count_ > threads_.size()) {
    // At a task limit, the stages share the existing threads.
    Result<std::jthread> thread =
        StartThread("commit", [this](const std::stop_token&) { RunThread(); });
    CHECK(thread.IsOk() || !threads_.empty(), "{}", thread.GetStatus().GetMessage());
    if (thread.IsOk()) threads_.push_back(*std::move(thread));
  }
  return std::make_unique<Stage>(*this);
}

void StagePool::ScheduleStageAndUnlock(Stage& stage, std::unique_lock<std::mutex>& lock) {
  ready_stages_.push_back(&stage);
  const bool needs_wakeup = ready_stages_.size() > (has_polling_thread_ ? 1 : 0);
  lock.unlock();
  ++schedule_count_;
  if (needs_wakeup) work_condition_.notify_one();
}

void StagePool::RunThread() {
  ShortenTimeSlice();
  std::unique_lock lock(mutex_);
  while (true) {
    work_condition_.wait(lock, [this] { return is_stopping_ || !ready_stages_.empty(); });
    if (is_stopping_) return;
    Stage* stage = ready_stages_.front();
    ready_stages_.pop_front();
    while (stage != nullptr) stage = stage->RunTask(lock);
    if (serial_polling_ != nullptr && ready_stages_.empty() && !has_polling_thread_)
      PollForStage(lock);
  }
}

void StagePool::PollForStage(std::unique_lock<std::mutex>& lock) {
  has_polling_thread_ = true;
  const uint64_t initial_count = schedule_count_.load();
  lock.unlock();
  serial_polling_->PollForCommit([&] { return schedule_count_.load() != initial_count; });
  lock.lock();
  has_polling_thread_ = false;
}

}  // namespace tallydb

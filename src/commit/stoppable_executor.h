#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <mutex>
#include <string_view>
#include <utility>

#include "base/executor.h"
#include "base/status.h"
#include "commit/pipeline/publisher.h"

namespace tallydb {

// An executor that discards every task after Stop. Components that post to each other can
// therefore be stopped one at a time, and destroyed once all are stopped.
class StoppableExecutor final : public Executor {
 public:
  StoppableExecutor(ExecutorFactory& factory, std::string_view name)
      : executor_(factory.CreateExecutor(name)) {}
  explicit StoppableExecutor(std::unique_ptr<Executor> executor) : executor_(std::move(executor)) {}
  ~StoppableExecutor() override { Stop(); }

  void Post(Task task) override {
    const std::lock_guard lock(mutex_);
    if (executor_) executor_->Post(std::move(task));
  }

  void PostAfter(Duration delay, Task task) override {
    const std::lock_guard lock(mutex_);
    if (executor_) executor_->PostAfter(delay, std::move(task));
  }

  void MarkBackground() override { executor_->MarkBackground(); }

  // Waits for the running task.
  void Stop() {
    std::unique_lock lock(mutex_);
    const std::unique_ptr<Executor> executor = std::move(executor_);
    lock.unlock();
  }

 private:
  std::mutex mutex_;
  std::unique_ptr<Executor> executor_;
};

// A callback that reports kConnectionFailure if it is destroyed without a call, as happens when its
// task is discarded. `Argument` is Status or a Result.
template <typename Argument>
class GuaranteedCallback {
 public:
  explicit GuaranteedCallback(absl::AnyInvocable<void(Argument)> callback)
      : callback_(std::move(callback)) {}
  GuaranteedCallback(GuaranteedCallback&& other) noexcept
      : callback_(std::exchange(other.callback_, nullptr)) {}
  ~GuaranteedCallback() {
    if (callback_) callback_(MakeUnavailableError());
  }

  void operator()(Argument argument) { std::exchange(callback_, nullptr)(std::move(argument)); }

 private:
  absl::AnyInvocable<void(Argument)> callback_;
};

}  // namespace tallydb

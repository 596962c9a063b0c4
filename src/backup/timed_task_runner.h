#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <tuple>
#include <utility>

#include "base/clock.h"
#include "base/executor.h"
#include "base/status.h"

namespace tallydb::backup {

// Runs I/O on a volume that can hang, on a thread that it abandons if the last task does not end.
class TimedTaskRunner {
 public:
  TimedTaskRunner() = default;
  TimedTaskRunner(const TimedTaskRunner&) = delete;
  ~TimedTaskRunner() {
    if (has_timed_out_) std::ignore = executor_.release();
  }

  // Fails after `timeout`, and at once while an earlier task runs. `task` can outlive the caller,
  // so it must own what it uses.
  template <typename Value>
  Result<Value> RunTask(Duration timeout, std::function<Result<Value>()> task) const {
    if (!is_running_->exchange(true)) {
      std::packaged_task<Result<Value>()> job(
          [task = std::move(task), is_running = is_running_]() mutable {
            // `task` can own this runner, whose destructor must not join the calling thread.
            Result<Value> result = std::exchange(task, nullptr)();
            *is_running = false;
            return result;
          });
      std::future<Result<Value>> outcome = job.get_future();
      executor_->Post(std::move(job));
      has_timed_out_ = outcome.wait_for(timeout) != std::future_status::ready;
      if (!has_timed_out_) return outcome.get();
    }
    return MakeError(StatusCode::kCannotConnectNow, "the repository does not respond");
  }

 private:
  const std::shared_ptr<std::atomic<bool>> is_running_ = std::make_shared<std::atomic<bool>>();
  mutable std::atomic<bool> has_timed_out_ = false;
  std::unique_ptr<Executor> executor_ = GetThreadExecutorFactory().CreateExecutor("repository");
};

}  // namespace tallydb::backup

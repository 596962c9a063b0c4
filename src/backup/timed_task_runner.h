#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <thread>

#include "base/clock.h"
#include "base/status.h"

namespace tallydb::backup {

// Runs I/O on a volume that can hang, on at most one detached thread at a time.
class TimedTaskRunner {
 public:
  // Fails after `timeout`, and at once while an earlier task runs. `task` can outlive the caller,
  // so it must own what it uses.
  template <typename Value>
  Result<Value> RunTask(Duration timeout, std::function<Result<Value>()> task) const {
    if (!is_running_->exchange(true)) {
      std::packaged_task<Result<Value>()> job([task = std::move(task), is_running = is_running_] {
        Result<Value> result = task();
        *is_running = false;
        return result;
      });
      std::future<Result<Value>> outcome = job.get_future();
      try {
        std::thread(std::move(job)).detach();
      } catch (const std::system_error& error) {
        *is_running_ = false;
        return MakeError(StatusCode::kCannotConnectNow,
                         "cannot start a thread to access the repository: {}", error.what());
      }
      if (outcome.wait_for(timeout) == std::future_status::ready) return outcome.get();
    }
    return MakeError(StatusCode::kCannotConnectNow, "the repository does not respond");
  }

 private:
  const std::shared_ptr<std::atomic<bool>> is_running_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace tallydb::backup

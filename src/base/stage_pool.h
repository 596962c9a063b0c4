#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/executor.h"

namespace tallydb {

// The threads that run the stages of a pipeline. The first idle stage to which a task posts runs
// next on the same thread, so a lone item passes all stages with one wakeup. Stages that have work
// at the same time run in parallel. See journal/decisions/commit-latency.md. Thread-safe.
class StagePool {
 public:
  // `serial_polling` can be null, and must outlive the pool.
  explicit StagePool(const SerialCommitPolling* serial_polling) : serial_polling_(serial_polling) {}
  // Requires that every stage is destroyed.
  ~StagePool();

  std::unique_ptr<Executor> CreateStage();

 private:
  class Stage;

  void ScheduleStageAndUnlock(Stage& stage, std::unique_lock<std::mutex>& lock);
  void RunThread();
  void PollForStage(std::unique_lock<std::mutex>& lock);

  const SerialCommitPolling* const serial_polling_;
  std::atomic<uint64_t> schedule_count_ = 0;  // A change ends the polling.

  std::mutex mutex_;
  std::condition_variable work_condition_;
  std::condition_variable stop_condition_;
  std::deque<Stage*> ready_stages_;
  std::vector<std::jthread> threads_;
  size_t stage_count_ = 0;  // At most the number of threads.
  bool has_polling_thread_ = false;
  bool is_stopping_ = false;
};

}  // namespace tallydb

#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "base/status.h"
#include "commit/stoppable_executor.h"

namespace tallydb {

// Runs the parts of one job at a time in parallel. The `home` executor is the first worker.
class WorkerPool {
 public:
  WorkerPool(ExecutorFactory& factory, Executor& home, size_t worker_count);

  // Call on `home`. Calls `run_part` with each number below `part_count`, which is at most the
  // worker count, and then `finish` on `home` with the first error.
  void RunParts(size_t part_count, std::function<Status(size_t)> run_part,
                std::function<void(Status)> finish);
  void Stop();

 private:
  // Returns true if this was the last part to complete.
  bool RunPart(size_t number);
  void FinishJob();

  Executor& home_;
  std::function<Status(size_t)> run_part_;
  std::function<void(Status)> finish_;
  std::vector<Status> part_statuses_;
  std::atomic<size_t> remaining_part_count_ = 0;
  std::vector<std::unique_ptr<StoppableExecutor>> workers_;
};

}  // namespace tallydb

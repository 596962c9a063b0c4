#include "commit/pipeline/worker_pool.h"

#include <algorithm>

namespace tallydb {

WorkerPool::WorkerPool(ExecutorFactory& factory, Executor& home, size_t worker_count)
    : home_(home) {
  for (size_t number = 1; number < worker_count; ++number) {
    workers_.push_back(
        std::make_unique<StoppableExecutor>(factory, fmt::format("apply-{}", number)));
  }
}

void WorkerPool::RunParts(size_t part_count, std::function<Status(size_t)> run_part,
                          std::function<void(Status)> finish) {
  CHECK(part_count >= 1 && part_count <= workers_.size() + 1, "part_count={}", part_count);
  run_part_ = std::move(run_part);
  finish_ = std::move(finish);
  part_statuses_.assign(part_count, MakeOkStatus());
  remaining_part_count_ = part_count;
  for (size_t number = 1; number < part_count; ++number) {
    workers_[number - 1]->Post([this, number] {
      if (RunPart(number)) home_.Post([this] { FinishJob(); });
    });
  }
  if (RunPart(0)) FinishJob();
}

bool WorkerPool::RunPart(size_t number) {
  part_statuses_[number] = run_part_(number);
  return --remaining_part_count_ == 0;
}

void WorkerPool::FinishJob() {
  const auto error = std::ranges::find_if_not(part_statuses_, &Status::IsOk);
  std::exchange(finish_, nullptr)(error == part_statuses_.end() ? MakeOkStatus() : *error);
}

void WorkerPool::Stop() {
  for (const auto& worker : workers_) worker->Stop();
}

}  // namespace tallydb

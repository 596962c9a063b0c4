#include "replication/testing/simulated_scheduler.h"

#include <algorithm>
#include <deque>
#include <functional>
#include <utility>

#include "base/check.h"

namespace tallydb {

void SimulatedScheduler::ScheduleAfter(Duration delay, Task task) {
  if (free_slots_.empty()) {
    free_slots_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const size_t slot = free_slots_.back();
  free_slots_.pop_back();
  tasks_[slot] = std::move(task);
  const Duration bounded_delay = std::clamp<Duration>(delay, {}, std::chrono::years(1));
  events_.push_back({elapsed_time_ + bounded_delay, ++scheduled_event_count_, slot});
  std::ranges::push_heap(events_, std::greater());
}

bool SimulatedScheduler::RunUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  const Duration deadline = elapsed_time_ + timeout;
  while (!condition()) {
    if (events_.empty() || events_.front().time > deadline) {
      elapsed_time_ = deadline;
      return condition();
    }
    std::ranges::pop_heap(events_, std::greater());
    const Event event = events_.back();
    events_.pop_back();
    elapsed_time_ = event.time;
    Task task = std::exchange(tasks_[event.slot], nullptr);
    free_slots_.push_back(event.slot);
    task();
  }
  return true;
}

void SimulatedScheduler::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

class SimulatedProcess::SimulatedExecutor final : public Executor {
 public:
  SimulatedExecutor(SimulatedProcess& process, std::string_view name)
      : queue_(new Queue{process, std::string(name)}) {}

  ~SimulatedExecutor() override {
    CHECK(!queue_->is_running, "an executor was destroyed by its own task");
    queue_->is_closed = true;
    // The destructor of a task can post to this executor.
    const std::deque<Task> tasks = std::exchange(queue_->tasks, {});
    const std::map<uint64_t, Task> delayed_tasks = std::exchange(queue_->delayed_tasks, {});
  }

  void Post(Task task) override { queue_->PushTask(std::move(task)); }

  void PostAfter(Duration delay, Task task) override {
    if (queue_->is_closed) return;
    const uint64_t id = ++queue_->last_delayed_id;
    queue_->delayed_tasks[id] = std::move(task);
    const auto scheduler_delay =
        std::chrono::ceil<Duration>(delay / queue_->process.clock_rate_) + Duration(2);
    queue_->process.scheduler_.ScheduleAfter(scheduler_delay, [queue = queue_, id] {
      if (!queue->is_closed) queue->PushTask(std::move(queue->delayed_tasks.extract(id).mapped()));
    });
  }

 private:
  // Outlives the executor while scheduler events refer to it.
  struct Queue : std::enable_shared_from_this<Queue> {
    Queue(SimulatedProcess& owner, const std::string& name)
        : process(owner),
          stall_end(owner.stall_ends_[name]),
          task_delay(owner.task_delays_[name]) {}

    void PushTask(Task task) {
      if (is_closed) return;
      tasks.push_back(std::move(task));
      if (tasks.size() == 1 && !is_running) ScheduleNextTask(task_delay);
    }

    void ScheduleNextTask(Duration delay) {
      SimulatedScheduler& scheduler = process.scheduler_;
      scheduler.ScheduleAfter(
          delay + scheduler.GetRandom().DrawDuration({}, process.maximum_task_delay_),
          [self = shared_from_this()] { self->RunNextTask(); });
    }

    void RunNextTask() {
      if (is_closed) return;
      const Duration remaining_stall =
          std::max(process.pause_end_, stall_end) - process.scheduler_.GetElapsedTime();
      if (remaining_stall > Duration::zero()) return ScheduleNextTask(remaining_stall);
      Task task = std::move(tasks.front());
      tasks.pop_front();
      is_running = true;
      task();
      is_running = false;
      if (!tasks.empty()) ScheduleNextTask(task_delay);
    }

    SimulatedProcess& process;
    const Duration& stall_end;
    const Duration& task_delay;
    std::deque<Task> tasks;
    std::map<uint64_t, Task> delayed_tasks;
    uint64_t last_delayed_id = 0;
    bool is_running = false;
    bool is_closed = false;
  };

  const std::shared_ptr<Queue> queue_;
};

SimulatedProcess::SimulatedProcess(SimulatedScheduler& scheduler, double clock_rate,
                                   Duration maximum_task_delay)
    : scheduler_(scheduler),
      clock_rate_(clock_rate),
      maximum_task_delay_(maximum_task_delay),
      monotonic_offset_(
          scheduler.GetRandom().DrawDuration(std::chrono::seconds(1), std::chrono::hours(1))) {}

MonotonicTime SimulatedProcess::GetMonotonicTime() const {
  const Duration running_time =
      std::max(scheduler_.GetElapsedTime(), suspension_end_) - suspended_time_;
  return MonotonicTime(monotonic_offset_ +
                       std::chrono::floor<Duration>(running_time * clock_rate_));
}

WallTime SimulatedProcess::GetWallTime() const {
  return WallTime(
      std::chrono::floor<WallTime::duration>(wall_time_offset_ + scheduler_.GetElapsedTime()));
}

std::unique_ptr<Executor> SimulatedProcess::CreateExecutor(std::string_view name) {
  return std::make_unique<SimulatedExecutor>(*this, name);
}

void SimulatedProcess::Pause(Duration duration) {
  pause_end_ = std::max(pause_end_, scheduler_.GetElapsedTime() + duration);
}

void SimulatedProcess::Suspend(Duration duration) {
  suspension_end_ = std::max(suspension_end_, scheduler_.GetElapsedTime()) + duration;
  suspended_time_ += duration;
  pause_end_ = std::max(pause_end_, suspension_end_);
}

void SimulatedProcess::StallExecutor(const std::string& name, Duration duration) {
  Duration& stall_end = stall_ends_[name];
  stall_end = std::max(stall_end, scheduler_.GetElapsedTime() + duration);
}

Duration SimulatedProcess::GetRemainingStall() const {
  Duration duration{};
  for (const auto& [name, stall_end] : stall_ends_)
    duration = std::max(duration, stall_end - scheduler_.GetElapsedTime());
  return duration;
}

std::vector<std::string> SimulatedProcess::ListExecutorNames() const {
  std::vector<std::string> names;
  names.reserve(stall_ends_.size());
  for (const auto& [name, stall_end] : stall_ends_) names.push_back(name);
  return names;
}

}  // namespace tallydb

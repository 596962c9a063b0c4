#pragma once

// Deterministic time and threads: every task of every simulated process runs on the calling
// thread, in an order that depends only on the seed.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/executor.h"

namespace tallydb {

// Uses no standard distribution, because their results differ between library versions.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : generator_(seed) {}

  uint64_t DrawInteger() { return generator_(); }
  // Uniform in [0, limit).
  uint64_t DrawBelow(uint64_t limit) { return generator_() % limit; }
  bool DrawPercent(double percent) {
    return static_cast<double>(DrawBelow(1'000'000)) < percent * 1e4;
  }
  // Uniform in [minimum, maximum].
  Duration DrawDuration(Duration minimum, Duration maximum) {
    return minimum + Duration(DrawBelow((maximum - minimum).count() + 1));
  }

 private:
  std::mt19937_64 generator_;
};

class SimulatedScheduler {
 public:
  explicit SimulatedScheduler(uint64_t seed) : random_(seed) {}

  SeededRandom& GetRandom() { return random_; }
  Duration GetElapsedTime() const { return elapsed_time_; }

  void ScheduleAfter(Duration delay, Task task);
  // Returns false if `condition`, which is checked after each event, is not true within `timeout`.
  bool RunUntil(absl::FunctionRef<bool()> condition, Duration timeout);
  void RunFor(Duration duration);

 private:
  struct Event {
    Duration time;
    uint64_t sequence = 0;
    size_t slot = 0;  // In tasks_, which keeps the heap's elements cheap to move.

    auto operator<=>(const Event&) const = default;
  };

  SeededRandom random_;
  Duration elapsed_time_{};
  uint64_t scheduled_event_count_ = 0;
  std::vector<Event> events_;  // A min-heap.
  std::vector<Task> tasks_;
  std::vector<size_t> free_slots_;
};

// The clock and the threads of one process. Must outlive its executors.
class SimulatedProcess final : public Clock, public ExecutorFactory {
 public:
  // The monotonic clock starts at a random value and advances `clock_rate` times as fast as the
  // scheduler's time. Each task starts after a random delay of at most `maximum_task_delay`.
  explicit SimulatedProcess(SimulatedScheduler& scheduler, double clock_rate = 1.0,
                            Duration maximum_task_delay = std::chrono::microseconds(200));

  MonotonicTime GetMonotonicTime() const override;
  WallTime GetWallTime() const override;
  std::unique_ptr<Executor> CreateExecutor(std::string_view name) override;

  // No task runs for `duration`, while the clocks advance.
  void Pause(Duration duration);
  // As Pause, but the monotonic clock stops too, as in a suspended virtual machine.
  void Suspend(Duration duration);
  // As Pause, for the executors named `name`: a blocked system call.
  void StallExecutor(const std::string& name, Duration duration);
  Duration GetRemainingStall() const;  // The longest of any executor.
  // Each task of the executors named `name` takes `task_delay` longer, until the next call.
  void SetTaskDelay(const std::string& name, Duration task_delay) {
    task_delays_[name] = task_delay;
  }
  Duration GetMaximumTaskDelay() const { return maximum_task_delay_; }
  void SetMaximumTaskDelay(Duration delay) { maximum_task_delay_ = delay; }
  std::vector<std::string> ListExecutorNames() const;
  void ShiftWallTime(Duration offset) { wall_time_offset_ += offset; }

 private:
  class SimulatedExecutor;

  SimulatedScheduler& scheduler_;
  const double clock_rate_;
  Duration maximum_task_delay_;
  const Duration monotonic_offset_;
  Duration wall_time_offset_ = std::chrono::years(56);
  Duration pause_end_{};
  Duration suspension_end_{};
  Duration suspended_time_{};  // The sum of all suspensions up to suspension_end_.
  std::map<std::string, Duration, std::less<>> stall_ends_;
  std::map<std::string, Duration, std::less<>> task_delays_;
};

}  // namespace tallydb

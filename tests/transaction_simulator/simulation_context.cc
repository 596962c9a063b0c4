#include "simulation_context.h"

#include "base/check.h"
#include "base/fiber.h"

namespace tallydb::transaction_simulator {

using std::chrono::microseconds;

Duration DrawDelay(SeededRandom& random, Duration typical) {
  return random.DrawDuration(Duration(1), random.DrawPercent(5) ? 30 * typical : typical);
}

// Its tasks can wait, as on a thread.
class SimulationContext::FiberExecutor final : public Executor {
 public:
  explicit FiberExecutor(SimulationContext& context) : context_(context), loop_(context) {}

  void Post(Task task) override {
    tasks_.push_back(std::move(task));
    if (tasks_.size() > 1) return;
    ++context_.busy_executor_count_;
    loop_.Post([this] {
      StartFiber([this] {
        while (!tasks_.empty()) {
          std::exchange(tasks_.front(), nullptr)();
          tasks_.pop_front();
        }
        --context_.busy_executor_count_;
      });
    });
  }

  void PostAfter(Duration delay, Task task) override {
    loop_.PostAfter(delay, [this, task = std::move(task)]() mutable { Post(std::move(task)); });
  }

 private:
  SimulationContext& context_;
  SimulatedLoop loop_;
  std::deque<Task> tasks_;  // The first is running.
};

SimulationContext::SimulationContext(uint64_t seed)
    : scheduler_(seed), preemption_percent_(std::array{0, 5, 40}[GetRandom().DrawBelow(3)]) {
  Mutex::SetObserver(this);
}

SimulationContext::~SimulationContext() { Mutex::SetObserver(nullptr); }

MonotonicTime SimulationContext::GetMonotonicTime() const {
  return MonotonicTime(std::chrono::hours(1) + scheduler_.GetElapsedTime());
}

WallTime SimulationContext::GetWallTime() const {
  return WallTime(
      std::chrono::floor<microseconds>(std::chrono::years(56) + scheduler_.GetElapsedTime()));
}

std::unique_ptr<Executor> SimulationContext::CreateExecutor(std::string_view /*name*/) {
  return std::make_unique<FiberExecutor>(*this);
}

void SimulationContext::PreemptSometimes() const {
  if (held_mutex_count_ > 0 || !IsInFiber()) return;
  SeededRandom& random = dynamic_cast<SimulatedLoop&>(*FiberScheduler::GetCurrent()).GetRandom();
  if (random.DrawPercent(preemption_percent_)) SleepFor(DrawDelay(random, microseconds(100)));
}

void SimulationContext::HandleLockRequest() {
  PreemptSometimes();
  ++held_mutex_count_;
}

void SimulationContext::HandleUnlock() {
  --held_mutex_count_;
  PreemptSometimes();
}

void SimulatedLoop::Post(Task task) {
  PostAfter(DrawDelay(random_, microseconds(50)), std::move(task));
}

void SimulatedLoop::PostAfter(Duration delay, Task task) {
  context_.GetScheduler().ScheduleAfter(delay, [this, task = std::move(task)]() mutable {
    SetCurrent(this);
    task();
    SetCurrent(nullptr);
  });
}

FiberScheduler::TimerId SimulatedLoop::AddTimer(MonotonicTime deadline, Task task) {
  const TimerId id{deadline, ++timer_count_};
  timers_[id] = std::move(task);
  PostAfter(std::max(deadline - GetMonotonicTime(), Duration()), [this, id] {
    if (auto timer = timers_.extract(id)) timer.mapped()();
  });
  return id;
}

void SimulatedLoop::RunOnBlockingPool(absl::FunctionRef<void()> function, BlockingWork /*work*/) {
  SleepFor(DrawDelay(random_, microseconds(100)));
  function();
}

}  // namespace tallydb::transaction_simulator

#pragma once

// Simulated time and threads. Every thread is a fiber, which can be preempted before it locks and
// after it unlocks a Mutex.

#include <array>
#include <deque>
#include <map>

#include "base/fiber_scheduler.h"
#include "base/ids.h"
#include "base/mutex.h"
#include "replication/testing/simulated_scheduler.h"

namespace tallydb::transaction_simulator {

// What a run has exercised.
enum class Counter : uint8_t {
  kCommits,
  kLostRecords,
  kFailovers,
  kLargeWrites,
  kReservations,
  kRefusedWrites,
  kLockWaits,
  kDeadlocks,
  kSerializationFailures,
  kSavepointRollbacks,
  kDecisionsAfterFailover,
  kCheckedReplies,
  kResolvedOutcomes,
  kCount,
};

inline constexpr std::array<std::string_view, ToInteger(Counter::kCount)> kCounterNames = {
    "commits",
    "lost_records",
    "failovers",
    "large_writes",
    "reservations",
    "refused_writes",
    "lock_waits",
    "deadlocks",
    "serialization_failures",
    "savepoint_rollbacks",
    "decisions_after_failover",
    "checked_replies",
    "resolved_outcomes"};

class SimulationContext final : public Clock, public ExecutorFactory, private MutexObserver {
 public:
  explicit SimulationContext(uint64_t seed);
  ~SimulationContext() override;

  SimulatedScheduler& GetScheduler() { return scheduler_; }
  SeededRandom& GetRandom() { return scheduler_.GetRandom(); }
  void AddCount(Counter counter, uint64_t count = 1) { counts_[ToInteger(counter)] += count; }
  const std::vector<uint64_t>& GetCounts() const { return counts_; }

  MonotonicTime GetMonotonicTime() const override;
  WallTime GetWallTime() const override;
  std::unique_ptr<Executor> CreateExecutor(std::string_view name) override;
  bool AreExecutorsIdle() const { return busy_executor_count_ == 0; }

 private:
  class FiberExecutor;

  void HandleLockRequest() override;
  void HandleUnlock() override;
  void PreemptSometimes() const;

  SimulatedScheduler scheduler_;
  const double preemption_percent_;
  std::vector<uint64_t> counts_ = std::vector<uint64_t>(kCounterNames.size());
  int held_mutex_count_ = 0;
  int busy_executor_count_ = 0;
};

// Has its own random numbers, so that a run does not depend on the order in which code that
// iterates over a hash table signals several loops.
class SimulatedLoop final : public FiberScheduler {
 public:
  explicit SimulatedLoop(SimulationContext& context)
      : context_(context), random_(context.GetRandom().DrawInteger()) {}

  SeededRandom& GetRandom() { return random_; }

  void Post(Task task) override;
  void PostAfter(Duration delay, Task task) override;
  MonotonicTime GetMonotonicTime() const override { return context_.GetMonotonicTime(); }
  void PostAfterPoll(Task task) override { Post(std::move(task)); }
  TimerId AddTimer(MonotonicTime deadline, Task task) override;
  void CancelTimer(TimerId id) override { timers_.erase(id); }
  void RunOnBlockingPool(absl::FunctionRef<void()> function, BlockingWork work) override;

 private:
  SimulationContext& context_;
  SeededRandom random_;
  std::map<TimerId, Task> timers_;
  uint64_t timer_count_ = 0;
};

// Returns a duration of up to `typical`, and rarely of up to 30 times as much.
Duration DrawDelay(SeededRandom& random, Duration typical);

}  // namespace tallydb::transaction_simulator

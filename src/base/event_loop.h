#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/fiber_scheduler.h"
#include "base/status.h"

namespace tallydb {

class SerialCommitPolling;

// Selects when an event loop polls for the next request of a serial client.
struct SerialPollingOptions {
  const SerialCommitPolling* polling = nullptr;  // Null: never. Must outlive the loop.
  bool serves_peers = false;
};

// Receives the epoll events of one file descriptor, on the loop's thread.
class IoHandler {
 public:
  virtual ~IoHandler() = default;
  virtual void HandleIoEvents(uint32_t epoll_events) = 0;
};

// One thread that dispatches epoll events, timers and posted tasks. Posted tasks run before
// each I/O event, so a lock handoff does not wait for a whole batch of events.
class EventLoop final : public FiberScheduler {
 public:
  // Starts the thread. Under load, the loop polls for `busy_poll_duration` before it sleeps,
  // because a wakeup costs more than a statement (journal/decisions/event-loop-polling.md).
  // While many sockets are active, it polls once per `batch_interval` instead (EventBatching).
  explicit EventLoop(std::string name, Duration busy_poll_duration = {},
                     SerialPollingOptions serial_polling = {}, Duration batch_interval = {});
  // Runs the tasks already posted, then stops the thread. Every fiber must have returned.
  ~EventLoop() override;

  // Returns the loop of the calling thread, or nullptr.
  static EventLoop* GetCurrent();

  // Thread-safe. Post makes a system call only if the loop is sleeping or pausing.
  void Post(Task task) override;
  void PostAfter(Duration delay, Task task) override;

  // The remaining methods must be called on the loop's thread.

  void PostAfterPoll(Task task) override;
  void PostAfterYield(Task task) override;

  // Consecutive handoffs run without I/O events between them, up to a limit for each poll.
  void PostHandoff(Task task) override;

  // Runs such tasks in order, only a few after each poll, so that a backlog of them does not delay
  // I/O events.
  void PostLowPriority(Task task);
  // For such a task that causes further I/O events: the next one runs only after a poll, unless a
  // long-running fiber would take a time slice first.
  void EndLowPriorityBatch();
  // Makes the running low-priority task not count against the batch, up to a larger limit.
  void ExtendLowPriorityBatch();

  // For `duration`, or until EndPriority, the loop does not sleep and offers EPOLLIN to `handler`
  // before every other piece of work. The handler must tolerate a socket without input.
  void BeginPriority(IoHandler& handler, Duration duration);
  void EndPriority(IoHandler& handler);

  TimerId AddTimer(MonotonicTime deadline, Task task) override;
  void CancelTimer(TimerId id) override;

  // Adds `descriptor`, or changes its events. `handler` must live until Unwatch.
  Status Watch(int descriptor, uint32_t epoll_events, IoHandler& handler);
  // Also discards the events of `handler` that were polled but not dispatched yet.
  void Unwatch(int descriptor, IoHandler& handler);

 private:
  struct State;
  void Run();
  void RunPostedTasks();
  void RunPostedTasksAndHandoffs();
  void RunUrgentWork();
  bool PollForSerialRequest(MonotonicTime now);
  void YieldCore(MonotonicTime now);
  void PauseUntil(MonotonicTime end_time);
  int GetPollTimeoutMs();
  void RunLowPriorityTasks();
  void RunDueTimers();
  void PollAndDispatch();

  const Duration busy_poll_duration_;
  const SerialPollingOptions serial_polling_;
  const std::unique_ptr<State> state_;
  std::thread thread_;
};

}  // namespace tallydb

#include "base/event_loop.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <condition_variable>
#include <deque>

#include "base/event_batching.h"
#include "base/serial_commit_polling.h"

namespace tallydb {
namespace {

thread_local EventLoop* current_loop = nullptr;

constexpr int kMaximumEventCount = 128;
constexpr int kLowPriorityTaskCountPerPoll = 8;
constexpr int kMaximumBatchExtensionCount = 56;
constexpr int kMaximumHandoffCountPerPoll = 64;
constexpr int kMaximumSerialDescriptorCount = 20;
constexpr int kMinimumSerialRequestCount = 16;
constexpr Duration kMaximumSerialRequestInterval = std::chrono::milliseconds(2);
constexpr size_t kMaximumPriorityHandlerCount = 4;
// The loop polls without sleeping while recent idle periods were mostly short.
constexpr int kMaximumPollCredit = 4;
constexpr Duration kMinimumContendedYieldDuration = std::chrono::microseconds(500);
// Limits the time that a loop loses in such yields to about 1%.
constexpr int kPollingSuspensionFactor = 100;
constexpr Duration kMaximumPollingSuspension = std::chrono::seconds(1);

}  // namespace

struct EventLoop::State {
  explicit State(Duration batch_interval) : batching(batch_interval) {}

  const int epoll_descriptor = epoll_create1(EPOLL_CLOEXEC);
  const int wakeup_descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);

  // Shared with other threads.
  alignas(64) std::mutex mutex;
  std::vector<Task> posted_tasks;          // Guarded by mutex.
  std::condition_variable post_condition;  // Ends a pause.
  std::atomic<bool> has_posted_tasks = false;
  std::atomic<bool> is_sleeping = false;
  // Post calls that have queued their task, which can cause the destruction of the loop, and have
  // yet to write to wakeup_descriptor.
  std::atomic<int> wakeup_writer_count = 0;

  // Owned by the loop's thread.
  alignas(64) bool is_stopping = false;
  std::vector<Task> running_tasks;
  std::vector<Task> after_poll_tasks;
  std::deque<Task> low_priority_tasks;
  absl::btree_map<TimerId, Task> timers;
  uint64_t timer_count = 0;
  int watched_count = 0;
  std::vector<std::pair<IoHandler*, MonotonicTime>> priority_handlers;  // With end times.
  bool has_posted_handoff = false;
  int handoff_count = 0;           // Since the last poll.
  bool has_yielded_fiber = false;  // Since the last poll.
  int remaining_low_priority_count = 0;
  int batch_extension_count = 0;
  bool has_worked = false;
  MonotonicTime polling_suspension_end;
  int poll_credit = 0;
  EventBatching batching;
  EventSequence busy_periods{kMinimumSerialRequestCount, kMaximumSerialRequestInterval};
  MonotonicTime idle_start_time;
  MonotonicTime poll_end_time;
  std::array<epoll_event, kMaximumEventCount> events{};
  int event_count = 0;
};

EventLoop::EventLoop(std::string name, Duration busy_poll_duration,
                     SerialPollingOptions serial_polling, Duration batch_interval)
    : busy_poll_duration_(busy_poll_duration),
      serial_polling_(serial_polling),
      state_(std::make_unique<State>(batch_interval)) {
  // Edge-triggered, so the counter is never read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  CHECK(epoll_ctl(state_->epoll_descriptor, EPOLL_CTL_ADD, state_->wakeup_descriptor, &event) == 0,
        "cannot create event loop {}: errno={}", name, errno);
  try {
    thread_ = std::thread([this, name = std::move(name)] {
      SetThreadName(name);
      Run();
    });
  } catch (const std::system_error&) {
    close(state_->wakeup_descriptor);
    close(state_->epoll_descriptor);
    throw;
  }
}

EventLoop::~EventLoop() {
  Post([this] { state_->is_stopping = true; });
  thread_.join();
  while (state_->wakeup_writer_count.load() != 0) std::this_thread::yield();
  close(state_->wakeup_descriptor);
  close(state_->epoll_descriptor);
}

EventLoop* EventLoop::GetCurrent() { return current_loop; }

void EventLoop::Post(Task task) {
  bool needs_wakeup = false;
  {
    const std::lock_guard lock(state_->mutex);
    state_->posted_tasks.push_back(std::move(task));
    // Sequentially consistent with the opposite order in PollAndDispatch.
    state_->has_posted_tasks.store(true);
    state_->post_condition.notify_one();
    needs_wakeup = state_->is_sleeping.load() && state_->is_sleeping.exchange(false);
    if (needs_wakeup) state_->wakeup_writer_count.fetch_add(1);
  }
  if (needs_wakeup) {
    eventfd_write(state_->wakeup_descriptor, 1);
    state_->wakeup_writer_count.fetch_sub(1);
  }
}

void EventLoop::PostAfter(Duration delay, Task task) {
  Post([this, deadline = GetSystemMonotonicTime() + delay, task = std::move(task)]() mutable {
    AddTimer(deadline, std::move(task));
  });
}

void EventLoop::PostAfterPoll(Task task) { state_->after_poll_tasks.push_back(std::move(task)); }

void EventLoop::PostAfterYield(Task task) {
  state_->has_yielded_fiber = true;
  PostAfterPoll(std::move(task));
}

void EventLoop::EndLowPriorityBatch() {
  if (!state_->has_yielded_fiber) state_->remaining_low_priority_count = 0;
}

void EventLoop::ExtendLowPriorityBatch() {
  if (++state_->batch_extension_count <= kMaximumBatchExtensionCount)
    ++state_->remaining_low_priority_count;
}

void EventLoop::PostHandoff(Task task) {
  Post(std::move(task));
  state_->has_posted_handoff = true;
}

void EventLoop::PostLowPriority(Task task) {
  state_->low_priority_tasks.push_back(std::move(task));
}

EventLoop::TimerId EventLoop::AddTimer(MonotonicTime deadline, Task task) {
  const TimerId id(deadline, ++state_->timer_count);
  state_->timers.emplace(id, std::move(task));
  return id;
}

void EventLoop::CancelTimer(TimerId id) { state_->timers.erase(id); }

Status EventLoop::Watch(int descriptor, uint32_t epoll_events, IoHandler& handler) {
  epoll_event event{.events = epoll_events, .data = {.ptr = &handler}};
  if (epoll_ctl(state_->epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event) == 0) {
    ++state_->watched_count;
    return {};
  }
  if (errno == EEXIST &&
      epoll_ctl(state_->epoll_descriptor, EPOLL_CTL_MOD, descriptor, &event) == 0) {
    return {};
  }
  return MakeSystemError(errno, "epoll_ctl", fmt::format("descriptor {}", descriptor));
}

void EventLoop::Unwatch(int descriptor, IoHandler& handler) {
  if (epoll_ctl(state_->epoll_descriptor, EPOLL_CTL_DEL, descriptor, nullptr) == 0)
    --state_->watched_count;
  EndPriority(handler);
  for (int index = 0; index < state_->event_count; ++index) {
    if (state_->events[index].data.ptr == &handler) state_->events[index].data.ptr = nullptr;
  }
}

void EventLoop::Run() {
  current_loop = this;
  SetCurrent(this);
  while (!state_->is_stopping) PollAndDispatch();
  while (state_->has_posted_tasks.load()) RunPostedTasks();
  state_->timers.clear();
  state_->after_poll_tasks.clear();
  state_->low_priority_tasks.clear();
}

void EventLoop::RunPostedTasks() {
  if (!state_->has_posted_tasks.load(std::memory_order_relaxed)) return;
  {
    const std::lock_guard lock(state_->mutex);
    state_->running_tasks.swap(state_->posted_tasks);
    state_->has_posted_tasks.store(false, std::memory_order_relaxed);
  }
  state_->has_worked = true;
  state_->has_posted_handoff = false;
  for (Task& task : state_->running_tasks) task();
  state_->running_tasks.clear();
}

void EventLoop::RunPostedTasksAndHandoffs() {
  RunPostedTasks();
  while (state_->has_posted_handoff && state_->handoff_count < kMaximumHandoffCountPerPoll) {
    ++state_->handoff_count;
    RunPostedTasks();
  }
}

void EventLoop::RunLowPriorityTasks() {
  std::deque<Task>& tasks = state_->low_priority_tasks;
  state_->remaining_low_priority_count = kLowPriorityTaskCountPerPoll;
  state_->batch_extension_count = 0;
  while (!tasks.empty() && state_->remaining_low_priority_count-- > 0) {
    RunUrgentWork();
    Task task = std::move(tasks.front());
    tasks.pop_front();
    task();
  }
}

void EventLoop::RunDueTimers() {
  if (state_->timers.empty()) return;
  const MonotonicTime now = GetSystemMonotonicTime();
  while (!state_->timers.empty() && state_->timers.begin()->first.first <= now) {
    Task task = std::move(state_->timers.begin()->second);
    state_->timers.erase(state_->timers.begin());
    task();
  }
}

void EventLoop::BeginPriority(IoHandler& handler, Duration duration) {
  auto& handlers = state_->priority_handlers;
  if (handlers.size() == kMaximumPriorityHandlerCount) return;
  handlers.emplace_back(&handler, GetSystemMonotonicTime() + duration);
}

void EventLoop::EndPriority(IoHandler& handler) {
  std::erase_if(state_->priority_handlers,
                [&](const auto& entry) { return entry.first == &handler; });
}

void EventLoop::RunUrgentWork() {
  RunPostedTasksAndHandoffs();
  auto& handlers = state_->priority_handlers;
  if (handlers.empty()) return;
  const MonotonicTime now = GetSystemMonotonicTime();
  std::erase_if(handlers, [&](const auto& entry) { return entry.second < now; });
  // A handler can add and remove elements.
  for (size_t index = 0; index < handlers.size(); ++index) {
    handlers[index].first->HandleIoEvents(EPOLLIN);
    RunPostedTasksAndHandoffs();  // The next holder of a lock that the handler has released.
  }
}

// Returns whether work has arrived. A loop with many clients polls only by its own measure.
bool EventLoop::PollForSerialRequest(MonotonicTime now) {
  if (serial_polling_.polling == nullptr) return false;
  bool has_work = false;
  const auto test_for_work = [&] {
    pollfd events{.fd = state_->epoll_descriptor, .events = POLLIN};
    return has_work = state_->has_posted_tasks.load() || poll(&events, 1, 0) > 0;
  };
  if (serial_polling_.serves_peers) {
    serial_polling_.polling->PollForPeerMessage(test_for_work);
  } else if (state_->watched_count <= kMaximumSerialDescriptorCount) {
    state_->busy_periods.AddEvent(now);
    if (state_->busy_periods.IsRunning(now))
      serial_polling_.polling->PollForClientMessage(test_for_work);
  }
  return has_work;
}

// A thread that has yielded waits for the whole time slice of another one, whereas a wakeup
// preempts that thread or selects an idle core. So a loop that shares its core must not poll.
void EventLoop::YieldCore(MonotonicTime now) {
  std::this_thread::yield();
  const MonotonicTime end_time = GetSystemMonotonicTime();
  if (end_time - now < kMinimumContendedYieldDuration) return;
  state_->polling_suspension_end =
      end_time + std::min(kPollingSuspensionFactor * (end_time - now), kMaximumPollingSuspension);
}

// A posted task ends the pause.
void EventLoop::PauseUntil(MonotonicTime end_time) {
  std::unique_lock lock(state_->mutex);
  state_->post_condition.wait_until(lock, end_time, [&] { return !state_->posted_tasks.empty(); });
}

// Returns 0 if the loop must not sleep.
int EventLoop::GetPollTimeoutMs() {
  State& state = *state_;
  if (!state.after_poll_tasks.empty() || !state.low_priority_tasks.empty()) return 0;
  const MonotonicTime now = GetSystemMonotonicTime();
  const bool has_worked = std::exchange(state.has_worked, false);
  if (has_worked) {
    const bool was_idle_briefly =
        state.poll_end_time - state.idle_start_time < 2 * busy_poll_duration_;
    state.poll_credit =
        std::clamp(state.poll_credit + (was_idle_briefly ? 1 : -1), 0, kMaximumPollCredit);
    state.idle_start_time = now;
  }
  if (has_worked && state.priority_handlers.empty() && PollForSerialRequest(now)) return 0;
  if (const std::optional<MonotonicTime> poll_time = state.batching.PlanNextPoll(now, has_worked)) {
    if (*poll_time > now) PauseUntil(*poll_time);
    return 0;
  }
  const bool expects_work =
      !state.priority_handlers.empty() ||
      (state.poll_credit > 1 && now < state.idle_start_time + busy_poll_duration_);
  if (expects_work && now >= state.polling_suspension_end) {
    // Any other runnable thread gets this core. The first poll is likely to find work without that.
    if (now != state.idle_start_time) YieldCore(now);
    return 0;
  }
  state.is_sleeping.store(true);
  if (state.has_posted_tasks.load()) return 0;
  if (state.timers.empty()) return -1;
  const auto delay =
      std::chrono::ceil<std::chrono::milliseconds>(state.timers.begin()->first.first - now);
  return static_cast<int>(std::clamp<int64_t>(delay.count(), 0, 60000));
}

void EventLoop::PollAndDispatch() {
  State& state = *state_;
  state.event_count = epoll_wait(state.epoll_descriptor, state.events.data(), kMaximumEventCount,
                                 GetPollTimeoutMs());
  state.is_sleeping.store(false, std::memory_order_relaxed);
  state.handoff_count = 0;
  state.has_yielded_fiber = false;
  state.has_worked |= state.event_count > 0;
  if (busy_poll_duration_ > Duration::zero()) state.poll_end_time = GetSystemMonotonicTime();

  std::vector<Task> after_poll_tasks;
  after_poll_tasks.swap(state.after_poll_tasks);
  for (int index = 0; index < state.event_count; ++index) {
    RunUrgentWork();
    const epoll_event& event = state.events[index];
    state.batching.RecordEvent(event.data.ptr);
    if (event.data.ptr) static_cast<IoHandler*>(event.data.ptr)->HandleIoEvents(event.events);
  }
  state.event_count = 0;
  for (Task& task : after_poll_tasks) {
    RunUrgentWork();
    task();
  }
  RunLowPriorityTasks();
  RunDueTimers();
  RunUrgentWork();
}

}  // namespace tallydb

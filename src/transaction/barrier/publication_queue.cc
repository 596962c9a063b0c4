#include "transaction/barrier/publication_queue.h"

#include <algorithm>
#include <vector>

#include "base/fiber_scheduler.h"

namespace tallydb {

struct WaitLane {
  struct Item {
    LogIndex index;
    uint64_t number;
    StatusCallback callback;
  };

  FiberScheduler* loop = nullptr;
  Mutex mutex;
  std::deque<Item> items ABSL_GUARDED_BY(mutex);  // Ordered by index.
  uint64_t notification_count ABSL_GUARDED_BY(mutex) = 0;
};

PublicationQueue::PublicationQueue(LogIndex published_index) : published_index_(published_index) {}

PublicationQueue::~PublicationQueue() = default;

WaitLane& PublicationQueue::GetCurrentLane() {
  const MutexLock lock(mutex_);
  for (const auto& lane : lanes_) {
    if (lane->loop == FiberScheduler::GetCurrent()) return *lane;
  }
  lanes_.emplace_back(std::make_unique<WaitLane>())->loop = FiberScheduler::GetCurrent();
  return *lanes_.back();
}

uint64_t PublicationQueue::NotifyAtIndex(WaitLane& lane, LogIndex index, StatusCallback callback) {
  bool is_resolved = false;
  uint64_t number = 0;
  {
    const MutexLock lock(lane.mutex);
    auto position = lane.items.end();
    while (position != lane.items.begin() && std::prev(position)->index > index) --position;
    number = ++lane.notification_count;
    lane.items.insert(position, {index, number, std::move(callback)});
    is_resolved = index <= GetPublishedIndex() || IsStopped();
  }
  if (is_resolved) DrainLane(lane);
  return number;
}

void PublicationQueue::CancelNotification(WaitLane& lane, uint64_t notification_number) {
  const MutexLock lock(lane.mutex);
  std::erase_if(lane.items,
                [&](const WaitLane::Item& item) { return item.number == notification_number; });
}

void PublicationQueue::Publish(LogIndex index) {
  if (index <= GetPublishedIndex()) return;
  published_index_.store(index);
  DrainLanes();
}

void PublicationQueue::Stop() {
  is_stopped_.store(true);
  DrainLanes();
}

void PublicationQueue::DrainLanes() {
  const MutexLock lock(mutex_);
  for (const auto& lane : lanes_) DrainLane(*lane);
}

void PublicationQueue::DrainLane(WaitLane& lane) {
  MutexLock lock(lane.mutex);
  const bool is_stopped = IsStopped();
  const LogIndex published_index = GetPublishedIndex();
  const auto end = std::partition_point(
      lane.items.begin(), lane.items.end(),
      [&](const auto& item) { return is_stopped || item.index <= published_index; });
  if (end == lane.items.begin()) return;
  std::vector<WaitLane::Item> items(std::make_move_iterator(lane.items.begin()),
                                    std::make_move_iterator(end));
  lane.items.erase(lane.items.begin(), end);
  lock.Unlock();

  auto run_callbacks = [items = std::move(items), published_index, loop = lane.loop]() mutable {
    for (WaitLane::Item& item : items) {
      auto run_callback = [is_published = item.index <= published_index,
                           callback = std::move(item.callback)]() mutable {
        callback(is_published ? Status() : MakeStepDownError());
      };
      // As separate tasks, hundreds of replies do not delay a lock handoff.
      if (loop) {
        loop->PostAfterPoll(std::move(run_callback));
      } else {
        run_callback();
      }
    }
  };
  if (lane.loop) {
    lane.loop->Post(std::move(run_callbacks));
  } else {
    run_callbacks();
  }
}

}  // namespace tallydb

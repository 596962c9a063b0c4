#include "transaction/barrier/publication_queue.h"

#include <algorithm>
#include <vector>

#include "base/event_loop.h"

namespace tallydb {

struct PublicationQueue::Lane {
  struct Item {
    LogIndex index;
    StatusCallback callback;
  };

  EventLoop* loop = nullptr;
  std::mutex mutex;
  std::deque<Item> items;  // Guarded by mutex; ordered by index.
};

PublicationQueue::PublicationQueue(LogIndex published_index) : published_index_(published_index) {}

PublicationQueue::~PublicationQueue() = default;

PublicationQueue::Lane& PublicationQueue::GetCurrentLane() {
  const std::lock_guard lock(mutex_);
  for (const auto& lane : lanes_) {
    if (lane->loop == EventLoop::GetCurrent()) return *lane;
  }
  lanes_.emplace_back(std::make_unique<Lane>())->loop = EventLoop::GetCurrent();
  return *lanes_.back();
}

void PublicationQueue::NotifyAtIndex(Lane& lane, LogIndex index, StatusCallback callback) {
  bool is_resolved = false;
  {
    const std::lock_guard lock(lane.mutex);
    auto position = lane.items.end();
    while (position != lane.items.begin() && std::prev(position)->index > index) --position;
    lane.items.insert(position, {index, std::move(callback)});
    is_resolved = index <= GetPublishedIndex() || IsStopped();
  }
  if (is_resolved) DrainLane(lane);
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
  const std::lock_guard lock(mutex_);
  for (const auto& lane : lanes_) DrainLane(*lane);
}

void PublicationQueue::DrainLane(Lane& lane) {
  std::unique_lock lock(lane.mutex);
  const bool is_stopped = IsStopped();
  const LogIndex published_index = GetPublishedIndex();
  const auto end = std::partition_point(
      lane.items.begin(), lane.items.end(),
      [&](const auto& item) { return is_stopped || item.index <= published_index; });
  if (end == lane.items.begin()) return;
  std::vector<Lane::Item> items(std::make_move_iterator(lane.items.begin()),
                                std::make_move_iterator(end));
  lane.items.erase(lane.items.begin(), end);
  lock.unlock();

  auto run_callbacks = [items = std::move(items), published_index, loop = lane.loop]() mutable {
    for (Lane::Item& item : items) {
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

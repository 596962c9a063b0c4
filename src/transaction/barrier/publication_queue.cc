#include "transaction/barrier/publication_queue.h"

#include <algorithm>
#include <vector>

#include "base/fiber_scheduler.h"

namespace tallydb {

struct WaitShard {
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

WaitShard& PublicationQueue::GetCurrentShard() {
  const MutexLock lock(mutex_);
  for (const auto& shard : shards_) {
    if (shard->loop == FiberScheduler::GetCurrent()) return *shard;
  }
  shards_.emplace_back(std::make_unique<WaitShard>())->loop = FiberScheduler::GetCurrent();
  return *shards_.back();
}

uint64_t PublicationQueue::NotifyAtIndex(WaitShard& shard, LogIndex index,
                                         StatusCallback callback) {
  bool is_resolved = false;
  uint64_t number = 0;
  {
    const MutexLock lock(shard.mutex);
    auto position = shard.items.end();
    while (position != shard.items.begin() && std::prev(position)->index > index) --position;
    number = ++shard.notification_count;
    shard.items.insert(position, {index, number, std::move(callback)});
    is_resolved = index <= GetPublishedIndex() || IsStopped();
  }
  if (is_resolved) DrainShard(shard);
  return number;
}

void PublicationQueue::CancelNotification(WaitShard& shard, uint64_t notification_number) {
  const MutexLock lock(shard.mutex);
  std::erase_if(shard.items,
                [&](const WaitShard::Item& item) { return item.number == notification_number; });
}

void PublicationQueue::Publish(LogIndex index) {
  if (index <= GetPublishedIndex()) return;
  published_index_.store(index);
  DrainShards();
}

void PublicationQueue::Stop() {
  is_stopped_.store(true);
  DrainShards();
}

void PublicationQueue::DrainShards() {
  const MutexLock lock(mutex_);
  for (const auto& shard : shards_) DrainShard(*shard);
}

void PublicationQueue::DrainShard(WaitShard& shard) {
  MutexLock lock(shard.mutex);
  const bool is_stopped = IsStopped();
  const LogIndex published_index = GetPublishedIndex();
  const auto end = std::partition_point(
      shard.items.begin(), shard.items.end(),
      [&](const auto& item) { return is_stopped || item.index <= published_index; });
  if (end == shard.items.begin()) return;
  std::vector<WaitShard::Item> items(std::make_move_iterator(shard.items.begin()),
                                     std::make_move_iterator(end));
  shard.items.erase(shard.items.begin(), end);
  lock.Unlock();

  auto run_callbacks = [items = std::move(items), published_index, loop = shard.loop]() mutable {
    for (WaitShard::Item& item : items) {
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
  if (shard.loop) {
    shard.loop->Post(std::move(run_callbacks));
  } else {
    run_callbacks();
  }
}

}  // namespace tallydb

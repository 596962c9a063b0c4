#pragma once

#include <atomic>
#include <deque>

#include "base/mutex.h"
#include "commit/commit_service.h"
#include "transaction/errors.h"

namespace tallydb {

// The waiters of one event loop in one PublicationQueue.
struct WaitShard;

// Notifies connections when an index is published, with one wakeup per event loop and
// publication. Thread-safe.
class PublicationQueue {
 public:
  explicit PublicationQueue(LogIndex published_index);
  ~PublicationQueue();

  LogIndex GetPublishedIndex() const { return published_index_.load(std::memory_order_acquire); }
  bool IsStopped() const { return is_stopped_.load(std::memory_order_acquire); }

  // Returns the shard of the calling thread's event loop.
  WaitShard& GetCurrentShard();
  // Runs `callback` on the shard's loop (without a loop: on any thread) when `index` is published,
  // or with an error if Stop comes first. Returns a number for CancelNotification.
  uint64_t NotifyAtIndex(WaitShard& shard, LogIndex index, StatusCallback callback);
  // Destroys the callback, unless it has run or is about to.
  static void CancelNotification(WaitShard& shard, uint64_t notification_number);

  // Calls to these two are serialized.
  void Publish(LogIndex index);
  void Stop();

 private:
  void DrainShard(WaitShard& shard);
  void DrainShards();

  std::atomic<LogIndex> published_index_;
  std::atomic<bool> is_stopped_ = false;
  alignas(64) Mutex mutex_;
  std::vector<std::unique_ptr<WaitShard>> shards_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tallydb

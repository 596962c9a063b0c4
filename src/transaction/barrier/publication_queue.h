#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "commit/commit_service.h"
#include "transaction/errors.h"

namespace tallydb {

class EventLoop;

// Notifies connections when an index of one epoch is published, with one wakeup per event loop and
// publication. Thread-safe.
class PublicationQueue {
 public:
  // The waiters of one event loop.
  struct Lane;

  explicit PublicationQueue(LogIndex published_index);
  ~PublicationQueue();

  LogIndex GetPublishedIndex() const { return published_index_.load(std::memory_order_acquire); }
  bool IsStopped() const { return is_stopped_.load(std::memory_order_acquire); }

  // Returns the lane of the calling thread's event loop.
  Lane& GetCurrentLane();
  // Runs `callback` on the lane's loop (without a loop: on any thread) when `index` is published,
  // or with an error if the epoch ends first.
  void NotifyAtIndex(Lane& lane, LogIndex index, StatusCallback callback);

  // Calls to these two are serialized.
  void Publish(LogIndex index);
  void Stop();

 private:
  void DrainLane(Lane& lane);
  void DrainLanes();

  std::atomic<LogIndex> published_index_;
  std::atomic<bool> is_stopped_ = false;
  alignas(64) std::mutex mutex_;
  std::vector<std::unique_ptr<Lane>> lanes_;  // Guarded by mutex_.
};

}  // namespace tallydb

#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>

#include "base/fiber_scheduler.h"
#include "base/mutex.h"
#include "commit/commit_service.h"
#include "transaction/barrier/publication_queue.h"

namespace tallydb {

// The confirmations of the epoch that the replies of one event loop wait for. The replies of one
// poll share a probe, which the loop sends and receives itself. A Raft round replaces a probe that
// is unavailable, fails or is late. See journal/decisions/read-confirmation.md. Not thread-safe.
class ConfirmationQueue : public std::enable_shared_from_this<ConfirmationQueue> {
 public:
  // Belongs to the calling event loop. Without one, each request is a round.
  ConfirmationQueue(CommitService& commit_service, Epoch epoch, size_t witness_selector)
      : commit_service_(commit_service), epoch_(epoch), witness_selector_(witness_selector) {}

  // Returns the number of a confirmation that starts after this call.
  uint64_t RequestConfirmation();
  bool IsConfirmed(uint64_t number) const { return number <= GetConfirmedNumber(); }
  // As PublicationQueue::NotifyAtIndex.
  void NotifyAtConfirmation(uint64_t number, StatusCallback callback) {
    waiters_.NotifyAtIndex(shard_, LogIndex{number}, std::move(callback));
  }

 private:
  uint64_t GetConfirmedNumber() const { return ToInteger(waiters_.GetPublishedIndex()); }
  void ScheduleProbe();
  void StartProbe();
  void StartRound(uint64_t number);
  void ScheduleHedge();
  void AvoidWitness();
  // Thread-safe.
  void FinishConfirmation(uint64_t number, const Status& status);

  CommitService& commit_service_;
  const Epoch epoch_;
  const size_t witness_selector_;
  FiberScheduler* const loop_ = FiberScheduler::GetCurrent();
  PublicationQueue waiters_{LogIndex{}};  // Its indexes are confirmation numbers.
  WaitShard& shard_ = waiters_.GetCurrentShard();
  Mutex mutex_;  // Serializes the updates of waiters_.

  uint64_t requested_number_ = 0;
  uint64_t started_number_ = 0;
  MonotonicTime next_overlap_time_;  // Until then, a probe in flight defers the next one.
  size_t selector_offset_ = 0;
  MonotonicTime selector_reset_time_;
  bool is_probe_scheduled_ = false;
  bool is_hedge_scheduled_ = false;
};

// The ConfirmationQueue of each event loop. Thread-safe.
class ConfirmationQueues {
 public:
  ConfirmationQueues(CommitService& commit_service, Epoch epoch)
      : commit_service_(commit_service), epoch_(epoch) {}

  // Outside an event loop, returns a new queue.
  std::shared_ptr<ConfirmationQueue> GetCurrentQueue();

 private:
  struct Slot {
    size_t loop_index;
    std::weak_ptr<ConfirmationQueue> queue;
  };

  CommitService& commit_service_;
  const Epoch epoch_;
  Mutex mutex_;
  absl::flat_hash_map<const FiberScheduler*, Slot> slots_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace tallydb

#pragma once

#include <cstdint>
#include <memory>

#include "base/mutex.h"
#include "commit/commit_service.h"
#include "transaction/barrier/publication_queue.h"

namespace tallydb {

// Batches the epoch confirmations that replies to reads wait for. One round is in flight at a time,
// and all requests that arrive meanwhile share the next. Thread-safe.
class ConfirmationQueue : public std::enable_shared_from_this<ConfirmationQueue> {
 public:
  ConfirmationQueue(CommitService& commit_service, Epoch epoch)
      : commit_service_(commit_service), epoch_(epoch) {}

  // Returns the number, from 1, of a round that starts after the call begins.
  uint64_t RequestRound();
  uint64_t GetConfirmedRound() const { return ToInteger(rounds_.GetPublishedIndex()); }
  bool IsConfirmed(uint64_t round) const { return round <= GetConfirmedRound(); }

  // As in PublicationQueue.
  WaitLane& GetCurrentLane() { return rounds_.GetCurrentLane(); }
  void NotifyAtRound(WaitLane& lane, uint64_t round, StatusCallback callback) {
    rounds_.NotifyAtIndex(lane, LogIndex{round}, std::move(callback));
  }

 private:
  void StartRound(uint64_t round);
  void FinishRound(uint64_t round, const Status& status);

  CommitService& commit_service_;
  const Epoch epoch_;
  PublicationQueue rounds_{LogIndex{}};  // Its indexes are round numbers.

  alignas(64) Mutex mutex_;
  uint64_t started_round_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_in_flight_ ABSL_GUARDED_BY(mutex_) =
      false;  // Stays set after a failure, which ends the epoch.
  bool is_next_requested_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace tallydb

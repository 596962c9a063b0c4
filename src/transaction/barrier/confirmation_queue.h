#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/mutex.h"
#include "commit/commit_service.h"
#include "transaction/barrier/publication_queue.h"

namespace tallydb {

// Batches the confirmations that replies to reads wait for: the replies that need the same round
// share one request, and one wakeup per event loop. Thread-safe.
class ConfirmationQueue : public std::enable_shared_from_this<ConfirmationQueue> {
 public:
  ConfirmationQueue(CommitService& commit_service, Epoch epoch)
      : commit_service_(commit_service), epoch_(epoch) {}

  // `round` is a result of CommitService::GetNextRound.
  void RequestRound(uint64_t round);
  bool IsConfirmed(uint64_t round) const { return LogIndex{round} <= rounds_.GetPublishedIndex(); }

  // As in PublicationQueue.
  WaitShard& GetCurrentShard() { return rounds_.GetCurrentShard(); }
  void NotifyAtRound(WaitShard& shard, uint64_t round, StatusCallback callback) {
    rounds_.NotifyAtIndex(shard, LogIndex{round}, std::move(callback));
  }

 private:
  void FinishRound(uint64_t round, const Status& status);

  CommitService& commit_service_;
  const Epoch epoch_;
  PublicationQueue rounds_{LogIndex{}};  // Its indexes are round numbers.

  alignas(64) std::atomic<uint64_t> last_requested_round_ = 0;
  Mutex mutex_;  // Serializes the updates of rounds_.
};

}  // namespace tallydb

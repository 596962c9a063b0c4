#include "transaction/barrier/confirmation_queue.h"

namespace tallydb {

void ConfirmationQueue::RequestRound(uint64_t round) {
  if (IsConfirmed(round) || last_requested_round_.exchange(round) == round) return;
  commit_service_.ConfirmRound(epoch_, round,
                               [self = shared_from_this(), round](const Status& status) {
                                 self->FinishRound(round, status);
                               });
}

void ConfirmationQueue::FinishRound(uint64_t round, const Status& status) {
  const MutexLock lock(mutex_);
  if (!status.IsOk()) return rounds_.Stop();
  rounds_.Publish(LogIndex{round});
}

}  // namespace tallydb

#include "transaction/barrier/confirmation_queue.h"

#include <utility>

namespace tallydb {

uint64_t ConfirmationQueue::RequestRound() {
  MutexLock lock(mutex_);
  const uint64_t round = started_round_ + 1;
  if (std::exchange(is_in_flight_, true)) {
    is_next_requested_ = true;
    return round;
  }
  started_round_ = round;
  lock.Unlock();
  StartRound(round);
  return round;
}

void ConfirmationQueue::StartRound(uint64_t round) {
  commit_service_.ConfirmEpoch(epoch_, [self = shared_from_this(), round](const Status& status) {
    self->FinishRound(round, status);
  });
}

void ConfirmationQueue::FinishRound(uint64_t round, const Status& status) {
  if (!status.IsOk()) return rounds_.Stop();
  rounds_.Publish(LogIndex{round});
  MutexLock lock(mutex_);
  is_in_flight_ = std::exchange(is_next_requested_, false);
  if (!is_in_flight_) return;
  started_round_ = round + 1;
  lock.Unlock();
  StartRound(round + 1);
}

}  // namespace tallydb

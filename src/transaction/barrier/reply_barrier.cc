#include "transaction/barrier/reply_barrier.h"

#include "transaction/primary_state.h"

namespace tallydb {

void ReplyBarrier::ExemptStatement(Ticket& ticket) {
  if (std::exchange(ticket, 0) == current_ticket_) --registered_statement_count_;
}

void ReplyBarrier::Raise() {
  required_index_ = dependency_index_;
  requires_confirmation_ |= std::exchange(has_unconfirmed_read_, false);
  registered_statement_count_ = 0;
  ++current_ticket_;
}

void ReplyBarrier::RecordOwnEntry(LogIndex index) {
  CHECK(index >= dependency_index_, "entry {} precedes its dependency {}", index,
        dependency_index_);
  dependency_index_ = index;
  Raise();
  // A majority accepts the entry after every earlier read, which confirms the epoch.
  requires_confirmation_ = false;
  required_round_ = 0;
}

bool ReplyBarrier::IsPassed() {
  if (!primary_) return true;
  if (registered_statement_count_ > 0) Raise();
  ConfirmationQueue& confirmations = *primary_->confirmations;
  if (std::exchange(requires_confirmation_, false) &&
      !primary_->commit_service.HasLease(primary_->epoch)) {
    const uint64_t confirmed_round = confirmations.GetConfirmedRound();
    required_round_ = confirmations.RequestRound();
    CHECK(required_round_ > confirmed_round, "a read relies on the earlier round {}",
          required_round_);
  }
  if (required_round_ != 0) {
    if (!confirmations.IsConfirmed(required_round_)) return false;
    required_round_ = 0;
  }
  return required_index_ <= primary_->publications.GetPublishedIndex();
}

Status ReplyBarrier::Wait() {
  if (IsPassed()) return {};
  return AwaitCallback([&](StatusCallback callback) { Notify(std::move(callback)); });
}

void ReplyBarrier::Notify(StatusCallback callback) {
  CHECK(primary_, "a connection to a replica has no reply barrier");
  PublicationQueue& publications = primary_->publications;
  if (!publication_lane_) publication_lane_ = &publications.GetCurrentLane();
  if (IsPassed() || required_round_ == 0) {
    publications.NotifyAtIndex(*publication_lane_, required_index_, std::move(callback));
    return;
  }
  ConfirmationQueue& confirmations = *primary_->confirmations;
  if (!confirmation_lane_) confirmation_lane_ = &confirmations.GetCurrentLane();
  confirmations.NotifyAtRound(
      *confirmation_lane_, required_round_,
      [primary = primary_, lane = publication_lane_, index = required_index_,
       callback = std::move(callback)](Status status) mutable {
        if (!status.IsOk() || index <= primary->publications.GetPublishedIndex()) {
          return callback(std::move(status));
        }
        primary->publications.NotifyAtIndex(*lane, index, std::move(callback));
      });
}

}  // namespace tallydb

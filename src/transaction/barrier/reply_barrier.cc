#include "transaction/barrier/reply_barrier.h"

#include "transaction/primary_state.h"

namespace tallydb {

void ReplyBarrier::BeginRequest() {
  if (primary_) request_round_ = primary_->commit_service.GetNextRound();
}

void ReplyBarrier::ExemptStatement(Ticket& ticket) {
  if (std::exchange(ticket, 0) == current_ticket_) --registered_statement_count_;
}

void ReplyBarrier::Raise() {
  required_index_ = dependency_index_;
  // The latest request arrived after the earlier ones, so its round confirms them too.
  if (read_round_ != 0) unrequested_round_ = std::exchange(read_round_, 0);
  registered_statement_count_ = 0;
  ++current_ticket_;
}

void ReplyBarrier::RecordOwnEntry(LogIndex index) {
  CHECK(index >= dependency_index_, "entry {} precedes its dependency {}", index,
        dependency_index_);
  dependency_index_ = index;
  Raise();
  // A majority accepts the entry after every earlier read, which confirms the epoch.
  unrequested_round_ = 0;
  required_round_ = 0;
}

bool ReplyBarrier::IsPassed() {
  if (!primary_) return true;
  if (registered_statement_count_ > 0) Raise();
  ConfirmationQueue& confirmations = *primary_->confirmations;
  if (const uint64_t round = std::exchange(unrequested_round_, 0);
      round != 0 && !primary_->commit_service.HasLease(primary_->epoch)) {
    required_round_ = round == kFreshRound ? primary_->commit_service.GetNextRound() : round;
    confirmations.RequestRound(required_round_);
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
  if (!publication_shard_) publication_shard_ = &publications.GetCurrentShard();
  if (IsPassed() || required_round_ == 0) {
    publications.NotifyAtIndex(*publication_shard_, required_index_, std::move(callback));
    return;
  }
  ConfirmationQueue& confirmations = *primary_->confirmations;
  if (!confirmation_shard_) confirmation_shard_ = &confirmations.GetCurrentShard();
  confirmations.NotifyAtRound(
      *confirmation_shard_, required_round_,
      [primary = primary_, shard = publication_shard_, index = required_index_,
       callback = std::move(callback)](Status status) mutable {
        if (!status.IsOk() || index <= primary->publications.GetPublishedIndex()) {
          return callback(std::move(status));
        }
        primary->publications.NotifyAtIndex(*shard, index, std::move(callback));
      });
}

}  // namespace tallydb

#include "transaction/barrier/reply_barrier.h"

#include "transaction/primary_state.h"

namespace tallydb {

void ReplyBarrier::BeginRequest() {
  if (!primary_) return;
  request_round_ = primary_->commit_service.GetNextRound();
  request_sequenced_index_ = primary_->last_sequenced_index.load(std::memory_order_relaxed);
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
  own_index_ = dependency_index_ = index;
  Raise();
  // A majority accepts the entry after every earlier read, which confirms the epoch.
  unrequested_round_ = 0;
  confirmation_number_ = 0;
}

void ReplyBarrier::RequestConfirmation(bool is_published) {
  const CommitService& service = primary_->commit_service;
  if (!service.HasLease(primary_->epoch) &&
      !service.IsRoundConfirmed(primary_->epoch, unrequested_round_)) {
    if (unrequested_round_ != kFreshRound) {
      // The acknowledgements of an entry that follows the request will confirm its round.
      confirming_index_ = required_index_;
      if (!is_published && required_index_ > read_sequenced_index_) return;
      confirming_index_ = std::min(read_sequenced_index_ + 1,
                                   primary_->last_sequenced_index.load(std::memory_order_relaxed));
      if (prefers_entry_confirmation_ &&
          confirming_index_ > primary_->publications.GetPublishedIndex())
        return;
    }
    if (!confirmations_) confirmations_ = primary_->confirmation_queues.GetCurrentQueue();
    confirmation_number_ = confirmations_->RequestConfirmation();
  }
  unrequested_round_ = 0;
}

bool ReplyBarrier::IsPassed() {
  if (!primary_) return true;
  if (registered_statement_count_ > 0) Raise();
  const bool is_published = required_index_ <= primary_->publications.GetPublishedIndex();
  if (unrequested_round_ != 0) RequestConfirmation(is_published);
  if (confirmation_number_ != 0) {
    if (!confirmations_->IsConfirmed(confirmation_number_)) return false;
    confirmation_number_ = 0;
  }
  return is_published && unrequested_round_ == 0;
}

Status ReplyBarrier::Wait() {
  if (IsPassed()) return {};
  return AwaitCallback([&](StatusCallback callback) { Notify(std::move(callback)); });
}

void ReplyBarrier::Notify(StatusCallback callback) {
  CHECK(primary_, "a connection to a replica has no reply barrier");
  PublicationQueue& publications = primary_->publications;
  if (!publication_shard_) publication_shard_ = &publications.GetCurrentShard();
  std::ignore = IsPassed();
  const bool is_published = required_index_ <= publications.GetPublishedIndex();
  if (!is_published && required_index_ > own_index_)
    primary_->commit_service.ExpediteEntry(required_index_);
  if (unrequested_round_ != 0 || (confirmation_number_ != 0 && !is_published)) {
    callback = [this, final_callback = std::move(callback)](Status status) mutable {
      if (!status.IsOk() || IsPassed()) return final_callback(std::move(status));
      Notify(std::move(final_callback));
    };
  }
  if (confirmation_number_ != 0) {
    confirmations_->NotifyAtConfirmation(confirmation_number_, std::move(callback));
  } else {
    const LogIndex index = unrequested_round_ != 0 ? confirming_index_ : required_index_;
    publications.NotifyAtIndex(*publication_shard_, index, std::move(callback));
  }
}

}  // namespace tallydb

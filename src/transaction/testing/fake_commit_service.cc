#include "transaction/testing/fake_commit_service.h"

#include "commit/large_write/chunk_codec.h"
#include "engine/testing/versioned_map.h"
#include "transaction/errors.h"

namespace tallydb {

FakeCommitService::FakeCommitService()
    : rows_(std::make_shared<VersionedMap>()),
      view_(std::make_shared<ReadView>(ReadView{rows_->TakeSnapshot(), LogIndex{1}, LogIndex{1}})) {
}

void FakeCommitService::SetPaused(bool is_paused) {
  const std::lock_guard lock(mutex_);
  is_paused_ = is_paused;
  PublishEntries();
}

void FakeCommitService::ChangeRole(NodeRole role) {
  const std::lock_guard lock(mutex_);
  unpublished_entries_.clear();
  is_paused_ = false;
  if (role_ == NodeRole::kPrimary) listener_->HandleRoleChange(NodeRole::kReplica, epoch_);
  epoch_ = Epoch{ToInteger(epoch_) + 1};
  role_ = role;
  unpublished_entries_.emplace_back();
  PublishEntries();
  listener_->HandleRoleChange(role_, epoch_);
}

void FakeCommitService::SetSequenceError(Status status) {
  const std::lock_guard lock(mutex_);
  sequence_error_ = std::move(status);
}

size_t FakeCommitService::GetRecordCount() const {
  const std::lock_guard lock(mutex_);
  return record_count_;
}

size_t FakeCommitService::GetStagedWriteCount() const {
  const std::lock_guard lock(mutex_);
  return staged_writes_.size();
}

void FakeCommitService::SetListener(CommitListener* listener) {
  const std::lock_guard lock(mutex_);
  listener_ = listener;
  if (listener_) listener_->HandleRoleChange(role_, epoch_);
}

std::shared_ptr<const ReadView> FakeCommitService::GetReadView() const {
  const std::lock_guard lock(mutex_);
  return role_ == NodeRole::kUnavailable ? nullptr : view_;
}

Status FakeCommitService::CheckEpoch(Epoch epoch) const {
  const std::lock_guard lock(mutex_);
  return role_ == NodeRole::kPrimary && epoch == epoch_ ? Status() : MakeStepDownError();
}

Result<LogIndex> FakeCommitService::Sequence(Epoch epoch, const TransactionRecord& record) {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(CheckEpoch(epoch));
  RETURN_IF_ERROR(sequence_error_);
  std::string& entry = unpublished_entries_.emplace_back();
  if (record.large_write_id && record.type != RecordType::kPrepare) {
    std::string staged_write = std::move(staged_writes_.at(*record.large_write_id));
    staged_writes_.erase(*record.large_write_id);
    if (record.type != RecordType::kRollbackPrepared) entry = std::move(staged_write);
  }
  entry += record.mutation_list;
  ++record_count_;
  if (record.sequenced_callback != nullptr) (*record.sequenced_callback)();
  const LogIndex index = view_->applied_index + unpublished_entries_.size();
  PublishEntries();
  return index;
}

void FakeCommitService::PublishEntries() {
  for (; !is_paused_ && !unpublished_entries_.empty(); unpublished_entries_.pop_front()) {
    ReadView view = *view_;
    ++view.applied_index;
    ByteReader reader(unpublished_entries_.front());
    while (const std::optional<Mutation> mutation = ReadMutation(reader)) {
      if (GetKeyspace(mutation->key) == kCatalogKeyspace) view.catalog_index = view.applied_index;
    }
    rows_->ApplyMutations(unpublished_entries_.front());
    view.snapshot = rows_->TakeSnapshot();
    view_ = std::make_shared<ReadView>(std::move(view));
    if (listener_) listener_->HandlePublication(view_->applied_index);
  }
}

void FakeCommitService::NotifyWhenUnthrottled(Epoch epoch, StatusCallback callback) {
  const std::lock_guard lock(mutex_);
  if (!is_throttled_) return callback(CheckEpoch(epoch));
  throttle_callbacks_.push_back(std::move(callback));
}

void FakeCommitService::SetThrottled(bool is_throttled) {
  const std::lock_guard lock(mutex_);
  is_throttled_ = is_throttled;
  if (is_throttled) return;
  for (StatusCallback& callback : std::exchange(throttle_callbacks_, {})) callback(MakeOkStatus());
}

bool FakeCommitService::HasLease(Epoch epoch) const {
  return has_lease_ && CheckEpoch(epoch).IsOk();
}

void FakeCommitService::ConfirmRound(Epoch epoch, uint64_t /*round*/, StatusCallback callback) {
  ++confirmation_count_;
  if (!defers_confirmations_) return callback(CheckEpoch(epoch));
  deferred_confirmations_.push_back(std::move(callback));
}

Result<LargeWriteId> FakeCommitService::BeginLargeWrite(Epoch epoch, std::string_view) {
  const std::lock_guard lock(mutex_);
  RETURN_IF_ERROR(CheckEpoch(epoch));
  const LargeWriteId id{epoch, LogIndex{++large_write_count_}};
  staged_writes_[id];
  return id;
}

void FakeCommitService::AppendChunk(LargeWriteId id, std::string mutation_list,
                                    StatusCallback callback) {
  const std::lock_guard lock(mutex_);
  std::string buffer;
  staged_writes_.at(id) += *DecodeChunk(mutation_list, buffer);
  callback(CheckEpoch(id.epoch));
}

void FakeCommitService::FinishLargeWrite(LargeWriteId id, StatusCallback callback) {
  callback(CheckEpoch(id.epoch));
}

void FakeCommitService::AbortLargeWrite(LargeWriteId id) {
  const std::lock_guard lock(mutex_);
  staged_writes_.erase(id);
}

}  // namespace tallydb

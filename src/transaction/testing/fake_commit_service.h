#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "commit/commit_service.h"

namespace tallydb {

class VersionedMap;

// A commit pipeline in memory whose publications a test controls. Each record is one log entry.
class FakeCommitService final : public CommitService {
 public:
  FakeCommitService();

  // While paused, sequenced records stay unpublished. Resuming publishes them.
  void SetPaused(bool is_paused);
  // Discards the unpublished records and starts a new epoch in `role`.
  void ChangeRole(NodeRole role);
  // Publishes an entry of the next epoch, and does not report the step-down yet.
  void PublishLaterEpochEntry() {
    const std::lock_guard lock(mutex_);
    ReadView view = *view_;
    view.applied_index = view.applied_index + 1;
    view.applied_epoch = Epoch{ToInteger(epoch_) + 1};
    view_ = std::make_shared<ReadView>(std::move(view));
  }
  // Lasts until the next publication.
  void ReplaceSnapshot(std::shared_ptr<const EngineSnapshot> snapshot) {
    const std::lock_guard lock(mutex_);
    ReadView view = *view_;
    view.snapshot = std::move(snapshot);
    view_ = std::make_shared<ReadView>(std::move(view));
  }
  // Makes Sequence fail with `status`, unless it is OK.
  void SetSequenceError(Status status);
  // Clearing it runs the callbacks of NotifyWhenUnthrottled.
  void SetThrottled(bool is_throttled);
  void SetHasLease(bool has_lease) { has_lease_ = has_lease; }
  // While set, ConfirmRound completes only through FinishConfirmation, oldest call first.
  void SetDefersConfirmations(bool defers_confirmations) {
    defers_confirmations_ = defers_confirmations;
  }
  void FinishConfirmation(Status status) {
    StatusCallback callback = std::move(deferred_confirmations_.front());
    deferred_confirmations_.erase(deferred_confirmations_.begin());
    callback(std::move(status));
  }
  size_t GetRecordCount() const;
  size_t GetStagedWriteCount() const;
  size_t GetConfirmationCount() const { return confirmation_count_; }

  void SetListener(CommitListener* listener) override;
  std::shared_ptr<const ReadView> GetReadView() const override;
  Result<LogIndex> Sequence(Epoch epoch, const TransactionRecord& record) override;
  GroupFormat GetGroupFormat() const override { return group_format_; }
  void SetGroupFormat(GroupFormat format) { group_format_ = format; }
  bool IsThrottled() const override { return is_throttled_; }
  void NotifyWhenUnthrottled(Epoch epoch, StatusCallback callback) override;
  bool HasLease(Epoch epoch) const override;
  uint64_t GetNextRound() const override { return confirmation_count_ + 1; }
  void ConfirmRound(Epoch epoch, uint64_t round, StatusCallback callback) override;
  bool IsRoundConfirmed(Epoch /*epoch*/, uint64_t /*round*/) const override { return false; }
  bool ProbeEpoch(Epoch /*epoch*/, size_t /*selector*/, ProbeCallback /*callback*/) override {
    return false;
  }
  Result<LargeWriteId> BeginLargeWrite(Epoch epoch, std::string_view schema_mutations) override;
  void AppendChunk(LargeWriteId id, std::string mutation_list, StatusCallback callback) override;
  void FinishLargeWrite(LargeWriteId id, StatusCallback callback) override;
  void AbortLargeWrite(LargeWriteId id) override;
  void FlushBeforeLargeCommit(LargeWriteId /*id*/, StatusCallback callback) override {
    callback(MakeOkStatus());
  }

 private:
  Status CheckEpoch(Epoch epoch) const;
  void PublishEntries();

  mutable std::recursive_mutex mutex_;
  const std::shared_ptr<VersionedMap> rows_;
  CommitListener* listener_ = nullptr;
  NodeRole role_ = NodeRole::kPrimary;
  Epoch epoch_{1};
  std::shared_ptr<const ReadView> view_;
  std::deque<std::string> unpublished_entries_;
  std::map<LargeWriteId, std::string> staged_writes_;
  uint64_t large_write_count_ = 0;
  size_t record_count_ = 0;
  bool is_paused_ = false;
  std::atomic<bool> is_throttled_ = false;
  std::vector<StatusCallback> throttle_callbacks_;
  Status sequence_error_;
  std::atomic<bool> has_lease_ = true;
  std::atomic<size_t> confirmation_count_ = 0;
  bool defers_confirmations_ = false;
  std::vector<StatusCallback> deferred_confirmations_;
  std::atomic<GroupFormat> group_format_ = kLatestGroupFormat;
};

}  // namespace tallydb

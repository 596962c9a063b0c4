#include "transaction/statement_reader.h"

#include <absl/cleanup/cleanup.h>

#include "transaction/engine_reads.h"
#include "transaction/isolation/locked_reads.h"
#include "transaction/node_context.h"
#include "transaction/parallel_reads.h"
#include "transaction/prefetching_cursor.h"
#include "transaction/primary_state.h"
#include "transaction/statement_scope.h"
#include "transaction/writes/write_set.h"

namespace tallydb {
namespace {

// Larger reads would displace the rows that other transactions use.
constexpr size_t kMaximumCachedRowsPerStatement = 2048;
// A longer scan reads ahead on the blocking pool, which takes the engine's work off the event loop.
constexpr uint64_t kUnprefetchedRowCount = 512;

class MergedCursor final : public RowCursor {
 public:
  // `prefix`, `write_cursor` and `recorded_reads` can be null. `reusing_transaction` is null unless
  // it has reused keys, and `view` is its snapshot.
  MergedCursor(StatementWaiter& waiter, std::shared_ptr<const ReadView> view,
               std::shared_ptr<const SequencedPrefix> prefix, KeyRange range,
               ScanDirection direction, std::unique_ptr<WriteCursor> write_cursor,
               KeySet* recorded_reads, const Transaction* reusing_transaction = nullptr,
               const ColumnCodec* column_codec = nullptr)
      : waiter_(waiter),
        reusing_transaction_(reusing_transaction),
        column_codec_(column_codec),
        recorded_reads_(recorded_reads),
        view_(std::move(view)),
        prefix_(std::move(prefix)),
        is_forward_(direction == ScanDirection::kForward),
        write_cursor_(std::move(write_cursor)) {
    if (recorded_reads) recorded_range_ = range;
    far_bound_ = is_forward_ ? range.end : range.begin;
    engine_cursor_ = prefix_ ? prefix_->OpenCursor(std::move(range), direction)
                             : view_->snapshot->OpenCursor(std::move(range), direction);
  }

  ~MergedCursor() override {
    if (!recorded_range_) return;
    // A scan that stopped early, for a LIMIT, depends only on the keys that it passed.
    if (is_on_row_ && is_forward_) recorded_range_->end = last_key_ + '\0';
    if (is_on_row_ && !is_forward_) recorded_range_->begin = last_key_;
    recorded_reads_->AddRange(*std::move(recorded_range_));
  }

  Result<bool> Advance() override {
    is_on_row_ = false;
    while (true) {
      RETURN_IF_ERROR(waiter_.CheckInterrupts());
      if (std::exchange(is_engine_row_consumed_, false)) {
        if (++engine_row_count_ == kUnprefetchedRowCount / 2)
          sample_ = {{std::string(engine_cursor_->GetKey())}};
        if (engine_row_count_ % kUnprefetchedRowCount == 0 && !is_prefetching_ && !prefix_ &&
            IsInFiber() && prefetch_permit_.TryAcquire())
          StartPrefetching();
        if (is_prefetching_) {
          ASSIGN_OR_RETURN(const ReadOutcome outcome,
                           engine_cursor_->Advance(ReadTier::kAllowDisk));
          has_engine_row_ = outcome == ReadOutcome::kFound;
        } else {
          ASSIGN_OR_RETURN(has_engine_row_, AdvanceEngineCursorInterruptibly(*engine_cursor_));
        }
      }
      if (write_cursor_ && std::exchange(is_write_consumed_, false)) {
        ASSIGN_OR_RETURN(write_, write_cursor_->ReadMutation());
      }
      if (!has_engine_row_ && !write_) return false;

      int order = write_ ? 1 : -1;  // Negative if the engine's row comes first.
      if (has_engine_row_ && write_) {
        order = engine_cursor_->GetKey().compare(write_->key);
        if (!is_forward_) order = order < 0 ? 1 : -std::min(order, 1);
      }
      if (order == 0 && reusing_transaction_ != nullptr) {
        ASSIGN_OR_RETURN(const bool is_reused, reusing_transaction_->IsKeyReused(write_->key));
        if (is_reused) order = -1;
      }
      is_engine_row_consumed_ = order <= 0;
      is_write_consumed_ = order >= 0;
      if (order >= 0 && write_->type == MutationType::kDelete) continue;
      key_ = order < 0 ? engine_cursor_->GetKey() : write_->key;
      value_ = order < 0 ? engine_cursor_->GetValue() : write_->value;
      if (order >= 0 && write_->type == kReservationWrite) {
        if (order > 0) continue;
        reserved_row_ = engine_cursor_->GetValue();
        RETURN_IF_ERROR(ApplyEncodedReservation(*column_codec_, write_->value, reserved_row_));
        value_ = reserved_row_;
      }
      waiter_.RecordRowSize(value_.size());
      sample_.size_bytes += key_.size() + value_.size();
      if (recorded_range_) last_key_ = key_;
      is_on_row_ = true;
      return true;
    }
  }

  bool IsOwnWrite() const override { return is_write_consumed_; }

  bool TryRestart(const KeyRange& range) override {
    if (write_cursor_ || recorded_range_ || !engine_cursor_->TryRestart(range)) return false;
    far_bound_ = is_forward_ ? range.end : range.begin;
    engine_row_count_ = 0;
    is_engine_row_consumed_ = true;
    return true;
  }

 private:
  [[gnu::noinline]] void StartPrefetching() {
    const std::string& last_key = sample_.keys.end = engine_cursor_->GetKey();
    engine_cursor_ = CreatePrefetchingCursor(
        view_->snapshot,
        is_forward_ ? KeyRange{last_key + '\0', far_bound_} : KeyRange{far_bound_, last_key},
        is_forward_ ? ScanDirection::kForward : ScanDirection::kBackward, sample_);
    is_prefetching_ = true;
  }

  StatementWaiter& waiter_;
  const Transaction* const reusing_transaction_;
  const ColumnCodec* const column_codec_;
  KeySet* const recorded_reads_;
  const std::shared_ptr<const ReadView> view_;
  const std::shared_ptr<const SequencedPrefix> prefix_;
  const bool is_forward_;
  std::unique_ptr<EngineCursor> engine_cursor_;
  std::unique_ptr<WriteCursor> write_cursor_;
  const Mutation* write_ = nullptr;
  uint64_t engine_row_count_ = 0;
  bool has_engine_row_ = false;
  bool is_engine_row_consumed_ = true;
  bool is_write_consumed_ = true;
  bool is_on_row_ = false;
  bool is_prefetching_ = false;
  PrefetchPermit prefetch_permit_;
  std::string far_bound_;  // Of the range, in scan order.
  ScanSample sample_;
  std::optional<KeyRange> recorded_range_;
  std::string last_key_;
  std::string reserved_row_;
};

bool UsesLatestCatalog(const StatementScope& statement) {
  const TransactionConnection& connection = statement.GetConnection();
  return !connection.IsInTransaction() ||
         (connection.IsOnPrimary() &&
          statement.GetIsolationLevel() == IsolationLevel::kReadCommitted &&
          statement.GetReader().FindSnapshot() == nullptr);
}

}  // namespace

Status StatementReader::TakeSnapshot(bool allows_prefix) {
  if (progress_.snapshot) return {};
  RETURN_IF_ERROR(statement_.EnterTransaction().GetStatus());
  if (statement_.progress_.parent && allows_prefix) progress_.prefix = connection_.TryTakePrefix();
  ASSIGN_OR_RETURN(progress_.snapshot, progress_.prefix ? progress_.prefix->GetView()
                                                        : connection_.WaitForDependencies());
  // An enclosing statement must not see a later state than a nested one has seen.
  for (StatementScope* ancestor = statement_.progress_.parent;
       ancestor && !ancestor->GetReader().FindSnapshot(); ancestor = ancestor->progress_.parent) {
    if (ancestor->progress_.transaction_number != statement_.progress_.transaction_number) continue;
    ancestor->GetReader().CopySnapshot(*this);
  }
  return {};
}

Result<std::string> StatementReader::ExportSnapshot() {
  RETURN_IF_ERROR(TakeSnapshot(/*allows_prefix=*/false));
  if (progress_.prefix) {  // It can end inside a log entry, so no view has its state.
    return MakeError(
        StatusCode::kSerializationFailure,
        "could not export the snapshot of a routine's statement due to concurrent commits");
  }
  statement_.progress_.has_revealed_read = true;
  ASSIGN_OR_RETURN(Transaction* const transaction, statement_.EnterTransaction());
  return transaction->ExportSnapshot(progress_.snapshot);
}

Result<LogIndex> StatementReader::GetSnapshotIndex() {
  RETURN_IF_ERROR(TakeSnapshot());
  statement_.progress_.has_revealed_read = true;
  return progress_.prefix ? progress_.prefix->GetLastIndex() : progress_.snapshot->applied_index;
}

Result<std::shared_ptr<const ReadView>> StatementReader::ReadLatestView() {
  statement_.RecordRevealedRead();
  return connection_.WaitForDependencies();
}

Status StatementReader::ConfirmEpochOnce() {
  if (!connection_.IsOnPrimary() || progress_.is_epoch_confirmed) return {};
  RETURN_IF_ERROR(connection_.GetPrimary().ConfirmEpoch());
  progress_.is_epoch_confirmed = true;
  return {};
}

Result<bool> StatementReader::ReadCommittedRow(const ReadView& view, std::string_view key,
                                               std::string& value) {
  // Some system rows are written without a row lock, so the cache does not cover them.
  if (!connection_.IsOnPrimary() || GetKeyspace(key) < kFirstUserKeyspace) {
    return ReadEngineRow(*view.snapshot, key, value);
  }
  RowTable& rows = connection_.GetPrimary().rows;
  const RowPresence presence = rows.ReadAtIndex(key, view.applied_index, value);
  if (presence != RowPresence::kUnknown) return presence == RowPresence::kPresent;
  ASSIGN_OR_RETURN(const bool is_present, ReadEngineRow(*view.snapshot, key, value));
  if (is_present) CacheCommittedRow(view, key, value);
  return is_present;
}

void StatementReader::CacheCommittedRow(const ReadView& view, std::string_view key,
                                        std::string_view value) {
  if (key.size() + value.size() <= RowTable::kMaximumCachedRowSizeBytes &&
      ++progress_.engine_read_count <= kMaximumCachedRowsPerStatement) {
    connection_.GetPrimary().rows.CacheRow(key, view.applied_index, value);
  }
}

Result<bool> StatementReader::ReadSnapshotRow(std::string_view key, std::string& value) {
  RETURN_IF_ERROR(TakeSnapshot());
  const auto write = progress_.prefix ? progress_.prefix->FindWrite(key) : std::nullopt;
  if (!write) return ReadCommittedRow(*progress_.snapshot, key, value);
  if (write->type == MutationType::kPut) value.assign(write->value);
  return write->type == MutationType::kPut;
}

Result<LatestState> StatementReader::PinLatestState() {
  RETURN_IF_ERROR(statement_.EnterTransaction().GetStatus());
  ASSIGN_OR_RETURN(auto view, connection_.WaitForDependencies());
  return LatestState{std::move(view), GetWriteLimit(ReadScope::kLatest)};
}

Result<bool> StatementReader::ReadLatestRow(std::string_view key, std::string& value,
                                            const LatestState* pinned_state) {
  if (LockedReads* locked_reads = connection_.GetTransaction().GetLockedReads())
    locked_reads->AddKey(key);
  if (pinned_state) return ReadCommittedRow(*pinned_state->view, key, value);
  ASSIGN_OR_RETURN(const auto view, connection_.WaitForDependencies());
  return ReadCommittedRow(*view, key, value);
}

uint64_t StatementReader::GetWriteLimit(ReadScope scope) const {
  if (scope == ReadScope::kStatement || scope == ReadScope::kEstimate)
    return statement_.GetVisibleWriteCount();
  if (scope == ReadScope::kLatest)
    return std::min(statement_.GetWriteCount(), progress_.latest_write_limit);
  return scope == ReadScope::kSnapshotOnly ? 0 : statement_.GetWriteCount();
}

Result<bool> StatementReader::Get(std::string_view key, std::string& value, ReadScope scope,
                                  const LatestState* pinned_state) {
  ASSIGN_OR_RETURN(const Transaction* transaction, statement_.EnterTransaction());
  RETURN_IF_ERROR(waiter_.CheckInterrupts());
  const absl::Cleanup record_size = [&] { waiter_.RecordRowSize(value.size()); };
  const bool is_latest = scope == ReadScope::kLatest;
  const bool is_parent_lookup = scope == ReadScope::kSnapshotAndAllWrites;
  statement_.progress_.has_revealed_read |= !is_latest && !is_parent_lookup;
  const uint64_t write_limit = pinned_state ? pinned_state->write_limit : GetWriteLimit(scope);
  ASSIGN_OR_RETURN(const auto write, transaction->GetWriteSet().FindWrite(key, write_limit));
  if (write && write->mutation.type == kReservationWrite) {
    const std::string reservation(write->mutation.value);
    ASSIGN_OR_RETURN(const bool is_present, is_latest ? ReadLatestRow(key, value, pinned_state)
                                                      : ReadSnapshotRow(key, value));
    if (is_present)
      RETURN_IF_ERROR(
          ApplyEncodedReservation(*connection_.GetNode().column_codec, reservation, value));
    return is_present;
  }
  if (write) {
    value.assign(write->mutation.value);
    return write->mutation.type == MutationType::kPut;
  }
  if (is_latest) return ReadLatestRow(key, value, pinned_state);
  ASSIGN_OR_RETURN(const bool is_present, ReadSnapshotRow(key, value));
  if (is_present && is_parent_lookup) return true;  // The lock request records the read.
  statement_.progress_.has_revealed_read = true;
  if (ReadWriteSet* read_write_set = transaction->GetReadWriteSet())
    read_write_set->reads.AddKey(key);
  return is_present;
}

Status StatementReader::PrefetchRows(std::span<PrefetchedRow> rows) {
  ASSIGN_OR_RETURN(const Transaction* transaction, statement_.EnterTransaction());
  RETURN_IF_ERROR(TakeSnapshot());
  if (statement_.GetVisibleWriteCount() > 0 || progress_.prefix || transaction->GetReadWriteSet())
    return {};
  statement_.progress_.has_revealed_read = true;
  const ReadView& view = *progress_.snapshot;
  RowTable* const cache = connection_.IsOnPrimary() ? &connection_.GetPrimary().rows : nullptr;
  std::vector<PrefetchedRow*> uncached_rows;
  for (PrefetchedRow& row : rows) {
    RETURN_IF_ERROR(waiter_.CheckInterrupts());
    row.is_found = cache != nullptr && cache->ReadAtIndex(row.key, view.applied_index, row.value) ==
                                           RowPresence::kPresent;
    if (!row.is_found) uncached_rows.push_back(&row);
  }
  ReadRowsInParallel(*view.snapshot, uncached_rows);
  for (const PrefetchedRow* row : uncached_rows) {
    // Most rows from the disk are not read again. The others are then in the block cache.
    if (cache != nullptr && row->is_found && !row->has_read_disk)
      CacheCommittedRow(view, row->key, row->value);
  }
  return {};
}

Result<std::unique_ptr<RowCursor>> StatementReader::Scan(KeyRange range, ScanDirection direction,
                                                         ReadScope scope,
                                                         const LatestState* pinned_state) {
  ASSIGN_OR_RETURN(const Transaction* transaction, statement_.EnterTransaction());
  std::shared_ptr<const ReadView> view;
  std::shared_ptr<const SequencedPrefix> prefix;
  const uint64_t write_limit = pinned_state ? pinned_state->write_limit : GetWriteLimit(scope);
  const bool sees_reused_keys = scope != ReadScope::kLatest && transaction->HasReusedKeys();
  KeySet* recorded_reads = nullptr;
  if (scope == ReadScope::kLatest) {
    ASSIGN_OR_RETURN(view, pinned_state ? pinned_state->view : connection_.WaitForDependencies());
    if (LockedReads* locked_reads = transaction->GetLockedReads()) locked_reads->AddRange(range);
  } else {
    RETURN_IF_ERROR(TakeSnapshot());
    prefix = progress_.prefix;
    view = progress_.snapshot;
    statement_.progress_.has_revealed_read = true;
    if (transaction->GetReadWriteSet() && scope != ReadScope::kEstimate)
      recorded_reads = &transaction->GetReadWriteSet()->reads;
  }
  std::unique_ptr<WriteCursor> write_cursor;
  if (write_limit > 0)
    write_cursor = transaction->GetWriteSet().OpenCursor(range, direction, write_limit);
  return std::make_unique<MergedCursor>(waiter_, std::move(view), std::move(prefix),
                                        std::move(range), direction, std::move(write_cursor),
                                        recorded_reads, sees_reused_keys ? transaction : nullptr,
                                        connection_.GetNode().column_codec.load());
}

Result<LogIndex> StatementReader::GetCatalogVersion() {
  if (UsesLatestCatalog(statement_)) return connection_.GetLatestCatalogVersion();
  RETURN_IF_ERROR(TakeSnapshot());
  return progress_.snapshot->catalog_index;
}

Result<std::unique_ptr<RowCursor>> StatementReader::ScanCatalog(ReadScope scope,
                                                                LogIndex& version) {
  std::shared_ptr<const ReadView> view;
  if (scope == ReadScope::kLatest || UsesLatestCatalog(statement_)) {
    ASSIGN_OR_RETURN(view, connection_.GetPublishedView());
  } else {
    RETURN_IF_ERROR(TakeSnapshot());
    view = progress_.snapshot;
  }
  version = view->catalog_index;
  return std::make_unique<MergedCursor>(waiter_, std::move(view), nullptr,
                                        MakeKeyspaceRange(kCatalogKeyspace),
                                        ScanDirection::kForward, nullptr, nullptr);
}

Result<RemovalPosition> StatementReader::GetSnapshotPosition() {
  RETURN_IF_ERROR(TakeSnapshot());
  if (progress_.prefix) return progress_.prefix->GetRemovalPosition();
  return RemovalPosition{progress_.snapshot->applied_index};
}

RemovalPosition StatementReader::GetNewestKnownPosition() const {
  if (!connection_.IsOnPrimary()) return {};
  const PrimaryState& primary = connection_.GetPrimary();
  const LogIndex visible_index = primary.GetVisibleIndex();
  const LogIndex dependency_index = connection_.GetReplyBarrier().GetDependencyIndex();
  if (dependency_index <= visible_index) return {visible_index};
  // Further commits can still join that log entry.
  return {dependency_index, primary.pending_records.GetRemovalCount()};
}

}  // namespace tallydb

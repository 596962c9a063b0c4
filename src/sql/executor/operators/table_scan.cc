#include "base/fiber_read.h"
#include "base/test_thresholds.h"
#include "sql/catalog/relation_usage.h"
#include "sql/executor/key_ranges.h"
#include "sql/executor/operators/operators.h"
#include "sql/executor/operators/sequential_reader.h"
#include "sql/executor/table_layout.h"
#include "sql/planner/table_statistics.h"
#include "transaction/parallel_reads.h"

namespace tallydb::sql {
namespace {

class TableScan final : public BasicOperator<TableScanPlan> {
 public:
  TableScan(const PlanNode& node, Execution& execution)
      : BasicOperator(node, execution),
        source_(*node_.source),
        table_(*source_.table),
        access_(node_.access),
        columns_(evaluator_.GetSlots(source_.columns)),
        ranges_(access_, table_),
        usage_(GetThreadRelationUsage(access_.GetRelationId(table_))) {}

  Status Open() override {
    usage_->Add(UsageCounter::kScans);
    has_open_range_ = false;
    batch_size_ = next_batch_index_ = 0;
    has_read_disk_ = false;
    expected_lookup_count_ = 0;
    reversed_entries_.clear();
    if (!std::exchange(has_ended_, false))
      row_lookup_count_ = batched_lookup_count_ = 0;  // A LIMIT would waste the batches.
    StatementScope& statement = execution_.GetStatement();
    scope_ = GetReadScope(source_, statement);
    latest_state_.reset();
    if (scope_ == ReadScope::kLatest) {
      ASSIGN_OR_RETURN(latest_state_, execution_.GetTriggerQueue().PinScanState());
    }
    sees_reused_keys_ = scope_ != ReadScope::kLatest && statement.HasReusedKeys();
    is_in_sequential_range_ = false;
    // A serializable transaction would conflict with writes to the rows between its keys.
    can_read_sequentially_ = scope_ == ReadScope::kStatement && !sees_reused_keys_ &&
                             statement.GetIsolationLevel() != IsolationLevel::kSerializable;
    evaluator_.ResetArena(arena_);
    return ranges_.Evaluate(evaluator_);
  }

  void SetExpectedRowCount(uint64_t row_count) override {
    expected_lookup_count_ = row_lookup_count_ + row_count;
  }

  Result<bool> Next() override {
    while (true) {
      RETURN_IF_ERROR(execution_.CheckReadCost());
      if (next_batch_index_ == batch_size_ && ShouldFetchBatch() && batch_permit_.TryAcquire())
        RETURN_IF_ERROR(FetchBatch());
      if (next_batch_index_ < batch_size_) return ProduceBatchRow();
      ASSIGN_OR_RETURN(const bool has_entry, ReadNextEntry());
      has_ended_ = !has_entry;
      if (!has_entry) return false;
      ++unreported_row_count_;
      if (access_.index == nullptr) {
        ASSIGN_OR_RETURN(const bool is_superseded, IsSuperseded(entry_.key));
        RETURN_IF_ERROR(ProduceRow(entry_.key, entry_.payload, is_superseded));
        return true;
      }
      ASSIGN_OR_RETURN(const bool has_row, ProduceIndexedRow());
      if (has_row) return true;
    }
  }

  void Close() override {
    if (unreported_row_count_ > 0)
      usage_->Add(UsageCounter::kReadRows, std::exchange(unreported_row_count_, 0));
    cursor_.reset();
    latest_state_.reset();
    entry_reader_.Close();
    entry_arena_.Reset();
    row_reader_.Close();
    row_lookup_count_ = batched_lookup_count_ = 0;
    if (!batch_.empty()) batch_ = std::vector<PrefetchedRow>();
    batch_permit_.Release();
    ranges_.Clear();
    TrimBuffer(point_value_);
    TrimBuffer(row_value_);
    BasicOperator::Close();
  }

 private:
  static inline const size_t kUnbatchedLookupCount = SelectThreshold(96, 3);

  const LatestState* FindLatestState() const { return latest_state_ ? &*latest_state_ : nullptr; }

  void SetBytesSlot(SlotIndex slot, std::string_view bytes) {
    evaluator_.GetSlot(slot) = Value::MakeBytes(TypeId::kBytea, bytes);
  }

  // Returns true if the current entry is that of a snapshot row whose key the transaction has
  // reused.
  Result<bool> IsSuperseded(std::string_view row_key) {
    if (!sees_reused_keys_ || cursor_->IsOwnWrite()) return false;
    return execution_.GetStatement().IsKeyReused(row_key);
  }

  // Sets `value` to a view into `reader` or `buffer`.
  Result<bool> ReadValue(SequentialReader& reader, std::string_view key, ReadScope scope,
                         std::string& buffer, std::string_view& value) {
    if (can_read_sequentially_) {
      ASSIGN_OR_RETURN(const bool is_sequential, reader.TrySeek(key, kLookupCost));
      if (is_sequential) {
        const RowCursor* entry = reader.FindEntry();
        if (entry == nullptr || entry->GetKey() != key) return false;
        value = entry->GetValue();
        return true;
      }
    }
    execution_.AddReadCost(kLookupCost);
    Result<bool> is_found = execution_.GetStatement().Get(key, buffer, scope, FindLatestState());
    value = buffer;
    return is_found;
  }

  Result<bool> ReadNextPoint() {
    while (ranges_.Advance()) {
      RETURN_IF_ERROR(CheckInterrupts());
      entry_.key = ranges_.GetPrefix();
      ASSIGN_OR_RETURN(const bool is_found,
                       ReadValue(entry_reader_, entry_.key, scope_, point_value_, entry_.payload));
      if (is_found) return true;
    }
    return false;
  }

  Result<bool> ReadNextEntry() {
    return access_.is_point && !sees_reused_keys_ ? ReadNextPoint() : ReadNextInRange();
  }

  // True once the scan of a secondary index has looked up many scattered rows, or one on disk.
  bool ShouldFetchBatch() const {
    // The single lookups between batches let row_reader_ notice adjacent rows.
    constexpr size_t kLookupsBetweenBatches = 2;
    return (has_read_disk_ ||
            row_lookup_count_ >=
                std::max(kUnbatchedLookupCount, batched_lookup_count_ + kLookupsBetweenBatches)) &&
           can_read_sequentially_ && row_reader_.IsDeclining();
  }

  Status FetchBatch() {
    constexpr size_t kMaximumBatchSize = 1024;
    constexpr size_t kMinimumBatchSize = 8;
    has_read_disk_ = false;
    batch_.resize(std::min(expected_lookup_count_ > row_lookup_count_
                               ? expected_lookup_count_ - row_lookup_count_
                               : std::max(row_lookup_count_, kMinimumBatchSize),
                           kMaximumBatchSize));
    for (batch_size_ = next_batch_index_ = 0; batch_size_ < batch_.size(); ++batch_size_) {
      ASSIGN_OR_RETURN(const bool has_entry, ReadNextEntry());
      if (!has_entry) break;
      PrefetchedRow& row = batch_[batch_size_];
      RETURN_IF_ERROR(DecodeRowKey(table_, *access_.index, entry_.key, entry_.payload, row.key));
      row.is_found = false;
    }
    batched_lookup_count_ = row_lookup_count_ += batch_size_;
    row_reader_.SkipLookups(static_cast<int>(batch_size_));
    return execution_.GetStatement().GetReader().PrefetchRows(std::span(batch_).first(batch_size_));
  }

  Result<bool> ProduceBatchRow() {
    PrefetchedRow& row = batch_[next_batch_index_++];
    ++unreported_row_count_;
    execution_.AddReadCost(kLookupCost);
    RETURN_IF_ERROR(CheckInterrupts());
    TrimBuffer(row_value_);
    row_value_.swap(row.value);
    execution_.GetStatement().GetWaiter().RecordRowSize(row_value_.size());
    if (!row.is_found) {
      ASSIGN_OR_RETURN(const bool is_found, execution_.GetStatement().Get(row.key, row_value_));
      if (!is_found) return MakeDanglingEntryError(table_, *access_.index);
    }
    RETURN_IF_ERROR(ProduceRow(row.key, row_value_, /*is_superseded=*/false));
    return true;
  }

  // Sets entry_ and is_in_sequential_range_ from the position of entry_reader_.
  bool AcceptSequentialEntry() {
    const RowCursor* entry = entry_reader_.FindEntry();
    is_in_sequential_range_ = entry != nullptr && entry->GetKey() < sequential_range_end_;
    if (is_in_sequential_range_) entry_ = {entry->GetKey(), entry->GetValue()};
    return is_in_sequential_range_;
  }

  Result<bool> ReadNextInRange() {
    if (is_in_sequential_range_) {
      RETURN_IF_ERROR(entry_reader_.Advance());
      if (AcceptSequentialEntry()) return true;
    }
    while (true) {
      if (!reversed_entries_.empty()) {
        entry_ = reversed_entries_.back();
        reversed_entries_.pop_back();
        return true;
      }
      if (!has_open_range_) {
        if (!ranges_.Advance()) return false;
        RETURN_IF_ERROR(CheckInterrupts());
        KeyRange range = ranges_.GetRange();
        if (can_read_sequentially_ && !access_.is_backward) {
          ASSIGN_OR_RETURN(const bool is_sequential, entry_reader_.TrySeek(range.begin, kSeekCost));
          if (is_sequential) {
            sequential_range_end_ = std::move(range.end);
            if (AcceptSequentialEntry()) return true;
            continue;
          }
        } else if (can_read_sequentially_) {
          entry_arena_.Reset();
          ASSIGN_OR_RETURN(const bool is_read,
                           entry_reader_.TryReadRange(range, entry_arena_, reversed_entries_));
          if (is_read) continue;
        }
        execution_.AddReadCost(kSeekCost);
        RETURN_IF_ERROR(OpenRange(std::move(range)));
      }
      ASSIGN_OR_RETURN(const bool has_entry, cursor_->Advance());
      if (has_entry) {
        execution_.AddReadCost(1);
        entry_ = {cursor_->GetKey(), cursor_->GetValue()};
        return true;
      }
      has_open_range_ = false;
      if (!can_read_sequentially_) cursor_.reset();  // That records a serializable read.
    }
  }

  Status OpenRange(KeyRange range) {
    has_open_range_ = true;
    // The other scopes see more with each cursor.
    if (cursor_ != nullptr && scope_ == ReadScope::kStatement && cursor_->TryRestart(range))
      return {};
    cursor_.reset();
    const ScanDirection direction =
        access_.is_backward ? ScanDirection::kBackward : ScanDirection::kForward;
    ASSIGN_OR_RETURN(cursor_, execution_.GetStatement().Scan(std::move(range), direction, scope_,
                                                             FindLatestState()));
    return {};
  }

  Status ProduceRow(std::string_view key, std::string_view value, bool is_superseded) {
    if (source_.HasKeySlots()) {
      SetBytesSlot(source_.key_slot, key);
      SetBytesSlot(source_.row_slot, value);
      if (is_superseded) evaluator_.GetSlot(source_.row_slot) = {};  // It cannot be locked.
    }
    if (node_.decoded_column_count == 0) return {};
    return DecodeTableRow(table_, value, columns_.first(node_.decoded_column_count));
  }

  Result<bool> ProduceIndexedRow() {
    const Index& index = *access_.index;
    if (access_.is_covering) {
      arena_.Reset();
      if (node_.reads_index_columns)
        RETURN_IF_ERROR(DecodeIndexColumns(table_, index, entry_.key, arena_, columns_));
      if (!node_.reads_other_columns) return true;
    }
    RETURN_IF_ERROR(DecodeRowKey(table_, index, entry_.key, entry_.payload, row_key_));
    if (access_.is_covering) {
      RETURN_IF_ERROR(DecodeIndexColumns(table_, *table_.primary_key, row_key_, arena_, columns_));
      return true;
    }
    ASSIGN_OR_RETURN(const bool is_superseded, IsSuperseded(row_key_));
    ++row_lookup_count_;
    const uint64_t initial_disk_read_count = fiber_read_count;
    std::string_view value;
    ASSIGN_OR_RETURN(
        const bool is_found,
        ReadValue(row_reader_, row_key_, is_superseded ? ReadScope::kSnapshotOnly : scope_,
                  row_value_, value));
    if (!is_found) return MakeDanglingEntryError(table_, index);
    constexpr size_t kMaximumOverlappedRowSizeBytes = 16 << 10;
    has_read_disk_ = fiber_read_count != initial_disk_read_count &&
                     row_lookup_count_ < kUnbatchedLookupCount &&
                     value.size() <= kMaximumOverlappedRowSizeBytes;
    RETURN_IF_ERROR(ProduceRow(row_key_, value, is_superseded));
    return true;
  }

  const Source& source_;
  const Table& table_;
  const AccessPath& access_;
  ReadScope scope_ = ReadScope::kStatement;
  std::optional<LatestState> latest_state_;  // With kLatest: of every entry and row of one run.
  bool sees_reused_keys_ =
      false;  // A key can have two rows, so even a point is read with a cursor.
  const std::span<Value> columns_;
  KeyRanges ranges_;
  const std::shared_ptr<RelationUsage> usage_;
  uint64_t unreported_row_count_ = 0;
  std::unique_ptr<RowCursor> cursor_;
  bool has_open_range_ = false;  // Otherwise cursor_ is kept only for its reuse.
  bool can_read_sequentially_ = false;
  SequentialReader entry_reader_{execution_, access_.GetKeyspace(table_)};
  SequentialReader row_reader_{execution_,
                               table_.keyspace};  // For the entries of a secondary index.
  bool is_in_sequential_range_ = false;  // entry_reader_ replaces cursor_ for the current range.
  std::string sequential_range_end_;
  std::vector<Record>
      reversed_entries_;  // The rest of a backward range that entry_reader_ has read.
  Arena entry_arena_;
  Record entry_;  // The current row or index entry.
  std::string point_value_;
  std::string row_key_;
  std::string row_value_;
  size_t row_lookup_count_ = 0;       // Since the last run that has stopped early.
  size_t batched_lookup_count_ = 0;   // Its value after the last batch.
  size_t expected_lookup_count_ = 0;  // Its value at a LIMIT, or 0.
  bool has_read_disk_ = false;        // In the last single lookup.
  bool has_ended_ = false;
  std::vector<PrefetchedRow> batch_;  // Starts with the rows of the last `batch_size_` entries.
  PrefetchPermit batch_permit_;
  size_t batch_size_ = 0;
  size_t next_batch_index_ = 0;
};

}  // namespace

OperatorPointer CreateTableScan(const PlanNode& node, Execution& execution) {
  if (node.As<TableScanPlan>().source->table->IsPartitioned())
    return CreatePartitionScan(node, execution);
  if (!node.As<TableScanPlan>().access.token_conditions.empty())
    return CreateInvertedIndexScan(node, execution);

  return std::make_unique<TableScan>(node, execution);
}

}  // namespace tallydb::sql

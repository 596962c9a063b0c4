// The scan of a partitioned table: one table scan for each partition that can have matching rows.

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>

#include "sql/analyzer/write_rules.h"
#include "sql/catalog/transaction_catalog.h"
#include "sql/executor/key_ranges.h"
#include "sql/executor/operators/operators.h"
#include "sql/executor/partition_access.h"
#include "sql/executor/partition_predicates.h"
#include "sql/names/index_binding.h"

namespace tallydb::sql {
namespace {

class PartitionScan final : public BasicOperator<TableScanPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    CloseOpenInputs();
    StatementScope& statement = execution_.GetStatement();
    reads_snapshot_ = GetReadScope(source_, statement) != ReadScope::kLatest;
    // A list of partitions that is older than the snapshot could omit rows of that snapshot.
    if (reads_snapshot_) RETURN_IF_ERROR(statement.GetReader().TakeSnapshot());
    RETURN_IF_ERROR(source_.reads_latest ? SelectAndLockPartitions() : SelectPartitionIds());
    while (is_merged_ && !remaining_ids_.empty()) {
      RETURN_IF_ERROR(OpenNextInput());
      RETURN_IF_ERROR(QueueCurrentInput());
    }
    return {};
  }

  Result<bool> Next() override { return is_merged_ ? ReadSmallestRow() : ReadNextRow(); }

  void Close() override {
    CloseOpenInputs();
    if (inputs_.size() > kMaximumRetainedInputCount) inputs_.clear();
    ranges_.Clear();
    BasicOperator::Close();
  }

 private:
  static constexpr size_t kMaximumRetainedInputCount = 8;

  struct Input {
    std::shared_ptr<const Table> table;
    Source source;
    PlanNode plan;
    OperatorPointer scan;
    // The row that waits in the merge.
    std::string merge_key;
    std::vector<Value> slot_values;
  };

  // The snapshot of a STABLE function precedes its locks, so a READ COMMITTED statement reads the
  // definitions of its snapshot. Returns null if the current ones apply.
  Result<const Catalog*> FindSnapshotCatalog() {
    StatementScope& statement = execution_.GetStatement();
    if (!reads_snapshot_ || statement.GetIsolationLevel() != IsolationLevel::kReadCommitted)
      return nullptr;
    TransactionCatalog& catalog = *execution_.GetEnvironment().catalog;
    ASSIGN_OR_RETURN(const Catalog* old_catalog, catalog.FindOlderCatalog(statement));
    if (old_catalog == nullptr) return nullptr;
    for (const auto& [id, object] : catalog.GetChanges().objects) {
      for (const Table* table : {old_catalog->FindTable(id), catalog.Get()->FindTable(id)}) {
        if (table != nullptr && table->partition_bound.parent_id == table_.id) return nullptr;
      }
    }
    return old_catalog;
  }

  // For the queries of foreign keys, which LockScannedPartitions omits. DDL can move their rows to
  // another partition during the wait for a lock.
  Status SelectAndLockPartitions() {
    StatementScope& statement = execution_.GetStatement();
    while (true) {
      const LogIndex catalog_version = statement.GetConnection().GetLatestCatalogVersion();
      RETURN_IF_ERROR(SelectPartitionIds());
      for (const ObjectId id : remaining_ids_ | std::views::reverse)
        RETURN_IF_ERROR(statement.LockTable(id, lock_mode_));
      if (statement.GetConnection().GetLatestCatalogVersion() == catalog_version) return {};
      RETURN_IF_ERROR(statement.CheckInterrupts());
    }
  }

  // Sets remaining_ids_ and is_merged_.
  Status SelectPartitionIds() {
    evaluator_.ResetArena(arena_);
    RETURN_IF_ERROR(ranges_.Evaluate(evaluator_));
    ASSIGN_OR_RETURN(const PartitionSet* all, GetCurrentPartitions(execution_, table_.id));
    ASSIGN_OR_RETURN(const Catalog* old_catalog, FindSnapshotCatalog());
    if (old_catalog != nullptr) all = &old_catalog->GetPartitions(table_.id);
    bool has_gap = false;
    const std::vector<const Table*> partitions = ListOverlappingPartitions(*all, ranges_, &has_gap);
    RecordFuturePartitionReads(execution_.GetStatement(), table_.id, *all, has_gap,
                               reads_snapshot_);
    const bool needs_default = !partitions.empty() && partitions.back() == all->FindDefault();
    remaining_ids_.clear();
    for (const Table* partition : partitions) remaining_ids_.push_back(partition->id);
    const bool follows_bounds =
        !merge_keys_.empty() && !needs_default &&
        table_.partition_strategy == PartitionStrategy::kRange &&
        merge_keys_[0].value->IsSlot(source_.columns.begin + table_.partition_column_index);
    is_merged_ = !merge_keys_.empty() && !follows_bounds && remaining_ids_.size() > 1;
    if (!follows_bounds || !merge_keys_[0].order.is_descending)
      std::ranges::reverse(remaining_ids_);
    return {};
  }

  // Returns the definition to read, or null if the partition has been dropped or detached. A
  // locking scan then fails, because it cannot lock the rows of its snapshot.
  Result<const std::shared_ptr<const Table>*> LockAndFindPartition(ObjectId id) {
    StatementScope& statement = execution_.GetStatement();
    const bool needs_current_rows =
        source_.lock || statement.GetIsolationLevel() != IsolationLevel::kReadCommitted;
    ASSIGN_OR_RETURN(const Table* partition, LockPartition(execution_, table_, id, lock_mode_,
                                                           reads_snapshot_ && needs_current_rows));
    ASSIGN_OR_RETURN(const Catalog* old_catalog, FindSnapshotCatalog());
    if (old_catalog != nullptr && (partition != nullptr || !needs_current_rows) &&
        old_catalog->FindTable(id) != nullptr) {
      const std::shared_ptr<const Table>& old_partition = old_catalog->GetTables().at(id);
      const auto get_type_id = [](const Column& column) {
        return column.is_dropped ? TypeId::kUnknown : column.type.id;
      };
      if (std::ranges::equal(old_partition->columns, table_.columns, {}, get_type_id, get_type_id))
        return &old_partition;
      if (partition == nullptr) return MakePartitionChangedError(*old_partition);
    }
    if (partition == nullptr && source_.lock && reads_snapshot_) {
      return MakeError(
          StatusCode::kSerializationFailure,
          "could not serialize access due to concurrent removal of a partition of \"{}\"",
          table_.name);
    }
    if (partition == nullptr) return nullptr;
    TransactionCatalog& catalog = *execution_.GetEnvironment().catalog;
    if (reads_snapshot_) RETURN_IF_ERROR(catalog.CheckSnapshotCoversTable(statement, id));
    return &catalog.Get()->GetTables().at(id);
  }

  // Sets current_, which can stay null.
  Status OpenNextInput() {
    ASSIGN_OR_RETURN(const auto* table, LockAndFindPartition(remaining_ids_.back()));
    remaining_ids_.pop_back();
    if (table == nullptr) return {};
    const Table* partition = table->get();
    if (!inputs_.contains(partition)) {
      ASSIGN_OR_RETURN(auto input, CreateInput(*partition));
      input->table = *table;
      inputs_[partition] = std::move(input);
    }
    current_ = inputs_[partition].get();
    return current_->scan->Open();
  }

  // `index` can be that of the snapshot, but the scan computes its bounds with current functions.
  Result<bool> HasKeysOfReplacedFunction(const Table& partition, const Index& index) {
    ASSIGN_OR_RETURN(const Catalog* old_catalog, FindSnapshotCatalog());
    if (old_catalog == nullptr && !index.binding) return false;
    const Catalog& catalog = *execution_.GetEnvironment().catalog->Get();
    if (index.binding) return !MatchesBinding(catalog, partition, index);
    const Index* current_index = catalog.FindRelation(index.id).index;
    return (current_index == nullptr || current_index->keyspace != index.keyspace) &&
           !ListIndexRoutines(*old_catalog, index).empty();
  }

  Result<std::unique_ptr<Input>> CreateInput(const Table& partition) {
    auto input = std::make_unique<Input>();
    input->source = source_;
    input->source.table = &partition;
    TableScanPlan& plan = input->plan.payload.emplace<TableScanPlan>(node_);
    plan.source = &input->source;
    if (const Index*& index = plan.access.index) {
      index = partition.FindInheritedIndex(index->id);
      if (index == nullptr || (reads_snapshot_ && index->is_newer_than_snapshot))
        return MakePartitionChangedError(partition);
      ASSIGN_OR_RETURN(const bool has_outdated_keys, HasKeysOfReplacedFunction(partition, *index));
      if (has_outdated_keys) return MakePartitionChangedError(partition);
      if (index->keyspace == partition.keyspace) index = nullptr;  // It stores its rows by the key.
    } else if (table_.primary_key && !partition.primary_key) {
      return MakePartitionChangedError(partition);
    }
    input->scan = CreateTableScan(input->plan, execution_);
    return input;
  }

  // Closes current_, and sets it to null, after its last row.
  Result<bool> AdvanceCurrentInput() {
    if (current_ == nullptr) return false;
    ASSIGN_OR_RETURN(const bool has_row, current_->scan->Next());
    if (!has_row) std::exchange(current_, nullptr)->scan->Close();
    return has_row;
  }

  Result<bool> ReadNextRow() {
    while (true) {
      ASSIGN_OR_RETURN(const bool has_row, AdvanceCurrentInput());
      if (has_row || remaining_ids_.empty()) return has_row;
      RETURN_IF_ERROR(OpenNextInput());
    }
  }

  // Moves current_, with its next row, into the merge.
  Status QueueCurrentInput() {
    ASSIGN_OR_RETURN(const bool has_row, AdvanceCurrentInput());
    if (!has_row) return {};
    evaluator_.ResetArena(arena_);
    RETURN_IF_ERROR(execution_.EncodeKey(merge_keys_, current_->merge_key).GetStatus());
    current_->slot_values.clear();
    for (const SlotIndex slot : slots_) current_->slot_values.push_back(evaluator_.GetSlot(slot));
    merge_heap_.push_back(std::exchange(current_, nullptr));
    std::ranges::push_heap(merge_heap_, std::greater(), &Input::merge_key);
    return {};
  }

  Result<bool> ReadSmallestRow() {
    RETURN_IF_ERROR(QueueCurrentInput());
    if (merge_heap_.empty()) return false;
    std::ranges::pop_heap(merge_heap_, std::greater(), &Input::merge_key);
    current_ = merge_heap_.back();
    merge_heap_.pop_back();
    for (size_t i = 0; i < slots_.size(); ++i)
      evaluator_.GetSlot(slots_[i]) = current_->slot_values[i];
    return true;
  }

  void CloseOpenInputs() {
    if (current_ != nullptr) std::exchange(current_, nullptr)->scan->Close();
    for (const Input* input : merge_heap_) input->scan->Close();
    merge_heap_.clear();
  }

  std::vector<SlotIndex> ListWrittenSlots() const {
    std::vector<SlotIndex> slots;
    if (source_.HasKeySlots()) slots = {source_.key_slot, source_.row_slot};
    for (int i = 0; i < node_.decoded_column_count; ++i) slots.push_back(source_.columns.begin + i);
    return slots;
  }

  const Source& source_ = *node_.source;
  const Table& table_ = *source_.table;
  const TableLockMode lock_mode_ = GetPartitionLockMode(execution_.GetPlan().statement, source_);
  const std::vector<SortKey>& merge_keys_ = node_.partitions.merge_keys;
  const std::vector<SlotIndex> slots_ = ListWrittenSlots();
  KeyRanges ranges_{node_.partitions.pruning, table_};
  absl::flat_hash_map<const Table*, std::unique_ptr<Input>> inputs_;
  bool reads_snapshot_ = false;
  bool is_merged_ = false;
  std::vector<ObjectId> remaining_ids_;  // The last one is read next.
  Input* current_ = nullptr;
  std::vector<Input*> merge_heap_;
};

}  // namespace

OperatorPointer CreatePartitionScan(const PlanNode& node, Execution& execution) {
  return std::make_unique<PartitionScan>(node, execution);
}

}  // namespace tallydb::sql

#include "sql/executor/partition_access.h"

#include <algorithm>

#include "sql/analyzer/write_rules.h"
#include "sql/catalog/transaction_catalog.h"
#include "sql/executor/table_layout.h"
#include "transaction/errors.h"

namespace tallydb::sql {
namespace {

// Returns false after a wait, during which it holds only the first `retained_lock_count` table
// locks: DDL that has locked one partition can go on to lock another.
Result<bool> TryLockPartitions(Execution& execution, const TableScanPlan& scan,
                               size_t retained_lock_count) {
  StatementScope& statement = execution.GetStatement();
  Evaluator& evaluator = execution.GetEvaluator();
  evaluator.SetArena(evaluator.GetExecutionArena());
  KeyRanges ranges(scan.partitions.initial_pruning, *scan.source->table);
  // The scan reports any other error, if it runs.
  if (Status status = ranges.Evaluate(evaluator); IsInterrupt(status)) return status;
  ASSIGN_OR_RETURN(const PartitionSet* all,
                   GetCurrentPartitions(execution, scan.source->table->id));
  const TableLockMode mode = GetPartitionLockMode(execution.GetPlan().statement, *scan.source);
  for (const Table* partition : ListOverlappingPartitions(*all, ranges)) {
    const Status status = statement.LockTable(partition->id, mode, WaitPolicy::kSkipLocked);
    if (status.IsOk()) continue;
    if (status.GetCode() != StatusCode::kLockNotAvailable) return status;
    statement.ReleaseUnusedTableLocks(retained_lock_count);
    RETURN_IF_ERROR(statement.CheckInterrupts());
    RETURN_IF_ERROR(statement.LockTable(partition->id, mode));
    return false;
  }
  return true;
}

// A plan keeps the bodies of its SQL functions. Returns true if an index of `partition` can have
// been built with newer ones.
bool HasIndexWithNewerFunction(const AnalyzedStatement& statement, const Catalog& catalog,
                               const Table& partition) {
  if (statement.routine_calls.empty()) return false;
  const Catalog* planned_catalog = statement.routine_calls.front().catalog.get();
  if (planned_catalog == nullptr || planned_catalog == &catalog) return false;
  const auto is_new_function_index = [&](const Index& index) {
    const Index* planned_index = planned_catalog->FindRelation(index.id).index;
    return (planned_index == nullptr || planned_index->keyspace != index.keyspace) &&
           !ListIndexRoutines(catalog, index).empty();
  };
  if (std::ranges::none_of(partition.indexes, is_new_function_index)) return false;
  for (const auto& [id, planned_routine] : planned_catalog->GetRoutines()) {
    const Routine* routine = catalog.FindRoutine(id);
    if (routine != nullptr && planned_routine->language == RoutineLanguage::kSql &&
        !HaveEqualBehavior(*routine, *planned_routine))
      return true;
  }
  return false;
}

}  // namespace

TableLockMode GetPartitionLockMode(const AnalyzedStatement& statement, const Source& source) {
  if (!source.lock) return TableLockMode::kAccessShare;
  const bool is_written = std::ranges::any_of(statement.queries, [&](const Query& query) {
    return query.modification && query.modification->target == &source;
  });
  return is_written ? TableLockMode::kRowExclusive : TableLockMode::kRowShare;
}

Status LockScannedPartitions(Execution& execution) {
  const StatementScope& statement = execution.GetStatement();
  if (!statement.GetConnection().IsOnPrimary()) return {};
  const size_t retained_lock_count = statement.GetTableLockCount();
  const std::vector<const TableScanPlan*>& scans = execution.GetPlan().partitioned_scans;
  for (size_t index = 0; index < scans.size();) {
    ASSIGN_OR_RETURN(const bool is_locked,
                     TryLockPartitions(execution, *scans[index], retained_lock_count));
    index = is_locked ? index + 1 : 0;
  }
  return {};
}

Result<const PartitionSet*> GetCurrentPartitions(Execution& execution, ObjectId table_id) {
  TransactionCatalog& catalog = *execution.GetEnvironment().catalog;
  RETURN_IF_ERROR(catalog.RefreshForStatement(execution.GetStatement()));
  return &catalog.Get()->GetPartitions(table_id);
}

std::vector<const Table*> ListOverlappingPartitions(const PartitionSet& all, KeyRanges& ranges,
                                                    bool* has_gap) {
  std::vector<const Table*> partitions;
  bool needs_default = false;
  while (ranges.Advance()) {
    KeyRange keys = ranges.GetRange();
    keys.begin.erase(0, kKeyspacePrefixSizeBytes);
    keys.end.erase(0, kKeyspacePrefixSizeBytes);
    needs_default |= !all.AppendOverlapping(keys, partitions);
  }
  if (has_gap != nullptr) *has_gap = needs_default;
  if (needs_default && all.FindDefault() != nullptr) partitions.push_back(all.FindDefault());
  RemoveRepeatedPartitions(partitions);
  return partitions;
}

Result<const Table*> LockPartition(Execution& execution, const Table& parent, ObjectId partition_id,
                                   TableLockMode mode, bool reads_snapshot) {
  StatementScope& statement = execution.GetStatement();
  TransactionCatalog& catalog = *execution.GetEnvironment().catalog;
  RETURN_IF_ERROR(statement.LockTable(partition_id, mode));
  RETURN_IF_ERROR(catalog.RefreshForStatement(statement));
  if (reads_snapshot) RETURN_IF_ERROR(catalog.CheckSnapshotCoversTable(statement, partition_id));
  const Table* partition = catalog.Get()->FindTable(partition_id);
  if (partition == nullptr || partition->partition_bound.parent_id != parent.id) return nullptr;
  if (const Index* key = parent.FindPrimaryKey();
      key != nullptr && partition->FindInheritedIndex(key->id) == nullptr) {
    return MakeError(StatusCode::kFeatureNotSupported,
                     "cannot use partition \"{}\" before its primary key is attached to \"{}\"",
                     partition->name, key->name);
  }
  if (HasIndexWithNewerFunction(execution.GetPlan().statement, *catalog.Get(), *partition))
    return MakePartitionChangedError(*partition);
  return partition;
}

Status MakePartitionChangedError(const Table& partition) {
  return MakeError(StatusCode::kSerializationFailure,
                   "could not serialize access due to concurrent DDL on partition \"{}\"",
                   partition.name);
}

Status DecodeKeyedRow(Execution& execution, const Table& table, std::string_view key,
                      std::string_view bytes, std::span<Value> row) {
  if (!table.IsPartitioned()) return DecodeTableRow(table, bytes, row);
  const Catalog& catalog = *execution.GetEnvironment().catalog->Get();
  const Table* partition = catalog.GetPartitions(table.id).FindByKeyspace(GetKeyspace(key));
  if (partition == nullptr) return MakePartitionChangedError(table);
  return DecodeTableRow(*partition, bytes, row);
}

}  // namespace tallydb::sql

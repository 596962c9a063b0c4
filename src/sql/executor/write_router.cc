#include "sql/executor/write_router.h"

#include "sql/analyzer/write_rules.h"
#include "sql/catalog/transaction_catalog.h"
#include "sql/executor/constraint_checks.h"
#include "sql/executor/partition_access.h"

namespace tallydb::sql {

Result<WriteTarget*> WriteRouter::FindPartitionTarget(const Value& key) {
  const ObjectId parent_id = table_.IsPartition() ? table_.partition_bound.parent_id : table_.id;
  const bool reads_snapshot = execution_.GetStatement().GetIsolationLevel() != IsolationLevel::kReadCommitted;
  // The bounds can change during the wait for a lock.
  for (const Table* locked = nullptr;;) {
    ASSIGN_OR_RETURN(const PartitionSet* partitions, GetCurrentPartitions(execution_, parent_id));
    const Table* partition = partitions->FindByValue(key);
    if (partition != nullptr && partition->id == table_.id) return &named_target_;
    if (table_.IsPartition()) {
      return NameConstraint(MakeError(StatusCode::kCheckViolation, "new row for relation \"{}\" violates partition constraint", table_.name), table_, "");
    }
    if (partition == nullptr) {
      return NameConstraint(MakeError(StatusCode::kCheckViolation, "no partition of relation \"{}\" found for row", table_.name), table_, "");
    }
    if (partition == locked) return GetTarget(*partition);
    ASSIGN_OR_RETURN(locked, LockPartition(execution_, table_, partition->id, TableLockMode::kRowExclusive, reads_snapshot));
  }
}

Result<WriteTarget*> WriteRouter::GetTarget(const Table& partition) {
  if (const auto entry = partitions_.find(&partition); entry != partitions_.end()) return entry->second.target.get();
  WriteRules rules = *modification_.rules;
  if (!SharesWriteRules(table_, partition)) {
    const std::deque<WriteRules>& all_rules = execution_.GetPlan().statement.write_rules;
    const auto own_rules = std::ranges::find(all_rules, &partition, &WriteRules::table);
    if (own_rules == all_rules.end()) return MakePartitionChangedError(partition);
    rules = *own_rules;
  }
  rules.table = &partition;
  ConflictClause clause = modification_.on_conflict.value_or(ConflictClause());
  const std::vector<const Index*> parent_arbiters = std::exchange(clause.arbiters, partition.ListIndexes());
  std::erase_if(clause.arbiters, [&](const Index* index) {
    return !index->is_unique || (clause.has_target && std::ranges::count(parent_arbiters, index->inherited_id, &Index::id) == 0);
  });
  Partition& entry = partitions_[&partition];
  entry = {execution_.GetEnvironment().catalog->Get()->GetTables().at(partition.id),
           std::make_unique<WriteTarget>(execution_, modification_, std::move(rules), std::move(clause))};
  return entry.target.get();
}

void WriteRouter::TrimBuffers() {
  constexpr size_t kMaximumRetainedPartitionCount = 8;
  const auto trim = [](WriteTarget& target) {
    target.writer.TrimBuffers();
    target.conflicts.TrimBuffers();
  };
  trim(named_target_);
  if (partitions_.size() > kMaximumRetainedPartitionCount) partitions_.clear();
  for (auto& [table, partition] : partitions_) trim(*partition.target);
}

}  // namespace tallydb::sql

#include "sql/executor/writes/write_router.h"

#include "sql/catalog/transaction_catalog.h"
#include "sql/executor/partition_access.h"
#include "sql/executor/writes/constraint_checks.h"

namespace tallydb::sql {

namespace {

// Takes the expressions of `partition`, which can be newer than the plan, from the rules that were
// compiled for it or else from `parent_rules`.
Result<WriteRules> AssembleRules(const AnalyzedStatement& statement, const WriteRules& parent_rules,
                                 const Table& partition) {
  const auto own_rules = std::ranges::find(statement.write_rules, partition.id,
                                           [](const WriteRules& rules) { return rules.table->id; });
  const bool has_own_rules = own_rules != statement.write_rules.end();
  const WriteRules& source = has_own_rules ? *own_rules : parent_rules;
  const auto append_compiled = [&](const auto& part, const auto& source_parts, const auto& compiled,
                                   auto& output) {
    const auto entry = std::ranges::find(source_parts, has_own_rules ? part.id : part.inherited_id,
                                         [](const auto& other) { return other.id; });
    output.emplace_back();
    if (entry != source_parts.end()) output.back() = compiled[entry - source_parts.begin()];
    return entry != source_parts.end();
  };
  WriteRules rules{.table = &partition,
                   .row_slots = source.row_slots,
                   .generated_columns = source.generated_columns,
                   .is_published = source.is_published};
  for (const CheckConstraint& check : partition.checks) {
    if (!append_compiled(check, source.table->checks, source.checks, rules.checks))
      return MakePartitionChangedError(partition);
  }
  for (const Index& index : partition.indexes) {
    if (!append_compiled(index, source.table->indexes, source.indexes, rules.indexes) &&
        !index.is_unmaintained && (index.HasExpression() || !index.predicate.empty()))
      return MakePartitionChangedError(partition);
  }
  return rules;
}

}  // namespace

EscrowWriter* WriteTarget::FindEscrowWriter(const RowAccessPlan& plan, Execution& execution) {
  if (!std::exchange(has_matched_update_, true)) {
    // A partition has its own locking mode, constraints and indexes.
    auto update = plan.query->modification->target->table->IsPartitioned()
                      ? MatchCommutingUpdate(*plan.query, rules, plan.conditions)
                      : plan.commuting_update;
    if (update) escrow_writer_.emplace(plan, rules, std::move(update), execution);
  }
  return escrow_writer_ ? &*escrow_writer_ : nullptr;
}

Result<WriteTarget*> WriteRouter::FindPartitionTarget(const Value& key) {
  const ObjectId parent_id = table_.IsPartition() ? table_.partition_bound.parent_id : table_.id;
  const bool reads_snapshot =
      execution_.GetStatement().GetIsolationLevel() != IsolationLevel::kReadCommitted;
  // The bounds can change during the wait for a lock.
  for (const Table* locked = nullptr;;) {
    ASSIGN_OR_RETURN(const PartitionSet* partitions, GetCurrentPartitions(execution_, parent_id));
    const Table* partition = partitions->FindByValue(key);
    if (partition != nullptr && partition->id == table_.id) return &named_target_;
    if (table_.IsPartition()) {
      return NameConstraint(
          MakeError(StatusCode::kCheckViolation,
                    "new row for relation \"{}\" violates partition constraint", table_.name),
          table_, "");
    }
    if (partition == nullptr) {
      return NameConstraint(MakeError(StatusCode::kCheckViolation,
                                      "no partition of relation \"{}\" found for row", table_.name),
                            table_, "");
    }
    if (partition == locked) return GetTarget(*partition);
    ASSIGN_OR_RETURN(locked, LockPartition(execution_, table_, partition->id,
                                           TableLockMode::kRowExclusive, reads_snapshot));
  }
}

Result<WriteTarget*> WriteRouter::GetTarget(const Table& partition) {
  if (const auto entry = partitions_.find(&partition); entry != partitions_.end())
    return entry->second.target.get();
  ASSIGN_OR_RETURN(WriteRules rules,
                   AssembleRules(execution_.GetPlan().statement, *modification_.rules, partition));
  rules.is_published |= IsPublished(*execution_.GetEnvironment().catalog->Get(), partition);
  for (const ForeignKey& key : partition.foreign_keys) {
    if (key.inherited_id == kNoObjectId && modification_.command != CommandKind::kDelete &&
        std::ranges::count(modification_.known_foreign_key_ids, key.id) == 0)
      return MakePartitionChangedError(partition);
  }
  ConflictClause clause = modification_.on_conflict.value_or(ConflictClause());
  const std::vector<const Index*> parent_arbiters =
      std::exchange(clause.arbiters, partition.ListIndexes());
  std::erase_if(clause.arbiters, [&](const Index* index) {
    return !index->is_unique ||
           (clause.has_target &&
            (!index->is_valid ||
             std::ranges::count(parent_arbiters, index->inherited_id, &Index::id) == 0));
  });
  Partition& entry = partitions_[&partition];
  entry = {execution_.GetEnvironment().catalog->Get()->GetTables().at(partition.id),
           std::make_unique<WriteTarget>(execution_, modification_, std::move(rules),
                                         std::move(clause))};
  return entry.target.get();
}

Result<bool> WriteRouter::IsInBounds(const Table& table, RowView row) {
  if (!table.IsPartition()) return true;
  ASSIGN_OR_RETURN(const PartitionSet* partitions,
                   GetCurrentPartitions(execution_, table.partition_bound.parent_id));
  const Table* partition = partitions->FindByValue(row[table.partition_column_index]);
  return partition != nullptr && partition->id == table.id;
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

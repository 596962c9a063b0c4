#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "sql/executor/writes/conflict_finder.h"
#include "sql/executor/writes/escrow_writer.h"
#include "sql/executor/writes/table_writer.h"

namespace tallydb::sql {

// The objects that write one table or partition.
struct WriteTarget {
  WriteTarget(Execution& execution, const Modification& modification, WriteRules table_rules,
              ConflictClause clause)
      : rules(std::move(table_rules)),
        writer(execution, rules, modification.triggers, modification.assignments),
        conflicts(execution, *rules.table, std::move(clause), writer,
                  HasBeforeRowTriggers(modification)) {}
  WriteTarget(const WriteTarget&) = delete;

  // Returns null if updates of this table need the exclusive lock. `plan` must have a
  // commuting_update, and be the same in each call.
  EscrowWriter* FindEscrowWriter(const RowAccessPlan& plan, Execution& execution);

  const WriteRules rules;
  TableWriter writer;
  ConflictFinder conflicts;

 private:
  bool has_matched_update_ = false;
  std::optional<EscrowWriter> escrow_writer_;
};

// Selects the table that stores each row of a modification.
class WriteRouter {
 public:
  WriteRouter(Execution& execution, const Modification& modification)
      : execution_(execution),
        modification_(modification),
        table_(*modification.target->table),
        named_target_(execution, modification, *modification.rules,
                      modification.on_conflict.value_or(ConflictClause())) {}

  // That of the table that the statement names.
  WriteTarget& GetNamedTarget() { return named_target_; }
  // Locks the partition of `row`. Fails with kCheckViolation if there is none, or if the statement
  // names another partition.
  Result<WriteTarget*> FindTarget(RowView row) {
    if (table_.partition_column_index < 0) [[likely]]
      return &named_target_;
    return FindPartitionTarget(row[table_.partition_column_index]);
  }
  // Returns false if `table` is a partition that cannot store `row`.
  Result<bool> IsInBounds(const Table& table, RowView row);
  void TrimBuffers();

 private:
  struct Partition {
    std::shared_ptr<const Table> table;
    std::unique_ptr<WriteTarget> target;
  };

  Result<WriteTarget*> FindPartitionTarget(const Value& key);
  Result<WriteTarget*> GetTarget(const Table& partition);

  Execution& execution_;
  const Modification& modification_;
  const Table& table_;
  WriteTarget named_target_;
  absl::flat_hash_map<const Table*, Partition> partitions_;
};

}  // namespace tallydb::sql

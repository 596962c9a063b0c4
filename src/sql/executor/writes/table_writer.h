#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/catalog/relation_usage.h"
#include "sql/executor/execution.h"
#include "sql/executor/table_layout.h"
#include "sql/executor/writes/change_recorder.h"

namespace tallydb::sql {

// Writes the rows of one table with their index entries, enforces its unique indexes, and queues
// its foreign key triggers. The caller checks new rows with CompleteAndCheckRow, and selects the
// arena of the evaluator.
class TableWriter {
 public:
  // Update changes only the columns of `assignments`.
  TableWriter(Execution& execution, const WriteRules& rules,
              std::span<const ReferentialTrigger* const> triggers = {},
              std::span<const Assignment> assignments = {});

  Status Insert(RowView row);
  // AssignsKey and ChangesKey refer to the columns of ListKeyColumns. A trigger can change one that
  // the statement does not assign.
  bool AssignsKey() const { return assigns_key_; }
  bool ChangesKey(RowView old_row, RowView new_row) const {
    return !assigned_key_columns_.empty() &&
           !HaveIdenticalColumns(old_row, new_row, assigned_key_columns_);
  }
  // Raises the lock that the transaction has on the row `key` to a write lock in `mode`.
  Status LockForWrite(std::string_view key, RowLockMode mode);
  // These require the lock of the row `key`: kUpdate, or kNoKeyUpdate unless ChangesKey holds.
  Status Update(std::string_view key, RowView old_row, RowView new_row);
  Status Delete(std::string_view key, RowView row);
  // Returns the new key of the row `old_key`. Call directly after its Update.
  std::string_view GetUpdatedKey(std::string_view old_key) const {
    return assigns_primary_key_ ? std::string_view(key_) : old_key;
  }

  // The two steps of an update that moves a row to the partition `destination`, whose writer takes
  // the second. Only that step queues the events of foreign keys.
  Status DeleteMovedRow(std::string_view key, RowView row, const Table& destination);
  Status InsertMovedRow(RowView old_row, RowView new_row);
  // Returns the new key of that row. Call directly after InsertMovedRow.
  std::string_view GetMovedKey() const { return key_; }

  // Returns the primary key of `row`, or a new generated key. Valid until the next write.
  Result<std::string_view> ComputeRowKey(RowView row);
  // Calls `visit` for each entry of `row` in `index`, a secondary index of the table.
  Status VisitEntries(const Index& index, RowView row, std::string_view row_key,
                      absl::FunctionRef<Status(const IndexEntry&)> visit);
  // Computes the only such entry. Requires an index that is not inverted.
  Status ComputeEntry(const Index& index, RowView row, std::string_view row_key, IndexEntry& entry);
  // Sets `key` to the key of `row` in the unique secondary `index`. Returns false if the row cannot
  // conflict with another.
  Result<bool> ComputeUniqueKey(const Index& index, RowView row, std::string& key);
  // Returns FormatIndexKey for `row`, whose entry in `index` was the last to be computed.
  std::string DescribeKey(const Index& index, RowView row, std::string_view suffix) const;

  // Returns false if a unique index has another entry with the same key.
  Result<bool> InsertEntry(const Index& index, const IndexEntry& entry);

  void TrimBuffers();

 private:
  // Sets key_values_. Returns false if the partial `index` has no entry for `row`.
  Result<bool> EvaluateIndex(const Index& index, RowView row, bool is_old_row = false);
  Result<bool> EvaluateIndexExpressions(const IndexExpressions& expressions, RowView row);
  // Writes only the entries that differ. Either row can be empty.
  Status ReplaceTokenEntries(const Index& index, std::string_view row_key, RowView old_row,
                             RowView new_row);

  // Call before a test for a duplicate in `index`.
  Status VerifyIndexIfOutdated(const Index& index);

  Status AssignKey(RowView row);  // Sets key_.
  // As Update, for a row whose new primary key is in key_.
  Status UpdatePrimaryKey(std::string_view key, RowView old_row, RowView new_row);

  Result<bool> InsertRow();  // Writes key_ and value_. Returns false for a duplicate.
  Status InsertRowAndEntries(RowView row);
  Status DeleteRowAndEntries(std::string_view key, RowView row);
  Status InsertRowEntry(const Index& index, std::string_view row_key, RowView row);
  Status DeleteEntry(const Index& index, const IndexEntry& entry);
  // Waits for the writer of the row that has the key of new_entry_, and returns whether a row has
  // that key afterwards.
  Result<bool> IsDuplicateFinal(const Index& index);
  // IsEntryStale and DeleteEntryIfStale concern an invalid unique index whose entry with the key of
  // new_entry_ is `stored_value`. The first requires that locked_value_ is the row to which that
  // refers.
  Result<bool> IsEntryStale(const Index& index, std::string_view stored_value,
                            std::string_view row_key);
  Status DeleteEntryIfStale(const Index& index, std::string_view stored_value,
                            std::string_view row_key);
  Status MakeDuplicateError(const Index& index, RowView row);
  // `new_row` is empty for a delete. `is_own_row` is true if the
  // transaction has written the old version.
  Status QueueTriggers(std::string_view key, RowView old_row, RowView new_row,
                       bool is_own_row = false);

  Execution& execution_;
  const WriteRules& rules_;
  const Table& table_;
  const std::shared_ptr<RelationUsage> usage_ = GetThreadRelationUsage(table_.id);
  ChangeRecorder change_recorder_{execution_, rules_};
  std::vector<const ReferentialTrigger*> triggers_;
  bool assigns_primary_key_ = false;
  bool assigns_key_ = false;
  std::vector<int> assigned_key_columns_;
  std::vector<const Index*> updated_indexes_;  // Those whose entry an update can change.
  std::vector<const Index*> checked_indexes_;  // Those that have passed CheckBindingAllowsWrite.
  std::string key_;
  std::string value_;
  std::string locked_value_;
  std::vector<Value> key_values_;  // The results of IndexExpressions::keys.

  IndexEntry old_entry_;
  IndexEntry new_entry_;
};

// True if `trigger` checks a foreign key that only a partition other than `table` has.
inline bool BelongsToOtherPartition(const ReferentialTrigger& trigger, const Table& table) {
  return trigger.IsOnChild() && trigger.child_table->IsPartition() &&
         trigger.child_table->id != table.id;
}

}  // namespace tallydb::sql

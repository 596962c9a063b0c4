#pragma once

#include "sql/executor/writes/table_writer.h"

namespace tallydb::sql {

// Finds the row with which INSERT ... ON CONFLICT conflicts. It holds no lock while it waits.
class ConflictFinder {
 public:
  ConflictFinder(Execution& execution, const Table& table, ConflictClause clause,
                 TableWriter& writer, bool is_lock_only)
      : execution_(execution),
        clause_(std::move(clause)),
        table_(table),
        writer_(writer),
        is_lock_only_(is_lock_only) {}

  // Returns true if a row conflicts; for DO UPDATE it is then locked, and in `conflicting_row`.
  // Otherwise the keys of the arbiters stay locked, so that the insert cannot conflict on them.
  Result<bool> FindConflict(RowView inserted_row, std::span<Value> conflicting_row);
  // Of the conflicting row.
  std::string_view GetRowKey() const { return row_key_; }

  void TrimBuffers() { TrimBuffer(value_); }

 private:
  enum class Finding : uint8_t { kNoEntry, kAbsentKeyLocked, kConflict, kRetry };

  Result<Finding> SearchArbiter(const Index& index, RowView inserted_row,
                                std::span<Value> conflicting_row, WaitPolicy wait_policy);
  // Locks the entry of an invalid index that wrongly refers to `row_key_`. The insert replaces it.
  Result<Finding> LockStaleEntry(const Index& index, WaitPolicy wait_policy, std::span<Value> row);
  // Reads the row `row_key_`, and locks it for DO UPDATE.
  Result<Finding> ReadRow(bool locks_absent_key, WaitPolicy wait_policy, std::span<Value> row);

  Execution& execution_;
  const ConflictClause clause_;
  const Table& table_;
  TableWriter& writer_;
  const bool is_lock_only_;
  IndexEntry inserted_entry_;
  IndexEntry conflicting_entry_;
  std::string row_key_;
  std::string value_;
  int mismatch_count_ = 0;  // Index entries whose row was absent or had another key.
  LockedRowState row_state_ = LockedRowState::kAbsent;
};

Status MakeRepeatedUpsertError();

}  // namespace tallydb::sql

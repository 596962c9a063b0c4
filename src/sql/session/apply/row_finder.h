#pragma once

#include "sql/executor/table_layout.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

// Returns the best index of `table` whose columns are all among `column_indexes`, or null. The
// primary key is best, and then a unique index.
const Index* FindLookupIndex(const Table& table, std::span<const int> column_indexes);

// Finds the local row of a table or partition that has the identity of a source row.
class RowFinder {
 public:
  RowFinder(const Table& table, std::vector<int> identity_indexes);

  // Locks a row that equals `identity` in a unique index or else in every identity column. Returns
  // false if there is none.
  Result<bool> LockRow(StatementScope& statement, RowView identity, const RowLockRequest& request);
  // Both are valid until the next LockRow.
  std::string_view GetKey() const { return key_; }
  RowView GetRow() const { return row_; }

 private:
  Result<bool> LockKey(StatementScope& statement, const RowLockRequest& request);

  const Table& table_;
  const std::vector<int> identity_indexes_;
  const Index* const index_;
  const bool has_primary_key_lookup_;
  std::string key_;
  std::string value_;
  std::vector<Value> row_;
};

}  // namespace tallydb::sql

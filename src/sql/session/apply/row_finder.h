#pragma once

#include <absl/functional/function_ref.h>

#include "sql/executor/table_layout.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

// Returns the best index of `table` whose columns are all among `column_indexes`, or null. The
// primary key is best, and then a unique index.
const Index* FindLookupIndex(const Table& table, std::span<const int> column_indexes);

// True if the source would send the same text for each of the columns `column_indexes`. So 1.0 and
// 1.00 differ, but two NaNs do not.
bool HaveEqualText(RowView left, RowView right, std::span<const int> column_indexes);

// Finds the local row of a table or partition that has the identity of a source row: it has the
// same key in a unique index or, without one, the same text in every identity column.
class RowFinder {
 public:
  // `table` must outlive the finder.
  RowFinder(const Table& table, std::vector<int> identity_indexes);

  // Locks such a row in one of the tables of `finders`, and returns its finder. Returns null only
  // if there was a moment at which none of them had the row. Fails with kCardinalityViolation if
  // two such rows differ in `other_indexes`.
  static Result<RowFinder*> LockRow(StatementScope& statement, std::span<RowFinder* const> finders,
                                    RowView identity, std::span<const int> other_indexes,
                                    RowLockRequest request);

  const Table& GetTable() const { return table_; }
  // These are valid until the next LockRow.
  std::string_view GetKey() const { return key_; }
  RowView GetRow() const { return row_; }
  size_t GetRowSizeBytes() const { return value_.size(); }

 private:
  // Sets index_key_ and has_unique_key_.
  void EncodeIdentity(RowView identity);
  // Sets key_ and row_ to each row that has `identity` in `state`, until `visit` returns false.
  Status VisitMatches(StatementScope& statement, RowView identity, const LatestState& state,
                      absl::FunctionRef<bool()> visit);
  // Locks key_, and reads its newest version. Returns false if there is none.
  Result<bool> LockKey(StatementScope& statement, const RowLockRequest& request);
  // Tests row_. Requires EncodeIdentity.
  bool HasIdentity(RowView identity) const;

  const Table& table_;
  const std::vector<int> identity_indexes_;
  const Index* const index_;
  const bool has_primary_key_lookup_;
  std::string index_key_;
  bool has_unique_key_ = false;
  std::string key_;
  std::string value_;
  std::vector<Value> row_;
};

}  // namespace tallydb::sql

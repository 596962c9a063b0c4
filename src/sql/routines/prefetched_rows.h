#pragma once

#include <optional>

#include "sql/routines/stored_rows.h"

namespace tallydb::sql {

// Reads `source` in the batches of a FOR loop in PostgreSQL. A locking query skips a row that the
// loop's body has updated before the row's batch was read, and a batch uses the settings of that
// time, so the batch sizes affect the result.
class PrefetchedRows {
 public:
  PrefetchedRows(const ExecutionEnvironment& environment, RowSource& source)
      : environment_(environment), source_(source) {}

  Result<bool> FetchRow(std::span<const Value>& row) {
    if (batch_) {
      ASSIGN_OR_RETURN(const bool has_row, batch_->FetchRow(row));
      if (has_row || !has_more_rows_) return has_row;
    }
    const uint64_t row_count = batch_ ? kLaterBatchRowCount : kFirstBatchRowCount;
    batch_.emplace(environment_, source_.GetRowType());
    while (has_more_rows_ && batch_->GetRowCount() < row_count) {
      ASSIGN_OR_RETURN(has_more_rows_, source_.FetchRow(row));
      if (has_more_rows_) RETURN_IF_ERROR(batch_->AppendRow(row));
    }
    return batch_->FetchRow(row);
  }

 private:
  static constexpr uint64_t kFirstBatchRowCount = 10;
  static constexpr uint64_t kLaterBatchRowCount = 50;

  const ExecutionEnvironment environment_;
  RowSource& source_;
  std::optional<StoredRows> batch_;
  bool has_more_rows_ = true;
};

}  // namespace tallydb::sql

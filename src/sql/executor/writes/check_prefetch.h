#pragma once

// The keys that uniqueness and foreign key checks will look up, so that their disk reads overlap.
// A missing or wrong key costs only time.

#include "sql/executor/records/record_store.h"
#include "sql/executor/table_layout.h"
#include "sql/tree/query.h"
#include "transaction/key_prefetcher.h"

namespace tallydb::sql {

// Omits the indexes whose keys need the evaluation of an expression.
void AddUniqueKeys(const Table& table, RowView row, KeyPrefetcher& prefetcher);

// Returns true if the INSERT `query` can compute further rows before it writes the current one.
bool CanComputeRowsAhead(const AnalyzedStatement& statement, const Query& query);

// The next rows of an INSERT, and the end or the error that follows them.
class InsertedRowBatch {
 public:
  // `compute_row` sets `row`, or returns false at the end. Adds the unique keys of the rows.
  InsertedRowBatch(const Table& table, RowView row, absl::FunctionRef<Result<bool>()> compute_row,
                   KeyPrefetcher& prefetcher);

  // True if every row was read, and `compute_row` can have more.
  bool IsExhausted() const {
    return next_row_index_ == rows_.size() && last_result_.IsOk() && *last_result_;
  }
  // Returns what `compute_row` has returned. The values of `row` refer to this object.
  Result<bool> ReadNextRow(std::span<Value> row);

 private:
  std::vector<std::string> rows_;
  size_t next_row_index_ = 0;
  Result<bool> last_result_ = true;
};

// Reads the events of a TriggerQueue ahead of their checks.
class ParentKeyReader {
 public:
  ParentKeyReader(const AnalyzedStatement& statement, const RecordStore& events)
      : statement_(statement), reader_(events) {}

  // Adds the parent keys of one batch, which starts at the event with `event_index`, unless an
  // earlier batch has included that event.
  Status AddParentKeys(size_t event_index, KeyPrefetcher& prefetcher);

 private:
  const AnalyzedStatement& statement_;
  RecordStore::Reader reader_;
  size_t read_event_count_ = 0;
};

}  // namespace tallydb::sql

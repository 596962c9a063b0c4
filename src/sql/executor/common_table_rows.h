#pragma once

#include <memory>
#include <optional>
#include <string>

#include "sql/executor/records/record_store.h"
#include "sql/tree/query.h"

namespace tallydb::sql {

class Execution;
class Operator;

// The rows of a WITH query. As in PostgreSQL, a row is computed when the first reader needs it, so
// the query neither locks nor fails on the rows after a LIMIT.
class CommonTableRows {
 public:
  class Reader {
   public:
    // Moves before the first row for the current values of the query's outer slots.
    void Open(CommonTableRows& rows);
    // Returns false at the end. `payload` is the encoded row, and is valid until the next call.
    Result<bool> ReadNext(std::string_view& payload);
    void Close();

   private:
    CommonTableRows* rows_ = nullptr;
    uint64_t run_number_ = 0;
    uint64_t read_count_ = 0;
    std::optional<RecordStore::GrowingReader> reader_;
  };

  CommonTableRows(Execution& execution, const CommonTable& table);

  // Computes the remaining rows of a data-modifying query, and discards them.
  Status RunToEnd();

 private:
  void StartIfOuterValuesChanged();
  Status ComputeRow(bool should_store);

  Execution& execution_;
  const Query& query_;
  RecordStore store_;
  uint64_t stored_count_ = 0;
  uint64_t run_number_ = 0;
  std::optional<std::string> outer_values_;
  std::vector<Value> saved_outer_values_;
  Operator* root_ = nullptr;  // Null until the first row of a run is needed.
  bool is_complete_ = false;
  std::string payload_;
};

}  // namespace tallydb::sql

#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/executor/records/record_store.h"
#include "sql/functions/function.h"
#include "sql/routines/routine_host.h"

namespace tallydb::sql {

// Rows in memory or, beyond its budget, in a spill file. Every append precedes the first read.
class StoredRows final : public RowSource, public RowGenerator {
 public:
  explicit StoredRows(const ExecutionEnvironment& environment, Type row_type = {})
      : environment_(environment), row_type_(std::move(row_type)) {}

  Status AppendRow(std::span<const Value> row);
  // Takes the row type and the remaining rows of `source`.
  Status CopyFrom(RowSource& source);

  Kind GetKind() const override { return Kind::kUtility; }
  bool ReturnsRows() const override { return row_type_.id == TypeId::kRecord; }
  const Type& GetRowType() const override { return row_type_; }
  Result<bool> FetchRow(std::span<const Value>& row) override;
  uint64_t GetRowCount() const override { return row_count_; }

  Result<bool> GenerateRow(EvaluationContext& context, std::span<Value> row) override;

 private:
  Result<bool> ReadRow(std::span<Value> row);

  const ExecutionEnvironment environment_;  // Only for its budget and spill directory.
  Type row_type_;
  RecordStore store_{environment_};
  RecordStore::Reader reader_{store_};
  std::string payload_;
  std::vector<Value> row_;
  uint64_t row_count_ = 0;
};

}  // namespace tallydb::sql

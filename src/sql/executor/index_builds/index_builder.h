#pragma once

#include <optional>
#include <vector>

#include "sql/catalog/command_progress.h"
#include "sql/executor/internal_statement.h"
#include "sql/executor/writes/table_writer.h"
#include "transaction/writes/sorted_load.h"

namespace tallydb::sql {

// Returns what is needed to decode the rows of `table` and to compute their entries in `index`.
Table CopyWithOnlyIndex(const Table& table, const Index& index);

// Computes the entries of one secondary index from stored rows. The caller holds the table locks.
class IndexBuilder {
 public:
  // `table` need not be in `catalog`, which outlives the builder.
  IndexBuilder(const Catalog& catalog, const Table& table, const Index& index);
  // Call once, before the other methods.
  Status Start(const ExecutionEnvironment& environment);

  const Table& GetTable() const { return table_; }
  const Index& GetIndex() const { return table_.indexes[0]; }
  StatementScope& GetStatement() { return statement_.GetExecution().GetStatement(); }
  Evaluator& GetEvaluator() { return statement_.GetExecution().GetEvaluator(); }
  bool ReadsColumn(int column_index) const;

  // Fills the empty keyspace of the index from the rows of `scope`. Fails with 23505 on a
  // duplicate.
  Status LoadEntries(ReadScope scope, CommandProgress& progress);
  Result<std::vector<IndexEntry>> ListEntries(std::string_view row_key,
                                              std::string_view stored_row);
  // The same for the row of `snapshot`, which can be absent.
  Result<std::vector<IndexEntry>> ReadEntries(const EngineSnapshot& snapshot,
                                              std::string_view row_key);
  // Returns 23505 for the row of the last ReadEntries.
  Status MakeDuplicateError() const;

 private:
  Status VisitEntries(std::string_view row_key, std::string_view stored_row,
                      absl::FunctionRef<Status(const IndexEntry&)> visit);

  InternalStatement statement_;
  Table table_;  // Has only the index that is built.
  const WriteRules* rules_ = nullptr;
  std::optional<TableWriter> writer_;
  std::string stored_row_;
  std::vector<Value> row_;
};

size_t SumKeyHashes(std::span<const IndexEntry> entries);
// True if the sums of the hashes of the stored and the computed keys are equal.
Result<bool> CompareCommittedKeys(IndexBuilder& builder, const LatestState& state);

// Finishes the load of a keyspace of `table`, the table of `writer`. Fails with 23505 on a
// duplicate. For an index, the rows must be readable.
Status FinishSortedLoad(SortedLoad& load, const Table& table, TableWriter& writer,
                        StatementScope& statement, ReadScope scope = ReadScope::kLatest);

}  // namespace tallydb::sql

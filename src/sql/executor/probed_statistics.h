#pragma once

#include <map>
#include <string>

#include "sql/planner/table_statistics.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

// Derives statistics from the first entries of key ranges in a statement's snapshot, and from the
// engine's estimate of their sizes. Nothing is stored, so they are current on every node.
class ProbedStatistics final : public TableStatistics {
 public:
  explicit ProbedStatistics(StatementScope& statement) : statement_(statement) {}

  ScanSize MeasureScan(const Table& table, const AccessPath& path, Evaluator& evaluator) override;
  double EstimateEntriesPerKey(KeyspaceId keyspace, size_t column_count) override;
  const std::vector<Row>& GetSampleRows(const Table& table) override;
  bool IsReliable() const override { return status_.IsOk() && !has_unmeasured_writes_; }

  bool IsSmall(const Table& table);
  // The first error of a read, which can be the cancellation of the statement.
  const Status& GetStatus() const { return status_; }

 private:
  using EntryVisitor = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

  struct Probe {
    size_t entry_count = 0;
    double entry_size_bytes = 0;  // See EngineSnapshot::EstimateRowCount.
  };

  // Visits at most kProbeSize entries.
  Probe ReadEntries(const KeyRange& range, ScanDirection direction, EntryVisitor visit);
  double EstimateEntryCount(const KeyRange& range, double entry_size_bytes);
  // `index` is null for the keyspace of the rows.
  ScanSize MeasureRange(const Table& table, const Index* index, const KeyRange& range);
  // Removes the first groups of equal leading values from `range`, and appends their sizes.
  void MeasureGroups(KeyRange& range, ScanDirection direction, size_t column_count,
                     std::vector<double>& sizes);

  StatementScope& statement_;
  Status status_;
  bool has_unmeasured_writes_ = false;  // The engine does not know the transaction's own rows.
  Arena arena_;
  std::map<std::pair<std::string, std::string>, ScanSize> range_sizes_;
  std::map<KeyspaceId, double> row_sizes_bytes_;
  std::map<std::pair<KeyspaceId, size_t>, double> entries_per_key_;
  std::map<KeyspaceId, std::vector<Row>> samples_;
};

}  // namespace tallydb::sql

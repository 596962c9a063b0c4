#pragma once

#include <map>
#include <string>

#include "sql/executor/statistics_cache.h"
#include "sql/executor/stored_estimates.h"
#include "sql/planner/table_statistics.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

// Derives statistics from the first entries of key ranges in a statement's snapshot, and from the
// engine's estimate of their sizes. Without StoredEstimates, they are at most a second old on
// every node.
class ProbedStatistics final : public TableStatistics {
 public:
  // With `stored_estimates`, each measurement repeats the result that is stored there, and is
  // reliable however much the transaction has written.
  ProbedStatistics(StatementScope& statement, std::shared_ptr<const Catalog> catalog,
                   StoredEstimates* stored_estimates = nullptr);

  void RestrictPartitions(const Table& table, const AccessPath& pruning,
                          Evaluator& evaluator) override;

  ScanSize MeasureScan(const Table& table, const AccessPath& path, Evaluator& evaluator) override;
  double EstimateEntriesPerKey(const Table& table, const Index* index,
                               size_t column_count) override;
  const std::vector<Row>& GetSampleRows(const Table& table) override;
  bool IsReliable() const override {
    return status_.IsOk() && (!has_unmeasured_writes_ || stored_estimates_ != nullptr);
  }

  bool IsSmall(const Table& table);
  // The first error of a read, which can be the cancellation of the statement.
  const Status& GetStatus() const { return status_; }

 private:
  using EntryVisitor = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

  struct Probe {
    size_t entry_count = 0;
    double entry_size_bytes = 0;  // See EngineSnapshot::EstimateRowCount.
    size_t own_write_count = 0;
  };

  struct PartitionSample {
    std::vector<std::pair<const Table*, double>> members;  // Each with the factor of its counts.
    double partition_count = 0;
  };

  // Selects a few of `partitions`, each with a probability in proportion to its size.
  PartitionSample SamplePartitions(const std::vector<const Table*>& partitions);
  const PartitionSample& GetPartitionSample(const Table& table);
  ScanSize MeasurePartitions(const Table& table, const AccessPath& path, Evaluator& evaluator);
  // Visits at most kProbeSize entries.
  Probe ReadEntries(const KeyRange& range, ScanDirection direction, EntryVisitor visit);
  double EstimateEntryCount(const KeyRange& range, double entry_size_bytes);
  // `index` is null for the keyspace of the rows.
  ScanSize MeasureRange(const Table& table, const Index* index, const KeyRange& range);
  ScanSize MeasureStoredRange(const Table& table, const Index* index, const KeyRange& range);
  ScanSize MeasureCurrentRange(const Table& table, const Index* index, const KeyRange& range);
  // Returns the result of `measure`, or its stored result for `key`, which is at least 1.
  double MeasureCount(uint64_t key, absl::FunctionRef<double()> measure);
  double MeasureEntriesPerKey(const Table& table, KeyspaceId keyspace, size_t column_count);
  ScanSize ProbeRange(const Table& table, const Index* index, const KeyRange& range);
  // Returns a key that divides the rows of `range` about evenly.
  std::string FindMiddleKey(const KeyRange& range, double entry_size_bytes);
  std::vector<std::string> ReadSample(const Table& table, ScanSize size);
  StatisticsCache& GetCache() const;
  bool CanCacheResults() const { return status_.IsOk() && !has_unmeasured_writes_; }
  // Removes the first groups of equal leading values from `range`, and appends their sizes.
  void MeasureGroups(KeyRange& range, ScanDirection direction, size_t column_count,
                     std::vector<double>& sizes);

  StatementScope& statement_;
  const std::shared_ptr<const Catalog> catalog_;
  StoredEstimates* const stored_estimates_;
  std::map<ScanDirection, std::unique_ptr<RowCursor>> cursors_;  // For their reuse.
  Status status_;
  bool has_unmeasured_writes_ = false;  // The engine does not know the transaction's own rows.
  Arena arena_;
  std::map<std::pair<std::string, std::string>, ScanSize> range_sizes_;
  std::map<std::pair<KeyspaceId, size_t>, double> entries_per_key_;
  std::map<KeyspaceId, std::vector<Row>> samples_;
  std::map<ObjectId, PartitionSample> partition_samples_;
  std::map<ObjectId, double> partition_sizes_;  // In an arbitrary unit.
};

}  // namespace tallydb::sql

#pragma once

#include <vector>

#include "sql/evaluator/evaluator.h"
#include "sql/planner/plan.h"

namespace tallydb::sql {

// The costs of reads, relative to that of the next row of a cursor.
inline constexpr int kLookupCost = 20;
inline constexpr int kSeekCost = 50;

// Describes the current rows of tables. Each call takes bounded time, whatever their number.
class TableStatistics {
 public:
  struct ScanSize {
    double entry_count = 0;
    double range_count = 0;  // In each partition.
    double partition_count = 1;
    // Of consecutive entries of a secondary index: the mean distance of their rows in the table, or
    // 0 if it is unknown, and the fraction whose rows are in ascending order.
    double row_distance = 0;
    double ascending_fraction = 0;
    double entry_size_bytes = 0;  // See EngineSnapshot::EstimateRowCount.
  };
  using Row = std::vector<Value>;

  // Smaller counts are exact, and a sample has all rows of a smaller table.
  static constexpr size_t kProbeSize = 64;

  // `evaluator` computes the values of a path, which read no slots.

  // Makes the later calls for the partitioned `table` describe only the partitions of `pruning`.
  virtual void RestrictPartitions(const Table& table, const AccessPath& pruning,
                                  Evaluator& evaluator) = 0;
  virtual ScanSize MeasureScan(const Table& table, const AccessPath& path,
                               Evaluator& evaluator) = 0;
  // Returns the typical number of entries that share their first `column_count` values. `index` is
  // null for the keyspace of the rows.
  virtual double EstimateEntriesPerKey(const Table& table, const Index* index,
                                       size_t column_count) = 0;
  // Returns the first and the last rows of `table` and, if it is large, those at its quartiles.
  virtual const std::vector<Row>& GetSampleRows(const Table& table) = 0;
  // False once a result has been arbitrary, as after a read error.
  virtual bool IsReliable() const = 0;

 protected:
  ~TableStatistics() = default;
};

}  // namespace tallydb::sql

#pragma once

// Before its snapshot, a statement locks a partitioned table and the partitions that it can scan.
// It locks the partition of a new row when it writes that row.

#include "sql/catalog/catalog.h"
#include "sql/executor/execution.h"
#include "sql/executor/key_ranges.h"

namespace tallydb::sql {

// Returns the newest partitions of `table_id`, which can differ from those at the time of planning.
// Their definitions stay valid until the statement ends.
Result<const PartitionSet*> GetCurrentPartitions(Execution& execution, ObjectId table_id);

// Returns the partitions that can have rows in the remaining `ranges` of a pruning path, in
// ascending order and with the default partition last. Sets the optional `has_gap` if a part of
// the ranges is within the bounds of no partition.
std::vector<const Table*> ListOverlappingPartitions(const PartitionSet& all, KeyRanges& ranges,
                                                    bool* has_gap = nullptr);

// Locks the partitions that the partitioned_scans of the plan can read.
Status LockScannedPartitions(Execution& execution);
// Returns the mode in which a scan of `source` locks partitions.
TableLockMode GetPartitionLockMode(const AnalyzedStatement& statement, const Source& source);

// Locks a partition of `parent`, and returns its definition after the wait, or null if it is no
// longer a partition.
Result<const Table*> LockPartition(Execution& execution, const Table& parent, ObjectId partition_id,
                                   TableLockMode mode, bool reads_snapshot);

Status MakePartitionChangedError(const Table& partition);

// As DecodeTableRow. If `table` is partitioned, `key` selects the partition, which must be locked.
Status DecodeKeyedRow(Execution& execution, const Table& table, std::string_view key,
                      std::string_view bytes, std::span<Value> row);

}  // namespace tallydb::sql

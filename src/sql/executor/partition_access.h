#pragma once

// A statement locks a partitioned table before it starts, and each partition when it first uses it.

#include "sql/catalog/catalog.h"
#include "sql/executor/execution.h"
#include "sql/executor/key_ranges.h"

namespace tallydb::sql {

// Returns the newest partitions of `table_id`, which can differ from those at the time of planning.
// Their definitions stay valid until the statement ends.
Result<const PartitionSet*> GetCurrentPartitions(Execution& execution, ObjectId table_id);

// Returns the partitions that can have rows in the remaining `ranges` of a pruning path, in
// ascending order and with the default partition last.
std::vector<const Table*> ListOverlappingPartitions(const PartitionSet& all, KeyRanges& ranges);

// Locks a partition of `parent`, and returns its definition after the wait, or null if it is no
// longer a partition.
Result<const Table*> LockPartition(Execution& execution, const Table& parent, ObjectId partition_id,
                                   TableLockMode mode, bool reads_snapshot);

Status MakePartitionChangedError(const Table& partition);

}  // namespace tallydb::sql

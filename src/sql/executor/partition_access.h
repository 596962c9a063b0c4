#pragma once

// A statement locks a partitioned table before it starts, and each partition when it first uses it.

#include "sql/catalog/catalog.h"
#include "sql/executor/execution.h"

namespace tallydb::sql {

// Returns the newest partitions of `table_id`, which can differ from those at the time of planning.
// Their definitions stay valid until the statement ends.
Result<const PartitionSet*> GetCurrentPartitions(Execution& execution, ObjectId table_id);

// Locks a partition of `parent`, and returns its definition after the wait, or null if it is no
// longer a partition.
Result<const Table*> LockPartition(Execution& execution, const Table& parent, ObjectId partition_id,
                                   TableLockMode mode, bool reads_snapshot);

Status MakePartitionChangedError(const Table& partition);

}  // namespace tallydb::sql

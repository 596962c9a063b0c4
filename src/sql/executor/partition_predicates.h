#pragma once

// A serializable scan of a partitioned table also depends on the partitions that are created or
// attached later. The table's keyspace, which has no row, stands for them in the read and write
// sets: it has one key for each possible partition id and bound.

#include "sql/catalog/partition_set.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

// Records a read of every partition of `table_id` that is not among `partitions`, unless table
// locks exclude one until the commit. `has_gap` is that of ListOverlappingPartitions.
void RecordFuturePartitionReads(StatementScope& statement, ObjectId table_id,
                                const PartitionSet& partitions, bool has_gap, bool reads_snapshot);

// Records a change of the rows of `table`, if it is a partition.
void RecordPartitionWrite(StatementScope& statement, const Table& table);

}  // namespace tallydb::sql

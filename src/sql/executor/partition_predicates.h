#pragma once

// A serializable scan of a partitioned table also depends on the partitions that are created or
// attached later. The table's keyspace, which has no row, stands for them in the read and write
// sets: it has one key for each possible partition id.

#include "sql/catalog/partition_set.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

// Records a read of every partition of `table_id` that is not among `partitions`. Unless the scan
// `reads_snapshot`, it is one of the LockedReads.
void RecordFuturePartitionReads(StatementScope& statement, ObjectId table_id,
                                const PartitionSet& partitions, bool reads_snapshot);

// Records a change of the rows of `table`, if it is a partition.
void RecordPartitionWrite(StatementScope& statement, const Table& table);

}  // namespace tallydb::sql

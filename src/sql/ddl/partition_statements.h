#pragma once

#include "sql/ddl/schema_editor.h"

namespace tallydb::sql {

// PARTITION BY, for a new table that has its columns.
Status SetPartitionColumn(SchemaEditor& editor, ObjectId table_id,
                          const PgQuery__PartitionSpec& specification);
// PARTITION OF, for a new table without columns.
Status InitializePartition(SchemaEditor& editor, ObjectId table_id, const Table& parent,
                           const PgQuery__CreateStmt& statement);

// ALTER TABLE ... ATTACH PARTITION or DETACH PARTITION, or ALTER INDEX ... ATTACH PARTITION. They
// need kShareUpdateExclusive on `parent`, which delays no reader or writer.
bool IsPartitionCommand(const PgQuery__AlterTableCmd& command);
Status ApplyPartitionCommand(SchemaEditor& editor, const Relation& parent,
                             const PgQuery__AlterTableCmd& command);

// Calls CheckPartitionOwner for each index of `partition` that can run a user's code.
Status CheckPartitionIndexes(const Catalog& catalog, const Table& partition);

// Returns the partitions of `table_id` that remain after the waits.
Result<std::vector<ObjectId>> LockPartitions(SchemaEditor& editor, ObjectId table_id,
                                             TableLockMode mode,
                                             WaitPolicy wait_policy = WaitPolicy::kWait);
// Blocks the writers of the table and of its partitions, who do not lock the partitioned table.
Status LockAgainstWriters(SchemaEditor& editor, ObjectId table_id);

}  // namespace tallydb::sql

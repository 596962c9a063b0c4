#pragma once

// The *fence* is a set of triggers that refuse writes of the migrated rows, except those of a
// subscription. They ask the function `is_refused`, which changes with the state of the record.

#include "cli/migration_schema.h"

namespace tallydb::cli {

// Fails if another trigger of a migrated table has the name of one of the migration's.
Status CheckTriggerNames(const SideSchema& schema);
// PostgreSQL evaluates the constant calls of a partition key as the role that first loads the key,
// which the DDL of a row trigger does. Fails if such a key has a function of an ordinary role.
Status CheckPartitionKeys(const SideSchema& schema);
// Both fail if a writer holds a table for kFenceLockTimeout. The first changes all tables at once,
// and sets kStopped. The second leaves the state as it is.
Status StopWrites(const SideSchema& schema);
Status CreateFence(const SideSchema& schema);
// Creates triggers that refuse, in every state, each TRUNCATE that a stream would apply to other
// rows or omit: that of a table with a row filter, and that of a partition of a published table.
Status CreateTruncationGuards(const SideSchema& schema);
// Saves the cost of the triggers on the side that accepts writes.
Status DisableFence(MigrationSide& side);
Status DropMigrationTriggers(MigrationSide& side);
// Returns one statement for each trigger that DropMigrationTriggers would drop.
Result<std::vector<std::string>> FormatTriggerRemovals(MigrationSide& side);

}  // namespace tallydb::cli

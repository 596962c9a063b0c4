#pragma once

#include <cstdint>

#include "engine/snapshot.h"
#include "sql/catalog/catalog.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

Result<Catalog> ReadSnapshotCatalog(const EngineSnapshot& snapshot, GroupFormat format);

// Compares the entries of each valid index with the rows of its table, and checks the rows against
// NOT NULL and the validated CHECK constraints that are immutable and name no other object. Returns
// the number of tables, or kDataCorrupted with every mismatch. Reads each keyspace once. Blocks.
Result<uint64_t> VerifyTables(const EngineSnapshot& snapshot, GroupFormat format);

// Fails with kObjectNotInPrerequisiteState unless the unique `index` has exactly the entries that
// this release computes for the committed and prepared rows. The first call of an epoch reads the
// table, because a primary of release 0.1.0 can have written it before.
Status CheckIndexIsTrusted(StatementScope& statement, const Table& table, const Index& index);

}  // namespace tallydb::sql

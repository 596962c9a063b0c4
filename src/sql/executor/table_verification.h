#pragma once

#include <cstdint>

#include "engine/snapshot.h"

namespace tallydb::sql {

// Compares the entries of each valid index with the rows of its table, and checks the rows against
// NOT NULL and the validated CHECK constraints that are immutable and name no other object. Returns
// the number of tables, or kDataCorrupted with every mismatch. Reads each keyspace once. Blocks.
Result<uint64_t> VerifyTables(const EngineSnapshot& snapshot);

}  // namespace tallydb::sql

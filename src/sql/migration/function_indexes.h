#pragma once

#include "sql/migration/migration_step.h"

namespace tallydb::sql {

// These give each function index a binding (names/index_binding.h), with the first likely search
// path that reproduces its stored and prepared entries. If none does, the binding
// has_stale_entries.

// Skips partitioned tables and empty partitions.
MigrationStep MakeFunctionIndexStep();
// For those, prefers the path that the rows of another partition have confirmed.
MigrationStep MakeEmptyFunctionIndexStep();
// Writers have used their own paths until the binding was committed, so this step compares the keys
// again if they depend on the path. It stores no fact, so each attempt of the pass repeats it.
MigrationStep MakeConcurrentIndexWriteStep();

}  // namespace tallydb::sql

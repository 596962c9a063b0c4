#pragma once

#include "sql/migration/migration_step.h"

namespace tallydb::sql {

// These give each function index a binding (names/index_binding.h), with the first likely search
// path that reproduces its stored and prepared entries. If none does, the binding
// has_stale_entries.

// Stores a provisional binding that fits a sample of the rows, so that no later writer adds other
// entries. Skips partitioned tables and empty partitions.
MigrationStep MakeIndexProposalStep();
// The same for empty partitions, which prefer the path of another partition.
MigrationStep MakeEmptyIndexProposalStep();
// Waits for the earlier writers, and compares all entries. Confirms the binding, or replaces it
// with another provisional one. Skips partitioned tables and empty partitions.
MigrationStep MakeIndexVerificationStep();
// Does both for every table, until its bindings are confirmed.
MigrationStep MakeFinalIndexBindingStep();

}  // namespace tallydb::sql

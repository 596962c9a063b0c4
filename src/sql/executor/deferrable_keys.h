#pragma once

// The checks of DEFERRABLE UNIQUE constraints.

#include "sql/catalog/schema_objects.h"
#include "sql/executor/execution_environment.h"

namespace tallydb::sql {

// Fails with 23505 if several entries of `index` start with `key`, a result of EncodeIndexColumns.
// Locks `key`, so that the check of another transaction waits for the end of this one.
Status CheckDeferrableKey(const Table& table, const Index& index, std::string_view key,
                          const ExecutionEnvironment& environment);

// Checks every key of the deferrable indexes of `table`, whose lock excludes other writers.
Status ValidateDeferrableKeys(const Table& table, const ExecutionEnvironment& environment);

}  // namespace tallydb::sql

#pragma once

// The checks of DEFERRABLE UNIQUE constraints.

#include "sql/catalog/schema_objects.h"
#include "sql/executor/execution_environment.h"
#include "transaction/statement_scope.h"

namespace tallydb::sql {

// Locks `key`, a result of EncodeIndexColumns. Returns false if `wait_policy` skips it. A writer
// calls it without waiting, so that the first writer of a key is the one that keeps it.
Result<bool> LockDeferrableKey(const Index& index, std::string_view key, WaitPolicy wait_policy,
                               StatementScope& statement);

// Fails with 23505 if several entries of `index` start with `key`. Waits for the lock of `key`,
// and for the writers of the rows that have it.
Status CheckDeferrableKey(const Table& table, const Index& index, std::string_view key,
                          const ExecutionEnvironment& environment);

// Returns true if CheckDeferrableKey has no duplicate to examine and no lock to wait for. The
// caller then holds the lock of `key`, so only a later write can add a duplicate, and that is
// checked too.
Result<bool> TryCheckDeferrableKey(const Table& table, const Index& index, std::string_view key,
                                   StatementScope& statement);

// Checks every key of the deferrable indexes of `table`, whose lock excludes other writers.
Status ValidateDeferrableKeys(const Table& table, const ExecutionEnvironment& environment);

// Identifies the next write of the index entry `entry_key`.
std::string EncodeEntryVersion(std::string_view entry_key, const StatementScope& statement);
// Returns true if the transaction has deleted that entry, even if it has written it again.
Result<bool> IsEntryVersionDeleted(std::string_view entry_version, StatementScope& statement);

}  // namespace tallydb::sql

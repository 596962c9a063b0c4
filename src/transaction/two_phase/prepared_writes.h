#pragma once

// The writes of prepared transactions, for those who verify or build an index.

#include <absl/functional/function_ref.h>

#include <map>

#include "engine/mutation.h"
#include "engine/snapshot.h"
#include "transaction/statement_scope.h"
#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb {

// Visits the mutations of every prepare record of `snapshot`, without the reservations. Blocks.
Status VisitPreparedWrites(const EngineSnapshot& snapshot,
                           absl::FunctionRef<Status(const Mutation&)> visit);

// True if `gid` is open, and serializable writes in `range` must conflict with its reads.
Result<bool> HasPreparedSerializableRead(StatementScope& statement, std::string_view gid,
                                         const KeyRange& range);

// Waits until no open prepare has a serializable read in `range`. The lock timeout applies.
Status WaitForPreparedSerializableReads(StatementScope& statement, const KeyRange& range);

// Returns false if `gid` is open and its change list can lack a change of the table.
Result<bool> HasPreparedCompleteChanges(StatementScope& statement, std::string_view gid,
                                        uint32_t table_id);

// The writes that replace those of a prepared transaction in one keyspace.
struct PrepareAmendment {
  KeyspaceId keyspace{};
  std::map<std::string, std::optional<std::string>> writes;  // No value is a deletion.
  // The caller holds kUpdate on these. The prepared transaction gets that lock too.
  std::vector<std::string> locked_keys;
};

// Gets the stored record and a published state in which it is open. Can decline with nullopt.
using AmendmentFunction = absl::FunctionRef<Result<std::optional<PrepareAmendment>>(
    const PrepareRecord& record, const EngineSnapshot& snapshot)>;

// Changes what the commit of `gid` writes, in a log entry of its own, and returns after that is
// published. No decision runs meanwhile. Returns true if `gid` is not open. Returns false if
// `compute_amendment` declines, if the transaction is a large write or would exceed the memory
// quota of the prepares.
Result<bool> AmendPreparedTransaction(StatementScope& statement, std::string_view gid,
                                      AmendmentFunction compute_amendment);

}  // namespace tallydb

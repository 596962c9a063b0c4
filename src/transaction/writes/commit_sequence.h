#pragma once

// Staging a transaction's writes, commit stage 1 and early lock release.

#include <span>

#include "transaction/connection.h"
#include "transaction/locks/lock_owner.h"
#include "transaction/statement_waiter.h"
#include "transaction/writes/transaction_buffers.h"

namespace tallydb {

// Sequences the writes of `transaction` and releases its locks.
Status CommitWrites(Transaction& transaction, const StatementOptions& options,
                    const std::function<void()>* sequenced_callback);

// The steps that two-phase commit shares with CommitWrites.

// Fills the staged_writes of the transaction's buffers, and keeps only the reservations that its
// commit writes.
Status StageWrites(Transaction& transaction, StatementWaiter& waiter, bool is_prepare);
// Call if no record that names the staged writes was sequenced.
void AbortStagedWrites(Transaction& transaction);
void FlushBeforeLargeCommit(CommitService& commit_service, LargeWriteId id);
// Adds the images of the rows that `owner` has reserved to `mutation_list` and `change_list`, which
// `sequence` logs.
Result<LogIndex> SequenceWithReservations(TransactionConnection& connection, LockOwner& owner,
                                          std::string& mutation_list, std::string& change_list,
                                          absl::FunctionRef<Result<LogIndex>()> sequence);
// Releases the locks of `owner`, whose `mutations` (ordered by key) were sequenced at `index`.
Status FinishCommit(TransactionConnection& connection, LockOwner& owner,
                    std::span<const Mutation> mutations, LogIndex index, bool has_schema_changes);
// Returns `result`. After a failed validation, the next snapshot includes the conflicting commit.
Result<LogIndex> RecordSerializationFailure(TransactionConnection& connection,
                                            Result<LogIndex> result);

}  // namespace tallydb

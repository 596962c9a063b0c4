// Life cycle, waits, table locks and advisory locks of StatementScope.

#include "transaction/statement_scope.h"

#include "transaction/locks/connection_locks.h"
#include "transaction/node_context.h"
#include "transaction/writes/write_set.h"

namespace tallydb {
namespace {

Status MakeNoTransactionError() {
  return MakeError(StatusCode::kInternalError,
                   "the statement has not begun in the open transaction of its connection");
}

}  // namespace

IsolationLevel StatementScope::GetIsolationLevel() const {
  return connection_.GetTransaction().GetIsolationLevel();
}

void StatementScope::RegisterWithReplyBarrier() {
  is_open_ = true;
  connection_.GetReplyBarrier().RegisterStatement(barrier_ticket_);
}

Result<Transaction*> StatementScope::EnterTransaction() {
  Transaction* transaction = connection_.FindTransaction(progress_.transaction_number);
  if (!transaction) [[unlikely]] {
    return MakeNoTransactionError();
  }
  RegisterWithReplyBarrier();
  return transaction;
}

Status StatementScope::Begin(const StatementOptions& options) {
  if (progress_.transaction_number != 0) End();
  SetOptions(options);
  if (!connection_.IsInTransaction()) return MakeNoTransactionError();
  RETURN_IF_ERROR(waiter_.AdmitMemoryGrowth());
  RETURN_IF_ERROR(connection_.CheckUsable());
  RETURN_IF_ERROR(connection_.GetShared()->TakeInterrupt());
  RegisterWithReplyBarrier();
  Transaction& transaction = connection_.GetTransaction();
  ASSIGN_OR_RETURN(progress_.snapshot, transaction.BeginStatement());
  progress_.transaction_number = connection_.GetTransactionNumber();
  progress_.visible_write_count = transaction.GetWriteSet().GetWriteCount();
  return {};
}

Status StatementScope::BeginNested(StatementScope& parent, NestedSnapshot snapshot) {
  // A loop of short nested statements must reach the deadline and yield too.
  RETURN_IF_ERROR(parent.CheckInterrupts());
  RETURN_IF_ERROR(Begin(parent.GetOptions()));
  progress_.parent = &parent;
  if (snapshot == NestedSnapshot::kParentSnapshot &&
      parent.progress_.transaction_number == progress_.transaction_number) {
    CopyVisibility(parent);
  }
  return {};
}

void StatementScope::EndSuccessfulWrite() {
  if (!is_open_) return;
  Close(/*is_exempt=*/!progress_.parent && !progress_.has_revealed_read &&
        progress_.unwritten_key_hashes.empty());
}

void StatementScope::RecordRevealedRead() {
  RegisterWithReplyBarrier();
  progress_.has_revealed_read = true;
}

void StatementScope::Close(bool is_exempt) {
  if (is_exempt) {
    connection_.GetReplyBarrier().ExemptStatement(barrier_ticket_);
  } else {
    connection_.GetReplyBarrier().Raise();
  }
  is_open_ = false;
  waiter_.SetOptions({});
  // Cheaper than the assignment of a temporary.
  std::destroy_at(&progress_);
  new (&progress_) Progress;
}

Status StatementScope::Sleep(Duration duration) { return waiter_.Sleep(duration); }

Status StatementScope::WaitForIndex(LogIndex index) {
  // Even if the snapshot is too old, waiting lets the retry of the transaction succeed.
  RETURN_IF_ERROR(waiter_.WaitForIndex(index));
  ASSIGN_OR_RETURN(const Transaction* transaction, EnterTransaction());
  if (transaction->GetIsolationLevel() == IsolationLevel::kReadCommitted) return {};
  const LogIndex snapshot_index = transaction->GetSnapshot().applied_index;
  if (snapshot_index >= index) return {};
  return MakeError(StatusCode::kSerializationFailure,
                   "the snapshot of this transaction has log index {}, which precedes {}",
                   snapshot_index, index)
      .WithHint("Wait for the index before the transaction begins, or retry the transaction.");
}

Status StatementScope::LockTable(uint32_t table_id, TableLockMode mode, WaitPolicy wait_policy) {
  if (!connection_.IsOnPrimary() && mode == TableLockMode::kAccessShare) return {};
  RETURN_IF_ERROR(connection_.CheckWritable());
  if (!connection_.IsInTransaction()) return MakeNoTransactionError();
  RegisterWithReplyBarrier();
  return connection_.GetLocks().LockTable(waiter_, {table_id, mode}, wait_policy);
}

size_t StatementScope::GetTableLockCount() const {
  return connection_.GetLocks().GetOwner().table_locks.size();
}

void StatementScope::ReleaseUnusedTableLocks(size_t retained_count) {
  connection_.GetPrimary().tables.ReleaseLocks(connection_.GetLocks().GetOwner(), retained_count);
}

Status StatementScope::WaitForEarlierHolders(
    uint32_t table_id, TableLockMode mode,
    absl::FunctionRef<Result<bool>(std::string_view)> try_exempt) {
  RETURN_IF_ERROR(connection_.CheckWritable());
  RegisterWithReplyBarrier();
  return connection_.GetLocks().WaitForEarlierHolders(waiter_, {table_id, mode}, try_exempt);
}

Result<bool> StatementScope::CheckKeyspaceOnce(KeyspaceId keyspace,
                                               absl::FunctionRef<Result<bool>()> check) {
  RETURN_IF_ERROR(connection_.CheckWritable());
  return connection_.GetPrimary().keyspace_checks.RunCheckOnce(keyspace, waiter_, check);
}

Result<bool> StatementScope::AcquireAdvisoryLock(std::string_view name, bool is_shared,
                                                 bool is_session_level, WaitPolicy wait_policy) {
  RETURN_IF_ERROR(connection_.CheckWritable());
  if (!connection_.IsInTransaction()) return MakeNoTransactionError();
  RecordRevealedRead();
  connection_.GetTransaction().BeginOperation();
  Result<bool> is_granted = connection_.GetLocks().AcquireAdvisoryLock(
      waiter_, name, is_shared, is_session_level, wait_policy);
  RegisterWithReplyBarrier();  // Earlier replies can have passed the barrier during the wait.
  return is_granted;
}

}  // namespace tallydb

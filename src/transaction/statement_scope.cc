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
  ASSIGN_OR_RETURN(auto snapshot, transaction.BeginStatement());
  reader_.SetSnapshot(std::move(snapshot));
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

void StatementScope::RecordLockedKey(std::string_view key) {
  if (progress_.has_revealed_read) return;
  auto& key_hashes = progress_.unwritten_key_hashes;
  const uint64_t key_hash = HashRowKey(key);
  if (key_hashes.size() == key_hashes.capacity()) {
    progress_.has_revealed_read = true;
  } else if (std::ranges::count(key_hashes, key_hash) == 0) {
    key_hashes.push_back(key_hash);
  }
}

void StatementScope::Close(bool is_exempt) {
  if (is_exempt) {
    connection_.GetReplyBarrier().ExemptStatement(barrier_ticket_);
  } else {
    connection_.GetReplyBarrier().Raise();
  }
  is_open_ = false;
  waiter_.SetOptions({});
  reader_.Reset();
  row_locker_.Reset();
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
    std::optional<absl::FunctionRef<Result<bool>(std::string_view)>> try_exempt,
    MonotonicTime cutoff_time) {
  RETURN_IF_ERROR(connection_.CheckWritable());
  RegisterWithReplyBarrier();
  return connection_.GetLocks().WaitForEarlierHolders(waiter_, {table_id, mode}, try_exempt,
                                                      cutoff_time);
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

uint64_t StatementScope::GetWriteCount() const {
  return connection_.GetTransaction().GetWriteSet().GetWriteCount();
}

Result<bool> StatementScope::IsWrittenSince(std::string_view key, uint64_t write_count) {
  WriteSet& writes = connection_.GetTransaction().GetWriteSet();
  if (writes.GetWriteCount() == write_count) return false;
  ASSIGN_OR_RETURN(const auto write, writes.FindWrite(key, WriteSet::kAllWrites));
  return write && write->number >= write_count;
}

Result<bool> StatementScope::IsDeletedSince(std::string_view key, uint64_t write_count) {
  WriteSet& writes = connection_.GetTransaction().GetWriteSet();
  for (uint64_t write_limit = writes.GetWriteCount(); write_limit > write_count;) {
    RETURN_IF_ERROR(CheckInterrupts());
    ASSIGN_OR_RETURN(const auto write, writes.FindWrite(key, write_limit));
    if (!write || write->number < write_count) break;
    if (write->mutation.type == MutationType::kDelete) return true;
    write_limit = write->number;
  }
  return false;
}

Result<bool> StatementScope::IsWrittenByLaterStatement(std::string_view key) {
  ASSIGN_OR_RETURN(const Transaction* transaction, EnterTransaction());
  ASSIGN_OR_RETURN(const auto write,
                   transaction->GetWriteSet().FindWrite(key, WriteSet::kAllWrites));
  if (!write || write->number < progress_.visible_write_count) return false;
  const auto* const range =
      std::ranges::upper_bound(progress_.own_writes, write->number, {}, &WriteRange::end);
  return range == progress_.own_writes.end() || range->begin > write->number;
}

void StatementScope::RecordRowRemoval(std::string_view key, std::string_view new_key) {
  connection_.GetLocks().GetOwner().removals.Add(
      new_key.empty() ? RowRemoval::Kind::kDeleted : RowRemoval::Kind::kMoved, key, new_key);
}

Status StatementScope::MarkKeyAsReused(std::string_view key) {
  return connection_.GetTransaction().MarkKeyAsReused(key);
}

Result<bool> StatementScope::Insert(std::string_view key, std::string_view value,
                                    bool is_primary_key) {
  ASSIGN_OR_RETURN(const Transaction* transaction, EnterTransaction());
  if (transaction->IsKeyPrivate(key)) {
    ASSIGN_OR_RETURN(const auto write,
                     transaction->GetWriteSet().FindWrite(key, WriteSet::kAllWrites));
    if (write && write->mutation.type != MutationType::kDelete) return false;
    RETURN_IF_ERROR(Put(key, value));
    return true;
  }
  ASSIGN_OR_RETURN(const bool is_absent,
                   row_locker_.LockKeyForInsertion(*transaction, key, is_primary_key));
  if (is_absent) RETURN_IF_ERROR(Put(key, value));
  return is_absent;
}

Status StatementScope::AddWrite(const Mutation& mutation, bool is_limited) {
  ASSIGN_OR_RETURN(Transaction * transaction, EnterTransaction());
  const uint64_t number = transaction->GetWriteSet().GetWriteCount();
  RETURN_IF_ERROR(transaction->AddWrite(mutation, is_limited));
  auto& own_writes = progress_.own_writes;
  if (own_writes.empty() || own_writes.back().end != number) own_writes.push_back({number, number});
  ++own_writes.back().end;
  if (auto& key_hashes = progress_.unwritten_key_hashes; !key_hashes.empty()) {
    key_hashes.erase(std::remove(key_hashes.begin(), key_hashes.end(), HashRowKey(mutation.key)),
                     key_hashes.end());
  }
  return {};
}

Status StatementScope::Put(std::string_view key, std::string_view value) {
  return AddWrite({MutationType::kPut, key, value});
}

Status StatementScope::Delete(std::string_view key) {
  return AddWrite({MutationType::kDelete, key});
}

Status StatementScope::DeclarePrivateKeyspace(KeyspaceId keyspace) {
  ASSIGN_OR_RETURN(Transaction * transaction, EnterTransaction());
  RETURN_IF_ERROR(connection_.CheckWritable());
  connection_.GetLocks().GetOwner().has_unlocked_writes = true;
  transaction->AddPrivateKeyspace(keyspace);
  return {};
}

Status StatementScope::PutUnreachableRow(std::string_view key, std::string_view value) {
  RETURN_IF_ERROR(connection_.CheckWritable());
  connection_.GetLocks().GetOwner().has_unlocked_writes = true;
  return AddWrite({MutationType::kPut, key, value}, /*is_limited=*/false);
}

Status StatementScope::DropKeyspace(KeyspaceId keyspace) {
  ASSIGN_OR_RETURN(Transaction * transaction, EnterTransaction());
  RETURN_IF_ERROR(connection_.CheckWritable());
  transaction->DropKeyspace(keyspace);
  return {};
}

}  // namespace tallydb

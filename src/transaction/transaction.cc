#include "transaction/transaction.h"

#include "transaction/connection.h"
#include "transaction/isolation/locked_reads.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/node_context.h"
#include "transaction/statement_waiter.h"
#include "transaction/writes/transaction_buffers.h"

namespace tallydb {

Transaction::Transaction(TransactionConnection& connection, TransactionBuffers& buffers,
                         IsolationLevel isolation_level)
    : connection_(connection),
      buffers_(buffers),
      isolation_level_(isolation_level),
      initial_catalog_version_(connection.GetLatestCatalogVersion()) {}

Transaction::~Transaction() {
  if (connection_.IsOnPrimary()) connection_.GetLocks().ReleaseTransactionLocks();
  if (validator_reader_index_)
    connection_.GetPrimary().validator.UnregisterReader(*validator_reader_index_);
  if (id_) connection_.GetPrimary().transaction_ids.MarkEnded(*id_);
  buffers_.Clear();
  connection_.GetReplyBarrier().Raise();
}

WriteSet& Transaction::GetWriteSet() const { return buffers_.write_set; }

bool Transaction::HasWrites() const {
  return GetWriteSet().GetWriteCount() > 0 || !dropped_keyspaces_.empty() || id_;
}

Status Transaction::SetIsolationLevel(IsolationLevel isolation_level) {
  if (isolation_level != isolation_level_ && has_statement_) {
    return MakeError(StatusCode::kActiveSqlTransaction,
                     "SET TRANSACTION ISOLATION LEVEL must be called before any query");
  }
  isolation_level_ = isolation_level;
  return {};
}

Result<std::shared_ptr<const ReadView>> Transaction::BeginStatement() {
  has_statement_ = true;
  if (snapshot_ || isolation_level_ == IsolationLevel::kReadCommitted) return snapshot_;
  if (connection_.IsOnPrimary() && isolation_level_ == IsolationLevel::kSerializable &&
      !read_write_set_) {
    read_write_set_ = std::make_unique<ReadWriteSet>();
    validator_reader_index_ = connection_.GetPrimary().validator.RegisterReader();
  }
  ASSIGN_OR_RETURN(snapshot_, connection_.WaitForDependencies());
  return snapshot_;
}

Result<std::string> Transaction::ExportSnapshot(std::shared_ptr<const ReadView> view) {
  exported_snapshots_.push_back(
      connection_.GetNode().exported_snapshots.AddSnapshot(connection_, std::move(view)));
  return exported_snapshots_.back()->name;
}

Status Transaction::CheckCanImportSnapshot() const {
  if (has_statement_)
    return {StatusCode::kActiveSqlTransaction, "a snapshot must be imported before any query"};
  // The serializable validator keeps only the commits that follow the registration of a reader.
  if (isolation_level_ == IsolationLevel::kRepeatableRead) return {};
  return {StatusCode::kFeatureNotSupported,
          "a snapshot-importing transaction must have isolation level REPEATABLE READ"};
}

ChangeList& Transaction::GetChangeList() {
  if (!change_list_) change_list_ = std::make_unique<ChangeList>(GetWriteSet());
  return *change_list_;
}

Result<Savepoint> Transaction::CreateSavepoint() {
  RETURN_IF_ERROR(StatementWaiter(connection_).AdmitMemoryGrowth());
  BeginOperation();
  Savepoint savepoint{.write_count = GetWriteSet().GetWriteCount(),
                      .dropped_keyspace_count = dropped_keyspaces_.size()};
  if (change_list_) savepoint.change_position = change_list_->GetPosition();
  if (connection_.IsOnPrimary()) {
    LockOwner& owner = connection_.GetLocks().GetOwner();
    owner.has_savepoint = true;
    savepoint.removal_count = owner.removals.GetRemovals().size();
    savepoint.row_lock_count = owner.GetRowLockCount();
    savepoint.table_lock_count = owner.table_locks.size();
    savepoint.reservation_count = owner.reservations.size();
    if (isolation_level_ == IsolationLevel::kSerializable) {
      if (!locked_reads_) locked_reads_ = std::make_unique<LockedReads>();
      savepoint.locked_read_count = locked_reads_->GetCount();
    }
  }
  return savepoint;
}

void Transaction::RollbackToSavepoint(const Savepoint& savepoint) {
  BeginOperation();
  GetWriteSet().DiscardWrites(savepoint.write_count);
  if (change_list_) change_list_->RollbackToPosition(savepoint.change_position);
  dropped_keyspaces_.resize(savepoint.dropped_keyspace_count);
  if (!connection_.IsOnPrimary()) return;
  LockOwner& owner = connection_.GetLocks().GetOwner();
  if (LockedReads* locked_reads = GetLockedReads())
    locked_reads->MoveToReadSet(savepoint.locked_read_count, read_write_set_->reads);
  owner.transitions.BeginRelease();
  connection_.GetPrimary().rows.ReleaseReservations(owner, savepoint.reservation_count);
  connection_.GetPrimary().rows.ReleaseLocks(owner, savepoint.row_lock_count);
  connection_.GetPrimary().rows.UndoCompactLocks(owner, savepoint.row_lock_count);
  owner.transitions.EndRelease();
  owner.removals.Truncate(savepoint.removal_count);
  connection_.GetPrimary().tables.RollbackToSavepoint(owner, savepoint.table_lock_count);
}

Status Transaction::AddWrite(const Mutation& mutation, bool is_limited) {
  RETURN_IF_ERROR(connection_.CheckWritable());
  if (mutation.key.size() > kMaximumKeySizeBytes) [[unlikely]] {
    return MakeKeySizeError(mutation.key);
  }
  BeginOperation();
  has_catalog_writes_ |= GetKeyspace(mutation.key) == kCatalogKeyspace;
  if (read_write_set_) read_write_set_->writes.AddKey(mutation.key);
  if (GetKeyspace(mutation.key) >= kFirstUserKeyspace)
    RETURN_IF_ERROR(connection_.GetMemoryAccount().AdmitRowWrite(mutation.value.size()));
  connection_.GetMemoryAccount().RecordRowSize(mutation.value.size());
  return GetWriteSet().AddWrite(mutation,
                                is_limited && has_size_limit_ && !IsKeyPrivate(mutation.key));
}

Status Transaction::MarkKeyAsReused(std::string_view key) {
  if (!reused_keys_) reused_keys_ = GetWriteSet().CreateEmptyCopy();
  return reused_keys_->AddWrite({MutationType::kPut, key});
}

Result<bool> Transaction::IsKeyReused(std::string_view key) const {
  if (!reused_keys_) return false;
  ASSIGN_OR_RETURN(const auto entry, reused_keys_->FindWrite(key, WriteSet::kAllWrites));
  return entry.has_value();
}

void Transaction::DropKeyspace(KeyspaceId keyspace) {
  if (std::ranges::count(dropped_keyspaces_, keyspace) == 0) dropped_keyspaces_.push_back(keyspace);
}

const ReadWriteSet* Transaction::GetValidatedReadWriteSet() {
  const auto record_write = [&](KeyspaceId keyspace) {
    if (!read_write_set_) read_write_set_ = std::make_unique<ReadWriteSet>();
    read_write_set_->writes.AddRange(MakeKeyspaceRange(keyspace));
  };
  std::ranges::for_each(dropped_keyspaces_, record_write);
  std::ranges::for_each(retired_keyspaces_, record_write);
  return read_write_set_.get();
}

}  // namespace tallydb

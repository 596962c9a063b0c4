// Locking reads and writes of StatementScope.

#include "transaction/engine_reads.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/node_context.h"
#include "transaction/statement_scope.h"
#include "transaction/writes/transaction_buffers.h"

namespace tallydb {
namespace {

using Outcome = RowTable::Outcome;

// Reads a row that has no pending version from the newest published state.
Result<bool> ReadPublishedRow(TransactionConnection& connection, std::string_view key,
                              std::string& value, RowLock* lock_to_fill) {
  ++connection.GetNode().GetCounters().row_cache_miss_count;
  ASSIGN_OR_RETURN(const auto view, connection.GetPublishedView());
  ASSIGN_OR_RETURN(const bool is_present, ReadEngineRow(*view->snapshot, key, value));
  if (lock_to_fill) {
    connection.GetPrimary().rows.FillVersion(
        *lock_to_fill, view->applied_index,
        is_present ? std::optional<std::string_view>(value) : std::nullopt);
  }
  return is_present;
}

Result<bool> HasChangedSinceSnapshot(const ReadView& snapshot, std::string_view key,
                                     const RowVersion& version) {
  if (version.write_index <= snapshot.applied_index) return false;
  if (version.is_write_index_exact) return true;
  Result<bool> has_newer_version = false;
  RunBlocking([&] { has_newer_version = snapshot.snapshot->HasNewerVersion(key); });
  return has_newer_version;
}

Status MakeConcurrentUpdateError(const Transaction& transaction, bool is_present) {
  ++transaction.GetConnection().GetNode().GetCounters().serialization_failure_count;
  return MakeError(StatusCode::kSerializationFailure,
                   "could not serialize access due to concurrent {}",
                   is_present ? "update" : "delete");
}

// Applies the rule of REPEATABLE READ to a locked row whose newest state is `is_present` and
// `value`. Returns whether the statement sees the row.
Result<bool> CheckAgainstSnapshot(const Transaction& transaction, std::string_view key,
                                  const RowLockRequest& request, const RowVersion& version,
                                  bool is_present, std::string& value) {
  const ReadView& snapshot = transaction.GetSnapshot();
  ASSIGN_OR_RETURN(const bool has_changed, HasChangedSinceSnapshot(snapshot, key, version));
  if (!has_changed) return is_present;
  ASSIGN_OR_RETURN(const bool is_in_snapshot, ReadEngineRow(*snapshot.snapshot, key, value));
  if (is_in_snapshot && is_present && request.mode == RowLockMode::kKeyShare) return true;
  if (!is_in_snapshot && !(is_present && request.lock_absent_key)) return false;
  return MakeConcurrentUpdateError(transaction, is_present);
}

}  // namespace

Result<LockedRowState> StatementScope::AcquireAndReadRow(Transaction& transaction,
                                                         std::string_view key,
                                                         const RowLockRequest& request,
                                                         std::string& value, RowVersion& version) {
  RETURN_IF_ERROR(connection_.CheckWritable());
  RETURN_IF_ERROR(transaction.ApplyDeferredUpdate());
  const uint64_t operation_number = transaction.BeginOperation();
  ConnectionLocks& locks = connection_.GetLocks();
  LockOwner& owner = locks.GetOwner();
  RETURN_IF_ERROR(locks.AdmitRowLock(waiter_, key));
  SerializableFootprint* footprint = transaction.GetFootprint();
  const bool checks_snapshot =
      request.check_snapshot && transaction.GetIsolationLevel() != IsolationLevel::kReadCommitted;
  if (checks_snapshot && footprint) footprint->reads.AddKey(key);

  const size_t lock_count = owner.row_locks.size();
  std::optional<RowLockAttempt> attempt;
  Outcome outcome = Outcome::kBlockedOnUnknownRow;
  for (bool requires_row = !request.lock_absent_key; outcome == Outcome::kBlockedOnUnknownRow;
       requires_row = false) {
    attempt.emplace();
    attempt->key = key;
    attempt->mode = ToModeSet(request.mode);
    attempt->can_wait = request.wait_policy == WaitPolicy::kWait;
    attempt->requires_row = requires_row;
    attempt->value = &value;
    ASSIGN_OR_RETURN(outcome, locks.AcquireRowLock(waiter_, owner, *attempt));
    if (outcome == Outcome::kBlockedOnUnknownRow) {
      // A row that another transaction is inserting is not waited for.
      ASSIGN_OR_RETURN(const bool is_published, ReadPublishedRow(connection_, key, value, nullptr));
      if (!is_published) outcome = Outcome::kAbsent;
    }
  }
  if (outcome == Outcome::kBlocked) {
    if (request.wait_policy == WaitPolicy::kSkipLocked) return LockedRowState::kSkipped;
    return MakeError(StatusCode::kLockNotAvailable, "could not obtain lock on row");
  }
  if (owner.row_locks.size() > lock_count) progress_.undoable_operation_number = operation_number;
  version = attempt->version;

  if (attempt->was_held) {
    ASSIGN_OR_RETURN(const auto write,
                     transaction.GetWriteSet().FindWrite(key, WriteSet::kAllWrites));
    if (write) {
      value.assign(write->mutation.value);
      const bool is_put = write->mutation.type == MutationType::kPut;
      if (write->number >= progress_.visible_write_count) {
        return is_put ? LockedRowState::kWrittenByStatement : LockedRowState::kDeletedByStatement;
      }
      return is_put ? LockedRowState::kPresent : LockedRowState::kAbsent;
    }
  }

  bool is_present = outcome == Outcome::kGranted && version.presence == RowPresence::kPresent;
  if (outcome == Outcome::kGranted && version.presence == RowPresence::kUnknown) {
    if (request.snapshot_value && progress_.snapshot &&
        version.write_index <= progress_.snapshot->applied_index) {
      value.assign(*request.snapshot_value);
      is_present = true;
    } else {
      ASSIGN_OR_RETURN(is_present, ReadPublishedRow(connection_, key, value, attempt->lock));
    }
  }
  if (checks_snapshot) {
    // Without the lock, `version` can be older than the state that was read.
    if (outcome == Outcome::kAbsent) {
      version = {.write_index = LogIndex{UINT64_MAX}, .is_write_index_exact = true};
    }
    ASSIGN_OR_RETURN(is_present,
                     CheckAgainstSnapshot(transaction, key, request, version, is_present, value));
  }
  if (is_present) return LockedRowState::kPresent;
  if (!request.lock_absent_key) UndoLastRowLock();
  return LockedRowState::kAbsent;
}

Result<LockedRowState> StatementScope::LockRowVersion(std::string_view key,
                                                      const RowLockRequest& request,
                                                      std::string& value, RowVersion& version) {
  ASSIGN_OR_RETURN(Transaction * transaction, EnterTransaction());
  ASSIGN_OR_RETURN(const LockedRowState state,
                   AcquireAndReadRow(*transaction, key, request, value, version));
  // A key that a foreign key check or an index lookup has found only lets the write proceed.
  const bool is_precondition = request.mode == RowLockMode::kKeyShare && !request.check_snapshot &&
                               state == LockedRowState::kPresent;
  if (is_precondition || state >= LockedRowState::kWrittenByStatement ||
      progress_.has_revealed_read)
    return state;
  auto& key_hashes = progress_.unwritten_key_hashes;
  const uint64_t key_hash = HashRowKey(key);
  if (key_hashes.size() == key_hashes.capacity()) {
    progress_.has_revealed_read = true;
  } else if (std::ranges::count(key_hashes, key_hash) == 0) {
    key_hashes.push_back(key_hash);
  }
  return state;
}

Result<LockedRowState> StatementScope::LockRow(std::string_view key, const RowLockRequest& request,
                                               std::string& value) {
  RowVersion version;
  return LockRowVersion(key, request, value, version);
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

void StatementScope::UndoLastRowLock() {
  Transaction* transaction = connection_.FindTransaction(progress_.transaction_number);
  if (!transaction || transaction->GetOperationNumber() != progress_.undoable_operation_number)
    return;
  transaction->BeginOperation();
  LockOwner& owner = connection_.GetLocks().GetOwner();
  connection_.GetPrimary().rows.ReleaseLocks(owner, owner.GetRowLockCount() - 1);
}

void StatementScope::MarkKeyAsMoved(std::string_view key) {
  connection_.GetPrimary().moved_keys.AddKey(key);
}

bool StatementScope::MayKeyHaveMoved(std::string_view key) const {
  return connection_.IsOnPrimary() && connection_.GetPrimary().moved_keys.MayContainKey(key);
}

Result<bool> StatementScope::Insert(std::string_view key, std::string_view value) {
  ASSIGN_OR_RETURN(const Transaction* transaction, EnterTransaction());
  const RowLockRequest request{
      .mode = RowLockMode::kUpdate, .lock_absent_key = true, .check_snapshot = false};
  RowVersion version;
  ASSIGN_OR_RETURN(const LockedRowState row_state,
                   LockRowVersion(key, request, transaction->GetBuffers().row_value, version));
  if (row_state == LockedRowState::kAbsent || row_state == LockedRowState::kDeletedByStatement) {
    RETURN_IF_ERROR(Put(key, value));
    return true;
  }
  UndoLastRowLock();
  if (SerializableFootprint* footprint = transaction->GetFootprint()) {
    // A transaction that has seen the key absent must not also see it present.
    ASSIGN_OR_RETURN(const bool has_changed,
                     HasChangedSinceSnapshot(transaction->GetSnapshot(), key, version));
    if (has_changed && footprint->reads.ContainsKey(key)) {
      return MakeConcurrentUpdateError(*transaction, true);
    }
    footprint->reads.AddKey(key);
  }
  return false;
}

Status StatementScope::AddWrite(const Mutation& mutation) {
  ASSIGN_OR_RETURN(Transaction * transaction, EnterTransaction());
  const uint64_t number = transaction->GetWriteSet().GetWriteCount();
  RETURN_IF_ERROR(transaction->AddWrite(mutation));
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

Status StatementScope::DropKeyspace(KeyspaceId keyspace) {
  ASSIGN_OR_RETURN(Transaction * transaction, EnterTransaction());
  RETURN_IF_ERROR(connection_.CheckWritable());
  RETURN_IF_ERROR(transaction->ApplyDeferredUpdate());
  transaction->DropKeyspace(keyspace);
  return {};
}

Result<bool> StatementScope::TryDeferUpdate(
    std::string_view key, absl::FunctionRef<std::unique_ptr<DeferredUpdate>()> create_update) {
  ASSIGN_OR_RETURN(Transaction * transaction, EnterTransaction());
  TransactionNodeContext& node = connection_.GetNode();
  if (!connection_.IsOnPrimary() || !node.options.defers_contended_updates || progress_.parent ||
      transaction->GetIsolationLevel() != IsolationLevel::kReadCommitted ||
      !connection_.GetPrimary().rows.IsContended(key)) {
    return false;
  }
  RETURN_IF_ERROR(connection_.CheckWritable());
  RETURN_IF_ERROR(transaction->ApplyDeferredUpdate());
  transaction->BeginOperation();
  ConnectionLocks& locks = connection_.GetLocks();
  RETURN_IF_ERROR(locks.AdmitRowLock(waiter_, key));
  LockOwner& owner = locks.GetOwner();
  std::string& value = transaction->GetBuffers().row_value;
  // An increment lock has no compact form.
  if (owner.compacted_lock_count > 0 ||
      owner.row_locks.size() + 1 >= node.options.compact_lock_threshold) {
    return false;
  }

  const size_t lock_count = owner.row_locks.size();
  RowLockAttempt attempt;
  attempt.key = key;
  attempt.mode = kIncrementMode;
  attempt.value = &value;
  RETURN_IF_ERROR(locks.AcquireRowLock(waiter_, owner, attempt).GetStatus());
  std::unique_ptr<DeferredUpdate> update;
  // A foreign key check often precedes the update. With any stronger lock, the transaction may have
  // written the row.
  if ((!attempt.was_held || attempt.previous_modes == ToModeSet(RowLockMode::kKeyShare)) &&
      attempt.version.presence == RowPresence::kPresent) {
    update = create_update();
  }
  if (!update || !update->HasMargin(value)) {
    connection_.GetPrimary().rows.ReleaseLocks(owner, lock_count);
    return false;
  }
  ++node.GetCounters().deferred_update_count;
  transaction->DeferUpdate(key, std::move(update), GetOptions().lock_timeout);
  return true;
}

}  // namespace tallydb

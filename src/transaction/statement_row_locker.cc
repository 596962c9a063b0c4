#include "transaction/statement_row_locker.h"

#include <absl/cleanup/cleanup.h>

#include "transaction/engine_reads.h"
#include "transaction/isolation/locked_reads.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/locks/row_cache_loader.h"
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
    if (is_present) connection.GetNode().row_cache_loader->RecordMiss(key);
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
  bool is_conflict = is_present;
  if (!request.rejects_new_row && !request.lock_absent_key) {
    ASSIGN_OR_RETURN(is_conflict, ReadEngineRow(*snapshot.snapshot, key, value));
  }
  if (!is_conflict) return false;
  return MakeConcurrentUpdateError(transaction, is_present);
}

LockedRowState GetOwnRowState(const StatementScope& statement, const Write& write) {
  const bool is_put = write.mutation.type != MutationType::kDelete;
  if (write.number >= statement.GetVisibleWriteCount())
    return is_put ? LockedRowState::kWrittenByStatement : LockedRowState::kDeletedByStatement;
  return is_put ? LockedRowState::kPresent : LockedRowState::kAbsent;
}

Status MakeUnknownRowError() {
  return MakeError(StatusCode::kSerializationFailure,
                   "could not serialize access due to concurrent update of primary keys")
      .WithDetail("The row can have been replaced, or given another primary key.");
}

}  // namespace

struct StatementRowLocker::RowRead {
  bool is_probe = false;     // An input: kProbeMode replaces the mode of the request.
  bool follows_row = false;  // An input; see RowLockAttempt.
  bool is_own_write = false;
  RowModeSet other_modes = 0;  // Of the holders, if the row is skipped.
  RowVersion version;
};

Result<LockedRowState> StatementRowLocker::AcquireAndReadRow(Transaction& transaction,
                                                             std::string_view key,
                                                             const RowLockRequest& request,
                                                             std::string& value, RowRead& read) {
  RETURN_IF_ERROR(connection_.CheckWritable());
  const uint64_t operation_number = transaction.BeginOperation();
  ConnectionLocks& locks = connection_.GetLocks();
  LockOwner& owner = locks.GetOwner();
  RETURN_IF_ERROR(
      locks.AdmitRowLock(waiter_, key, /*can_compact=*/!request.keeps_locks_releasable));
  ReadWriteSet* read_write_set = transaction.GetReadWriteSet();
  const bool checks_snapshot =
      request.check_snapshot && transaction.GetIsolationLevel() != IsolationLevel::kReadCommitted;
  if (checks_snapshot && read_write_set) {
    read_write_set->reads.AddKey(key);
  } else if (LockedReads* locked_reads = transaction.GetLockedReads()) {
    locked_reads->AddKey(key);
  }

  // The lock of an own write covers KEY SHARE, and no rollback can undo it without that write.
  if (request.mode == RowLockMode::kKeyShare && !read.is_probe && !owner.has_unlocked_writes) {
    ASSIGN_OR_RETURN(const auto write,
                     transaction.GetWriteSet().FindWrite(key, WriteSet::kAllWrites));
    if (write && write->mutation.type == MutationType::kPut) {
      owner.transitions.EndTentativeLock();
      read.is_own_write = true;
      value.assign(write->mutation.value);
      return GetOwnRowState(statement_, *write);
    }
  }

  if (request.mode != RowLockMode::kKeyShare && !read.is_probe)
    connection_.GetDependentKeyPrefetcher().PrefetchDependentKeys(connection_, key);
  const size_t lock_count = owner.row_locks.size();
  std::optional<RowLockAttempt> attempt;
  // If the key has changed since the snapshot, the result does not depend on its current holder.
  const bool checks_before_wait =
      checks_snapshot && !request.rejects_new_row && !request.lock_absent_key;
  const auto acquire_once = [&](bool requires_row, bool can_wait) {
    attempt.emplace();
    attempt->key = key;
    attempt->mode = read.is_probe ? kProbeMode : ToModeSet(request.mode);
    if (request.is_increment) attempt->mode = kIncrementMode;
    attempt->is_write = (attempt->mode & kWriteModes) != 0 && !request.is_lock_only;
    attempt->is_insertion = request.lock_absent_key && !read.is_probe;
    attempt->is_tentative = request.is_tentative;
    attempt->follows_row = read.follows_row;
    attempt->can_wait = can_wait;
    attempt->requires_row = requires_row;
    attempt->value = &value;
    attempt->is_rejectable = checks_snapshot && !request.is_increment;
    if (checks_before_wait) attempt->maximum_write_index = transaction.GetSnapshot().applied_index;
    return locks.AcquireRowLock(waiter_, owner, *attempt);
  };
  // A rejected request has the result that a grant at that time would give.
  const auto acquire = [&](bool requires_row, bool can_wait) -> Result<Outcome> {
    while (true) {
      ASSIGN_OR_RETURN(const Outcome outcome, acquire_once(requires_row, can_wait));
      if (outcome != Outcome::kRejected) return outcome;
      ASSIGN_OR_RETURN(const bool has_changed,
                       HasChangedSinceSnapshot(transaction.GetSnapshot(), key, attempt->version));
      if (has_changed && checks_before_wait) return Outcome::kAbsent;
      if (has_changed && attempt->version.presence == RowPresence::kPresent)
        return MakeConcurrentUpdateError(transaction, /*is_present=*/true);
    }
  };
  const bool can_wait = request.wait_policy == WaitPolicy::kWait;
  ASSIGN_OR_RETURN(Outcome outcome, acquire(!request.lock_absent_key && !request.expects_row,
                                            can_wait && !checks_before_wait));
  if (checks_before_wait && outcome != Outcome::kGranted && outcome != Outcome::kAbsent) {
    ASSIGN_OR_RETURN(const bool has_changed,
                     HasChangedSinceSnapshot(transaction.GetSnapshot(), key, attempt->version));
    if (has_changed) {
      connection_.GetReplyBarrier().AddDependency(attempt->version.dependency_index);
      outcome = Outcome::kAbsent;
    } else if (outcome == Outcome::kBlocked && can_wait) {
      ASSIGN_OR_RETURN(outcome, acquire(/*requires_row=*/false, can_wait));
    }
  }
  if (outcome == Outcome::kBlockedOnUnknownRow) {
    // A row that another transaction is inserting is not waited for.
    ASSIGN_OR_RETURN(const bool is_visible, ReadPublishedRow(connection_, key, value, nullptr));
    outcome = Outcome::kAbsent;
    if (is_visible) {
      ASSIGN_OR_RETURN(outcome, acquire(/*requires_row=*/false, can_wait));
    }
  }
  RowVersion& version = read.version = attempt->version;
  if (outcome == Outcome::kBlocked) {
    read.other_modes = attempt->other_modes;
    if (request.wait_policy == WaitPolicy::kSkipLocked) return LockedRowState::kSkipped;
    return MakeError(StatusCode::kLockNotAvailable, "could not obtain lock on row");
  }
  if (owner.row_locks.size() > lock_count) {
    undoable_operation_number_ = operation_number;
    undoable_key_hash_ = HashRowKey(key);
  }

  if (attempt->was_held || owner.has_unlocked_writes) {
    ASSIGN_OR_RETURN(const auto write,
                     transaction.GetWriteSet().FindWrite(key, WriteSet::kAllWrites));
    if (write) {
      read.is_own_write = true;
      if (write->mutation.type == kReservationWrite) {
        RETURN_IF_ERROR(ApplyEncodedReservation(*connection_.GetNode().column_codec,
                                                write->mutation.value, value));
      } else {
        value.assign(write->mutation.value);
      }
      return GetOwnRowState(statement_, *write);
    }
  }

  bool is_present = outcome == Outcome::kGranted && version.presence == RowPresence::kPresent;
  if (outcome == Outcome::kGranted && version.presence == RowPresence::kUnknown) {
    const ReadView* snapshot = statement_.GetReader().FindSnapshot();
    if (request.snapshot_value && snapshot && version.write_index <= snapshot->applied_index) {
      value.assign(*request.snapshot_value);
      is_present = true;
    } else if (attempt->is_insertion && connection_.IsKeyUnwritten(key, version.write_index)) {
      if (attempt->lock)
        connection_.GetPrimary().rows.FillVersion(*attempt->lock, version.write_index,
                                                  std::nullopt);
    } else {
      const PublicationQueue& publications = connection_.GetPrimary().publications;
      CHECK(version.write_index <= publications.GetPublishedIndex() || publications.IsStopped(),
            "the pending version at index {} is not cached", version.write_index);
      const uint64_t initial_read_count = fiber_read_count;
      ASSIGN_OR_RETURN(is_present, ReadPublishedRow(connection_, key, value, attempt->lock));
      if (fiber_read_count != initial_read_count && attempt->is_insertion)
        DependentKeyPrefetcher::RecordDiskRead(connection_, key);
      if (read.is_probe) {  // It excludes no writer, so the row can be newer than `version`.
        ASSIGN_OR_RETURN(version.write_index, connection_.GetPublishedIndex());
      }
    }
  }
  if (checks_snapshot) {
    // Without the lock, `version` can be older than the state that was read.
    if (outcome == Outcome::kAbsent) {
      is_present = version.presence == RowPresence::kPresent;  // Selects the error message.
      version = {.write_index = LogIndex{UINT64_MAX}, .is_write_index_exact = true};
    }
    ASSIGN_OR_RETURN(is_present,
                     CheckAgainstSnapshot(transaction, key, request, version, is_present, value));
  }
  if (is_present) return LockedRowState::kPresent;
  if (!request.lock_absent_key) UndoLastRowLock(key);
  return LockedRowState::kAbsent;
}

Result<LockedRowState> StatementRowLocker::LockRowVersion(std::string_view key,
                                                          const RowLockRequest& request,
                                                          std::string& value, RowRead& read) {
  ASSIGN_OR_RETURN(Transaction * transaction, statement_.EnterTransaction());
  ASSIGN_OR_RETURN(const LockedRowState state,
                   AcquireAndReadRow(*transaction, key, request, value, read));
  waiter_.RecordRowSize(value.size());
  statement_
      .RegisterWithReplyBarrier();  // Earlier replies can have passed the barrier during the wait.
  const bool is_precondition = request.is_precondition && state == LockedRowState::kPresent;
  if (is_precondition || state >= LockedRowState::kWrittenByStatement) return state;
  statement_.RecordLockedKey(key);
  return state;
}

Result<LockedRowState> StatementRowLocker::LockRow(std::string_view key,
                                                   const RowLockRequest& request,
                                                   std::string& value) {
  RowRead read;
  return LockRowVersion(key, request, value, read);
}

Result<LockedRowState> StatementRowLocker::LockAndFollowRow(
    std::string_view key, RemovalPosition position, RowLockRequest request, std::string& value,
    std::string& moved_key, RowChanges* changes) {
  moved_key.clear();
  ASSIGN_OR_RETURN(Transaction* const transaction, statement_.EnterTransaction());
  transaction->BeginOperation();  // Even if the row is gone, no earlier lock can be undone.
  const bool is_read_committed = transaction->GetIsolationLevel() == IsolationLevel::kReadCommitted;
  if (!is_read_committed) {
    if (request.check_snapshot) return LockRow(key, request, value);
    // The snapshot can precede a removal that has made way for an own row.
    ASSIGN_OR_RETURN(const bool is_own_row, statement_.IsWrittenSince(key, 0));
    if (is_own_row) return LockRow(key, request, value);
  }
  RETURN_IF_ERROR(connection_.CheckWritable());
  // The commit of a removal makes the lock of a waiting request tentative.
  const absl::Cleanup end_tentative_lock = [&] {
    if (!request.is_tentative) EndTentativeLock();
  };
  RemovalHistory& history = connection_.GetPrimary().removals;
  const LogIndex complete_index = position.GetCompleteIndex();
  LockedRowState state = LockedRowState::kAbsent;
  bool can_be_other_row = true;
  bool can_follow_deletion = false;
  LogIndex write_bound{UINT64_MAX};
  while (true) {
    std::optional<RowRemoval> removal = history.FindNextRemoval(key, position);
    if (!removal) {
      RowRead read{.follows_row = true};
      ASSIGN_OR_RETURN(state, LockRowVersion(key, request, value, read));
      removal = history.FindNextRemoval(key, position);
      if (!removal) {
        if (changes != nullptr && !read.is_own_write) {
          connection_.GetReplyBarrier().AddDependency(read.version.dependency_index);
          *changes = {.is_rewritten = read.version.is_write_index_exact &&
                                      read.version.write_index > position.index,
                      .can_have_key_write =
                          read.version.key_write_index > complete_index || !moved_key.empty(),
                      .has_uncommitted_non_key_write =
                          (read.other_modes & (kNonKeyWriteFlag | kReservationFlag)) != 0};
          // Without an exact write index, an equal value can hide a key write and its reversal.
          if (changes->can_have_key_write && !is_read_committed &&
              !read.version.is_write_index_exact && state == LockedRowState::kPresent &&
              value == request.snapshot_value) {
            ASSIGN_OR_RETURN(
                changes->is_rewritten,
                HasChangedSinceSnapshot(transaction->GetSnapshot(), key, read.version));
          }
        }
        const bool has_changed = state == LockedRowState::kPresent && !read.is_own_write &&
                                 read.version.write_index > complete_index &&
                                 value != request.snapshot_value;
        if (has_changed && moved_key.empty()) write_bound = read.version.write_index;
        can_follow_deletion |= has_changed && read.version.deletion_index > complete_index;
        can_be_other_row = has_changed || (state == LockedRowState::kAbsent && request.expects_row);
        break;
      }
      UndoLastRowLock(key);
      state = LockedRowState::kAbsent;
    }
    connection_.GetReplyBarrier().AddDependency(position.index);
    statement_.progress_.has_revealed_read = true;
    if (removal->kind == RowRemoval::Kind::kUnknown) return MakeUnknownRowError();
    if (removal->kind != RowRemoval::Kind::kMoved || !is_read_committed) break;
    if (GetKeyspace(removal->new_key) != GetKeyspace(key)) {
      return MakeError(
          StatusCode::kSerializationFailure,
          "row to be locked was already moved to another partition due to concurrent update");
    }
    key = moved_key = std::move(removal->new_key);
    can_follow_deletion = true;  // The moved row can be one that was inserted later.
    request.snapshot_value.reset();
    request.expects_row = true;
  }
  if (can_be_other_row &&
      history.IsIncomplete(key, complete_index, can_follow_deletion, write_bound))
    return MakeUnknownRowError();
  return state;
}

Result<bool> StatementRowLocker::ReadNewestVersion(std::string_view key, std::string& value,
                                                   RemovalPosition& read_position) {
  const RowLockRequest request{.mode = RowLockMode::kKeyShare,
                               .wait_policy = WaitPolicy::kSkipLocked,
                               .check_snapshot = false,
                               .is_precondition = true};
  ASSIGN_OR_RETURN(const LockedRowState state, LockRow(key, request, value));
  read_position = statement_.GetReader().GetNewestKnownPosition();
  UndoLastRowLock(key);  // Writers lock a row before its index entries.
  if (state != LockedRowState::kSkipped) return HasValue(state);
  ASSIGN_OR_RETURN(const auto view, statement_.GetReader().ReadLatestView());
  read_position = {view->applied_index};
  return statement_.GetReader().ReadCommittedRow(*view, key, value);
}

Result<LockedRowState> StatementRowLocker::ProbeRow(std::string_view key,
                                                    const RowLockRequest& request,
                                                    std::string& value) {
  RowRead read{.is_probe = true};
  Result<LockedRowState> state = LockRowVersion(key, request, value, read);
  UndoLastRowLock(key);
  return state;
}

Result<LockedRowState> StatementRowLocker::LockKeyIfAbsent(std::string_view key,
                                                           RowLockRequest request,
                                                           std::string& value, RowRead& read) {
  request.mode = RowLockMode::kUpdate;
  request.lock_absent_key = true;
  request.is_tentative = true;
  const absl::Cleanup end_tentative_lock = [this] { EndTentativeLock(); };
  const WaitPolicy wait_policy = std::exchange(request.wait_policy, WaitPolicy::kSkipLocked);
  ASSIGN_OR_RETURN(LockedRowState state, LockRowVersion(key, request, value, read));
  if (state == LockedRowState::kSkipped) {
    request.wait_policy = wait_policy;
    read.is_probe = true;
    ASSIGN_OR_RETURN(state, LockRowVersion(key, request, value, read));
    UndoLastRowLock(key);
    if (state != LockedRowState::kAbsent) return state;
    read.is_probe = false;
    ASSIGN_OR_RETURN(state, LockRowVersion(key, request, value, read));
  }
  if (HasValue(state)) UndoLastRowLock(key);
  return state;
}

Result<LockedRowState> StatementRowLocker::LockKeyIfAbsent(std::string_view key,
                                                           const RowLockRequest& request,
                                                           std::string& value) {
  RowRead read;
  return LockKeyIfAbsent(key, request, value, read);
}

Status StatementRowLocker::ReportConcurrentWrite(bool is_present) {
  return MakeConcurrentUpdateError(connection_.GetTransaction(), is_present);
}

bool StatementRowLocker::CanUndoLastRowLock(std::string_view key) const {
  const Transaction* transaction =
      connection_.FindTransaction(statement_.progress_.transaction_number);
  return transaction && transaction->GetOperationNumber() == undoable_operation_number_ &&
         HashRowKey(key) == undoable_key_hash_;
}

void StatementRowLocker::EndTentativeLock() {
  if (connection_.IsOnPrimary()) connection_.GetLocks().GetOwner().transitions.EndTentativeLock();
}

void StatementRowLocker::UndoLastRowLock(std::string_view key) {
  if (CanUndoLastRowLock(key)) ReleaseUnwrittenRowLocks(GetRowLockCount() - 1);
}

void StatementRowLocker::KeepLastRowLockWithoutWrite(std::string_view key) {
  if (!CanUndoLastRowLock(key)) return;
  connection_.GetPrimary().rows.UndoLastWriterFlag(connection_.GetLocks().GetOwner());
}

Result<bool> StatementRowLocker::UpgradeOrUndoLastRowLock(std::string_view key) {
  const size_t retained_count = GetRowLockCount() - (CanUndoLastRowLock(key) ? 1 : 0);
  KeepLastRowLockWithoutWrite(key);  // The write belongs to the stronger lock.
  const RowLockRequest request{.mode = RowLockMode::kUpdate,
                               .wait_policy = WaitPolicy::kSkipLocked,
                               .check_snapshot = false,
                               .keeps_locks_releasable = true};
  ASSIGN_OR_RETURN(const LockedRowState state,
                   LockRow(key, request, connection_.GetTransaction().GetBuffers().row_value));
  if (state == LockedRowState::kSkipped) ReleaseUnwrittenRowLocks(retained_count);
  return state != LockedRowState::kSkipped;
}

size_t StatementRowLocker::GetRowLockCount() const {
  return connection_.IsOnPrimary() ? connection_.GetLocks().GetOwner().GetRowLockCount() : 0;
}

void StatementRowLocker::ReleaseUnwrittenRowLocks(size_t retained_count) {
  connection_.GetTransaction().BeginOperation();
  connection_.GetPrimary().rows.ReleaseLocks(connection_.GetLocks().GetOwner(), retained_count);
}

Result<bool> StatementRowLocker::LockKeyForInsertion(const Transaction& transaction,
                                                     std::string_view key, bool is_primary_key) {
  std::string& old_value = transaction.GetBuffers().row_value;
  RowRead read;
  ASSIGN_OR_RETURN(const LockedRowState row_state,
                   LockKeyIfAbsent(key, {.check_snapshot = false}, old_value, read));
  const RowVersion& version = read.version;
  if (!HasValue(row_state)) {
    if (read.is_own_write && is_primary_key) {
      connection_.GetLocks().GetOwner().removals.Add(RowRemoval::Kind::kReplaced, key);
    }
    if (!read.is_own_write && transaction.GetIsolationLevel() != IsolationLevel::kReadCommitted &&
        version.write_index > transaction.GetSnapshot().applied_index) {
      ASSIGN_OR_RETURN(const bool is_in_snapshot,
                       ReadEngineRow(*transaction.GetSnapshot().snapshot, key, old_value));
      if (is_in_snapshot) RETURN_IF_ERROR(statement_.MarkKeyAsReused(key));
    }
    return true;
  }
  if (ReadWriteSet* read_write_set = transaction.GetReadWriteSet()) {
    // A transaction that has seen the key absent must not also see it present.
    ASSIGN_OR_RETURN(const bool has_changed,
                     HasChangedSinceSnapshot(transaction.GetSnapshot(), key, version));
    if (has_changed && read_write_set->reads.ContainsKey(key)) {
      return MakeConcurrentUpdateError(transaction, true);
    }
    read_write_set->reads.AddKey(key);
  }
  return false;
}

}  // namespace tallydb

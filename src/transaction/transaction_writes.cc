// Locking reads and writes of Transaction.

#include "transaction/engine_reads.h"
#include "transaction/transaction_state.h"

namespace tallydb {
namespace {

using Outcome = RowTable::Outcome;

// Reads a row that has no pending version from the newest published state.
Result<bool> ReadPublishedRow(TransactionState& state, std::string_view key, std::string& value,
                              RowLock* lock_to_fill) {
  ++state.counters.row_cache_miss_count;
  ASSIGN_OR_RETURN(const auto view, state.primary->GetReadView());
  ASSIGN_OR_RETURN(const bool is_present, ReadEngineRow(*view->snapshot, key, value));
  if (lock_to_fill) {
    state.primary->rows.FillVersion(
        *lock_to_fill, view->applied_index,
        is_present ? std::optional<std::string_view>(value) : std::nullopt);
  }
  return is_present;
}

Result<bool> HasChangedSinceSnapshot(TransactionState& state, std::string_view key,
                                     const RowVersion& version) {
  if (version.write_index <= state.snapshot->applied_index) return false;
  if (version.is_write_index_exact) return true;
  Result<bool> has_newer_version = false;
  RunBlocking([&] { has_newer_version = state.snapshot->snapshot->HasNewerVersion(key); });
  return has_newer_version;
}

Status MakeConcurrentUpdateError(TransactionState& state, bool is_present) {
  ++state.counters.serialization_failure_count;
  return MakeError(StatusCode::kSerializationFailure,
                   "could not serialize access due to concurrent {}",
                   is_present ? "update" : "delete");
}

// Applies the rule of REPEATABLE READ to a locked row whose newest state is `is_present` and
// `value`. Returns whether the statement sees the row.
Result<bool> CheckAgainstSnapshot(TransactionState& state, std::string_view key,
                                  const RowLockRequest& request, const RowVersion& version,
                                  bool is_present, std::string& value) {
  RETURN_IF_ERROR(state.EnsureSnapshot());
  ASSIGN_OR_RETURN(const bool has_changed, HasChangedSinceSnapshot(state, key, version));
  if (!has_changed) return is_present;
  ASSIGN_OR_RETURN(const bool is_in_snapshot, ReadEngineRow(*state.snapshot->snapshot, key, value));
  if (is_in_snapshot && is_present && request.mode == RowLockMode::kKeyShare) return true;
  if (!is_in_snapshot && !(is_present && request.lock_absent_key)) return false;
  return MakeConcurrentUpdateError(state, is_present);
}

}  // namespace

Result<LockedRowState> TransactionState::LockRow(std::string_view key,
                                                 const RowLockRequest& request, std::string& value,
                                                 RowVersion& version) {
  RETURN_IF_ERROR(PrepareForRowLock(key));
  const bool checks_snapshot =
      request.check_snapshot && isolation_level != IsolationLevel::kReadCommitted;
  if (checks_snapshot && footprint) footprint->reads.AddKey(key);

  const size_t lock_count = owner->row_locks.size();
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
    ASSIGN_OR_RETURN(outcome, AcquireRowLock(*owner, *attempt));
    if (outcome == Outcome::kBlockedOnUnknownRow) {
      // A row that another transaction is inserting is not waited for.
      ASSIGN_OR_RETURN(const bool is_published, ReadPublishedRow(*this, key, value, nullptr));
      if (!is_published) outcome = Outcome::kAbsent;
    }
  }
  if (outcome == Outcome::kBlocked) {
    if (request.wait_policy == WaitPolicy::kSkipLocked) return LockedRowState::kSkipped;
    return MakeError(StatusCode::kLockNotAvailable, "could not obtain lock on row");
  }
  is_last_lock_undoable = owner->row_locks.size() > lock_count;
  version = attempt->version;

  if (attempt->was_held) {
    ASSIGN_OR_RETURN(const auto write, write_set.FindWrite(key, WriteSet::kAllWrites));
    if (write) {
      value.assign(write->mutation.value);
      const bool is_put = write->mutation.type == MutationType::kPut;
      if (write->number >= statement_write_count) {
        return is_put ? LockedRowState::kWrittenByStatement : LockedRowState::kDeletedByStatement;
      }
      return is_put ? LockedRowState::kPresent : LockedRowState::kAbsent;
    }
  }

  bool is_present = outcome == Outcome::kGranted && version.presence == RowPresence::kPresent;
  if (outcome == Outcome::kGranted && version.presence == RowPresence::kUnknown) {
    if (request.snapshot_value && snapshot && version.write_index <= snapshot->applied_index) {
      value.assign(*request.snapshot_value);
      is_present = true;
    } else {
      ASSIGN_OR_RETURN(is_present, ReadPublishedRow(*this, key, value, attempt->lock));
    }
  }
  if (checks_snapshot) {
    // Without the lock, `version` can be older than the state that was read.
    if (outcome == Outcome::kAbsent) {
      version = {.write_index = LogIndex{UINT64_MAX}, .is_write_index_exact = true};
    }
    ASSIGN_OR_RETURN(is_present,
                     CheckAgainstSnapshot(*this, key, request, version, is_present, value));
  }
  if (is_present) return LockedRowState::kPresent;
  if (!request.lock_absent_key) UndoLastRowLock();
  return LockedRowState::kAbsent;
}

void TransactionState::UndoLastRowLock() {
  if (!std::exchange(is_last_lock_undoable, false)) return;
  primary->rows.ReleaseLocks(*owner, owner->compacted_lock_count + owner->row_locks.size() - 1);
}

Status TransactionState::AddWrite(const Mutation& mutation) {
  RETURN_IF_ERROR(CheckWritable());
  if (mutation.key.size() > kMaximumKeySizeBytes) [[unlikely]] {
    return MakeKeySizeError(mutation.key);
  }
  is_last_lock_undoable = false;
  has_catalog_writes |= GetKeyspace(mutation.key) == kCatalogKeyspace;
  if (isolation_level == IsolationLevel::kSerializable) {
    RETURN_IF_ERROR(EnsureSnapshot());
    footprint->writes.AddKey(mutation.key);
  }
  return write_set.AddWrite(mutation);
}

Status TransactionState::ApplyDeferredUpdateNow() {
  const std::unique_ptr<DeferredUpdate> update = std::move(deferred_update);
  std::string current_value;
  RowVersion version;
  ASSIGN_OR_RETURN(const LockedRowState row_state,
                   LockRow(deferred_key, {}, current_value, version));
  // Only another holder of kIncrementMode that went on to delete the row can cause this.
  if (row_state != LockedRowState::kPresent) return MakeConcurrentUpdateError(*this, false);
  std::string new_value;
  RETURN_IF_ERROR(update->ComputeValue(current_value, new_value));
  return AddWrite({MutationType::kPut, deferred_key, new_value});
}

Result<LockedRowState> Transaction::LockRow(std::string_view key, const RowLockRequest& request,
                                            std::string& value) {
  RowVersion version;
  return state_->LockRow(key, request, value, version);
}

void Transaction::MarkKeyAsMoved(std::string_view key) { state_->primary->moved_keys.AddKey(key); }

bool Transaction::MayKeyHaveMoved(std::string_view key) const {
  return state_->primary && state_->primary->moved_keys.MayContainKey(key);
}

void Transaction::UndoLastRowLock() { state_->UndoLastRowLock(); }

Result<bool> Transaction::Insert(std::string_view key, std::string_view value) {
  TransactionState& state = *state_;
  const RowLockRequest request{
      .mode = RowLockMode::kUpdate, .lock_absent_key = true, .check_snapshot = false};
  RowVersion version;
  ASSIGN_OR_RETURN(const LockedRowState row_state,
                   state.LockRow(key, request, state.value_buffer, version));
  if (row_state == LockedRowState::kAbsent || row_state == LockedRowState::kDeletedByStatement) {
    RETURN_IF_ERROR(state.AddWrite({MutationType::kPut, key, value}));
    return true;
  }
  state.UndoLastRowLock();
  if (state.footprint) {
    // A transaction that has seen the key absent must not also see it present.
    ASSIGN_OR_RETURN(const bool has_changed, HasChangedSinceSnapshot(state, key, version));
    if (has_changed && state.footprint->reads.ContainsKey(key)) {
      return MakeConcurrentUpdateError(state, true);
    }
    state.footprint->reads.AddKey(key);
  }
  return false;
}

Status Transaction::Put(std::string_view key, std::string_view value) {
  return state_->AddWrite({MutationType::kPut, key, value});
}

Status Transaction::Delete(std::string_view key) {
  return state_->AddWrite({MutationType::kDelete, key});
}

Status Transaction::DropKeyspace(KeyspaceId keyspace) {
  RETURN_IF_ERROR(state_->CheckWritable());
  RETURN_IF_ERROR(state_->ApplyDeferredUpdate());
  auto& keyspaces = state_->dropped_keyspaces;
  if (std::find(keyspaces.begin(), keyspaces.end(), keyspace) == keyspaces.end()) {
    keyspaces.push_back(keyspace);
  }
  if (state_->footprint) state_->footprint->writes.AddRange(MakeKeyspaceRange(keyspace));
  return {};
}

Result<bool> Transaction::TryDeferUpdate(
    std::string_view key, absl::FunctionRef<std::unique_ptr<DeferredUpdate>()> create_update) {
  TransactionState& state = *state_;
  if (!state.primary || !state.options.defers_contended_updates || state.has_savepoints ||
      state.isolation_level != IsolationLevel::kReadCommitted ||
      !state.primary->rows.IsContended(key)) {
    return false;
  }
  RETURN_IF_ERROR(state.PrepareForRowLock(key));
  LockOwner& owner = *state.owner;
  // An increment lock has no compact form.
  if (owner.compacted_lock_count > 0 ||
      owner.row_locks.size() + 1 >= state.options.compact_lock_threshold) {
    return false;
  }

  const size_t lock_count = owner.row_locks.size();
  RowLockAttempt attempt;
  attempt.key = key;
  attempt.mode = kIncrementMode;
  attempt.value = &state.value_buffer;
  RETURN_IF_ERROR(state.AcquireRowLock(owner, attempt).GetStatus());
  std::unique_ptr<DeferredUpdate> update;
  // A foreign key check often precedes the update. With any stronger lock, the transaction may have
  // written the row.
  if ((!attempt.was_held || attempt.previous_modes == ToModeSet(RowLockMode::kKeyShare)) &&
      attempt.version.presence == RowPresence::kPresent) {
    update = create_update();
  }
  if (!update || !update->HasMargin(state.value_buffer)) {
    state.primary->rows.ReleaseLocks(owner, lock_count);
    return false;
  }
  ++state.counters.deferred_update_count;
  state.deferred_update = std::move(update);
  state.deferred_key = key;
  return true;
}

}  // namespace tallydb

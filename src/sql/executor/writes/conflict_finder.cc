#include "sql/executor/writes/conflict_finder.h"

namespace tallydb::sql {
namespace {

// FindConflict waits for no lock while it holds the absent key of an earlier arbiter.
bool HoldsProvisionalLock(WaitPolicy wait_policy) { return wait_policy != WaitPolicy::kWait; }

}  // namespace

Status MakeRepeatedUpsertError() {
  return MakeError(StatusCode::kCardinalityViolation,
                   "ON CONFLICT DO UPDATE command cannot affect row a second time");
}

Result<bool> ConflictFinder::FindConflict(RowView inserted_row, std::span<Value> conflicting_row) {
  StatementScope& statement = execution_.GetStatement();
  const std::vector<const Index*>& arbiters = clause_.arbiters;
  const size_t initial_lock_count = statement.GetRowLocker().GetRowLockCount();
  const uint64_t initial_write_count = statement.GetWriteCount();
  const auto release_locks = [&]() -> Status {
    if (statement.GetWriteCount() != initial_write_count)
      return {StatusCode::kFeatureNotSupported,
              "a function in an arbiter index of ON CONFLICT has written a row"};
    statement.GetRowLocker().ReleaseUnwrittenRowLocks(initial_lock_count);
    return {};
  };
  WaitPolicy wait_policy = WaitPolicy::kWait;
  mismatch_count_ = 0;
  for (size_t position = 0; position < arbiters.size();) {
    const Index& index = *arbiters[position++];
    ASSIGN_OR_RETURN(Finding finding,
                     SearchArbiter(index, inserted_row, conflicting_row, wait_policy));
    if (finding == Finding::kAbsentKeyLocked) wait_policy = WaitPolicy::kSkipLocked;
    if (finding == Finding::kAbsentKeyLocked || finding == Finding::kNoEntry) continue;
    if (std::exchange(wait_policy, WaitPolicy::kWait) != WaitPolicy::kWait) {
      RETURN_IF_ERROR(release_locks());
      ASSIGN_OR_RETURN(finding, SearchArbiter(index, inserted_row, conflicting_row, wait_policy));
    }
    if (finding == Finding::kConflict) {
      if (!clause_.is_update || row_state_ == LockedRowState::kPresent) {
        return true;
      }
      return MakeRepeatedUpsertError();
    }
    RETURN_IF_ERROR(release_locks());
    RETURN_IF_ERROR(statement.CheckInterrupts());
    position = 0;
  }
  return false;
}

Result<ConflictFinder::Finding> ConflictFinder::SearchArbiter(const Index& index,
                                                              RowView inserted_row,
                                                              std::span<Value> conflicting_row,
                                                              WaitPolicy wait_policy) {
  if (index.keyspace == table_.keyspace) {
    EncodeIndexColumns(index, inserted_row, row_key_);
    return ReadRow(/*locks_absent_key=*/true, wait_policy, conflicting_row);
  }
  ASSIGN_OR_RETURN(const bool can_conflict,
                   writer_.ComputeUniqueKey(index, inserted_row, inserted_entry_.key));
  if (!can_conflict) return Finding::kNoEntry;
  const RowLockRequest request{.wait_policy = wait_policy,
                               .check_snapshot = false,
                               .is_precondition = true,
                               .keeps_locks_releasable = HoldsProvisionalLock(wait_policy)};
  ASSIGN_OR_RETURN(const LockedRowState state,
                   execution_.GetStatement().GetRowLocker().LockKeyIfAbsent(inserted_entry_.key,
                                                                            request, value_));
  if (state == LockedRowState::kSkipped) return Finding::kRetry;
  if (!HasValue(state)) return Finding::kAbsentKeyLocked;
  RETURN_IF_ERROR(DecodeRowKey(table_, index, inserted_entry_.key, value_, row_key_));
  ASSIGN_OR_RETURN(const Finding finding,
                   ReadRow(/*locks_absent_key=*/false, wait_policy, conflicting_row));
  if (finding == Finding::kConflict) {
    RETURN_IF_ERROR(writer_.ComputeEntry(index, conflicting_row, row_key_, conflicting_entry_));
    if (conflicting_entry_.key == inserted_entry_.key) return Finding::kConflict;
  }
  if (!index.is_valid && finding != Finding::kRetry)
    return LockStaleEntry(index, wait_policy, conflicting_row);
  // In a valid index, each mismatch needs a commit between the two reads.
  constexpr int kMaximumMismatchCount = 10'000;
  if (++mismatch_count_ < kMaximumMismatchCount) return Finding::kRetry;
  return MakeDanglingEntryError(table_, index);
}

Result<ConflictFinder::Finding> ConflictFinder::LockStaleEntry(const Index& index,
                                                               WaitPolicy wait_policy,
                                                               std::span<Value> row) {
  StatementScope& statement = execution_.GetStatement();
  const RowLockRequest request{.mode = RowLockMode::kUpdate,
                               .wait_policy = wait_policy,
                               .check_snapshot = false,
                               .keeps_locks_releasable = HoldsProvisionalLock(wait_policy)};
  ASSIGN_OR_RETURN(const LockedRowState state,
                   statement.GetRowLocker().LockRow(inserted_entry_.key, request, value_));
  if (!HasValue(state) || value_ != GetRowLocator(row_key_)) return Finding::kRetry;
  // The row can have got the key again before this lock.
  RemovalPosition unused_position;
  ASSIGN_OR_RETURN(const bool has_row,
                   statement.GetRowLocker().ReadNewestVersion(row_key_, value_, unused_position));
  if (!has_row) return Finding::kAbsentKeyLocked;
  RETURN_IF_ERROR(DecodeTableRow(table_, value_, row));
  RETURN_IF_ERROR(writer_.ComputeEntry(index, row, row_key_, conflicting_entry_));
  return conflicting_entry_.key == inserted_entry_.key ? Finding::kRetry
                                                       : Finding::kAbsentKeyLocked;
}

Result<ConflictFinder::Finding> ConflictFinder::ReadRow(bool locks_absent_key,
                                                        WaitPolicy wait_policy,
                                                        std::span<Value> row) {
  StatementScope& statement = execution_.GetStatement();
  const RowLockRequest request{
      .mode = writer_.AssignsKey() ? RowLockMode::kUpdate : RowLockMode::kNoKeyUpdate,
      .wait_policy = wait_policy,
      .lock_absent_key = locks_absent_key,
      .rejects_new_row = true,
      .expects_row = true,
      .is_lock_only = is_lock_only_,
      .keeps_locks_releasable = HoldsProvisionalLock(wait_policy)};
  if (clause_.is_update) {
    ASSIGN_OR_RETURN(row_state_, statement.GetRowLocker().LockRow(row_key_, request, value_));
  } else if (locks_absent_key) {
    ASSIGN_OR_RETURN(row_state_,
                     statement.GetRowLocker().LockKeyIfAbsent(row_key_, request, value_));
  } else {
    ASSIGN_OR_RETURN(row_state_, statement.GetRowLocker().ProbeRow(row_key_, request, value_));
  }
  if (row_state_ == LockedRowState::kSkipped) return Finding::kRetry;
  if (!HasValue(row_state_)) return Finding::kAbsentKeyLocked;
  RETURN_IF_ERROR(DecodeTableRow(table_, value_, row));
  return Finding::kConflict;
}

}  // namespace tallydb::sql

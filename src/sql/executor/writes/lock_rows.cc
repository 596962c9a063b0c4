#include "sql/executor/writes/lock_rows.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/executor/partition_access.h"
#include "sql/executor/table_layout.h"

namespace tallydb::sql {

LockRows::LockRows(const PlanNode& node, Execution& execution)
    : BasicOperator(node, execution),
      sources_(node_.query->locked_sources),
      rows_(sources_.size()) {
  if (node.inputs[0]->IsUnreadScan()) {
    direct_access_ = &node.inputs[0]->As<TableScanPlan>().access;
    direct_keys_.emplace(*direct_access_, *sources_[0]->table);
    direct_usage_ = GetThreadRelationUsage(direct_access_->GetRelationId(*sources_[0]->table));
  }
  for (const Source* source : sources_) AddOverwrittenSlots(source->extent);
  AddOverwrittenSlots(node_.from_recheck);
}

void LockRows::AddOverwrittenSlots(SlotRange range) {
  for (SlotIndex slot = range.begin; slot < range.end; ++slot) {
    overwritten_slots_.emplace_back(slot, Value());
  }
}

void LockRows::AddOverwrittenSlots(const Recheck& recheck) {
  AddOverwrittenSlots(recheck.slots);
  for (const SlotIndex slot : recheck.nullable_slots)
    overwritten_slots_.emplace_back(slot, Value());
  for (const Recheck& input : recheck.inputs) AddOverwrittenSlots(input);
}

void LockRows::RestoreInputSlots() {
  if (!std::exchange(has_overwritten_slots_, false)) return;
  for (const auto& [slot, value] : overwritten_slots_) evaluator_.GetSlot(slot) = value;
}

// A statement that has a snapshot must find exactly the rows of that snapshot.
bool LockRows::CanLockDirectly() const {
  if (direct_access_ == nullptr) return false;
  const StatementScope& statement = execution_.GetStatement();
  if (statement.GetReader().FindSnapshot() == nullptr ||
      GetReadScope(*sources_[0], statement) == ReadScope::kLatest) {
    return true;
  }
  // Here the lock request compares the row with the snapshot.
  return statement.GetIsolationLevel() != IsolationLevel::kReadCommitted &&
         direct_access_->index == nullptr && !node_.has_filter &&
         sources_[0]->lock->mode != RowLockMode::kKeyShare && !statement.HasReusedKeys();
}

Status LockRows::Open() {
  has_overwritten_slots_ = false;
  is_direct_ = CanLockDirectly();
  if (!is_direct_) return input_->Open();
  direct_usage_->Add(UsageCounter::kScans);
  evaluator_.ResetArena(arena_);
  return direct_keys_->Evaluate(evaluator_);
}

Result<bool> LockRows::Next() {
  while (true) {
    ASSIGN_OR_RETURN(const bool has_candidate, FindCandidate());
    if (!has_candidate) return false;
    ASSIGN_OR_RETURN(const Outcome outcome, LockCandidate());
    if (outcome != Outcome::kSkipped) return true;
  }
}

void LockRows::Close() {
  for (LockedRow& row : rows_) TrimBuffer(row.value);
  if (direct_keys_) direct_keys_->Clear();
  BasicOperator::Close();
}

Result<bool> LockRows::FindCandidate() {
  if (is_direct_) return direct_keys_->Advance();
  RestoreInputSlots();  // A join continues with the values that it has read.
  for (bool is_match = false; !is_match;) {
    ASSIGN_OR_RETURN(const bool has_row, input_->Next());
    if (!has_row) return false;
    if (direct_access_ == nullptr) break;  // The input has a filter.
    evaluator_.ResetArena(arena_);
    ASSIGN_OR_RETURN(is_match, evaluator_.TestConditions(node_.conditions));
  }
  if (!node_.query->modification) return true;
  // A write needs every column, and the scan decodes only those that expressions read.
  const Source& target = *sources_[0];
  if (const Value& row = evaluator_.GetSlot(target.row_slot); !row.IsNull()) {
    RETURN_IF_ERROR(DecodeSourceRow(target, row.GetBytes(), evaluator_.GetSlots(target.columns)));
  } else if (!evaluator_.GetSlot(target.key_slot).IsNull()) {  // The deleted row of a reused key.
    return execution_.GetStatement().GetRowLocker().ReportConcurrentWrite(/*is_present=*/false);
  }
  return true;
}

Result<LockRows::Outcome> LockRows::LockCandidate(RowLockMode minimum_mode) {
  return is_direct_ ? LockDirectly(minimum_mode) : LockScannedRows(minimum_mode);
}

RowLockRequest LockRows::MakeRequest(const Source& source, RowLockMode minimum_mode) const {
  const bool is_write = node_.query->modification.has_value();
  return {.mode = std::max(source.lock->mode, minimum_mode),
          .wait_policy = source.lock->wait_policy,
          .check_snapshot = is_write || !source.reads_latest,
          .rejects_new_row = source.reads_latest,
          .is_lock_only = !is_write || HasBeforeRowTriggers(*node_.query->modification),
          .is_precondition = source.reads_latest && !is_write};
}

Status LockRows::DecodeSourceRow(const Source& source, std::string_view bytes,
                                 std::span<Value> row) {
  return DecodeKeyedRow(execution_, *source.table, evaluator_.GetSlot(source.key_slot).GetBytes(),
                        bytes, row);
}

Status LockRows::LoadRow(const Source& source, const LockedRow& row) {
  if (!row.moved_key.empty()) {
    evaluator_.GetSlot(source.key_slot) = Value::MakeBytes(TypeId::kBytea, row.moved_key);
  }
  return DecodeSourceRow(source, row.value, evaluator_.GetSlots(source.columns));
}

// A statement changes a row at most once, but its foreign key triggers see its changes.
Result<bool> LockRows::IsUsable(const Source& source, LockedRowState state, const LockedRow& row) {
  if (state == LockedRowState::kPresent) return true;
  if (source.reads_latest) return state == LockedRowState::kWrittenByStatement;
  if (state >= LockedRowState::kWrittenByStatement && node_.query->modification) {
    RETURN_IF_ERROR(CheckRepeatedWrite(execution_.GetStatement(),
                                       row.GetKey(evaluator_.GetSlot(source.key_slot).GetBytes())));
    if (node_.query->modification->command == CommandKind::kMerge)
      return Status(StatusCode::kCardinalityViolation,
                    "MERGE command cannot affect row a second time");
  }
  return false;
}

Result<bool> LockRows::RunRecheck(const Recheck& recheck) {
  if (recheck.branch != nullptr) {
    const Value& number = evaluator_.GetSlot(recheck.branch->index);
    if (number.IsNull()) return false;
    if (number.GetInteger() != recheck.branch_number) {
      if (!recheck.is_ambiguous) return false;
      return execution_.GetStatement().GetRowLocker().ReportConcurrentWrite(/*is_present=*/true);
    }
  }
  bool is_match = true;
  for (const Recheck& input : recheck.inputs) {
    RETURN_IF_ERROR(CheckStackDepth());
    ASSIGN_OR_RETURN(is_match, RunRecheck(input));
    if (is_match == recheck.is_union) break;
  }
  if (is_match) {
    ASSIGN_OR_RETURN(is_match, evaluator_.TestConditions(recheck.conditions));
  }
  if (!is_match) {
    for (const SlotIndex slot : recheck.nullable_slots) evaluator_.GetSlot(slot) = {};
    return recheck.is_optional;
  }
  RETURN_IF_ERROR(
      evaluator_.EvaluateAll(recheck.values, evaluator_.GetSlots(recheck.slots).data()));
  return true;
}

Result<bool> LockRows::TestLockedVersions(std::string_view original_key) {
  // The conditions of a direct lookup by the primary key omit that key.
  if (direct_access_ != nullptr && direct_access_->index == nullptr &&
      !rows_[0].moved_key.empty() && rows_[0].moved_key != original_key) {
    return false;
  }
  if (node_.conditions.empty() && node_.from_recheck.inputs.empty()) return true;
  evaluator_.ResetArena(arena_);
  ASSIGN_OR_RETURN(const bool is_joined, RunRecheck(node_.from_recheck));
  if (!is_joined) return false;
  return evaluator_.TestConditions(node_.semi_joins ? node_.semi_joins->conditions
                                                    : node_.conditions);
}

Result<bool> LockRows::RecheckChangedRows(std::string_view original_key) {
  evaluator_.ResetArena(arena_);
  if (node_.semi_joins) {
    ASSIGN_OR_RETURN(const bool has_inner_rows, evaluator_.TestConditions(node_.semi_joins->tests));
    if (!has_inner_rows) return false;
  }
  std::string old_arguments;
  RETURN_IF_ERROR(execution_.EncodeSlots(node_.function_argument_slots, old_arguments));
  for (size_t index = 0; index < sources_.size(); ++index) {
    if (rows_[index].has_changed) RETURN_IF_ERROR(LoadRow(*sources_[index], rows_[index]));
  }
  ASSIGN_OR_RETURN(const bool is_match, TestLockedVersions(original_key));
  std::string new_arguments;
  RETURN_IF_ERROR(execution_.EncodeSlots(node_.function_argument_slots, new_arguments));
  if (new_arguments != old_arguments)
    return execution_.GetStatement().GetRowLocker().ReportConcurrentWrite(/*is_present=*/true);
  const ProjectPlan& outputs = node_.outputs;
  for (size_t index = 0; is_match && index < outputs.values.size(); ++index) {
    RETURN_IF_ERROR(
        evaluator_.Evaluate(*outputs.values[index], evaluator_.GetSlot(outputs.slots[index])));
  }
  return is_match;
}

Result<bool> LockRows::MustReadBeforeWait(std::string_view recent_value) {
  if (node_.has_filter || !needs_read_ || recent_value.empty()) return true;
  const Source& source = *sources_[0];
  RETURN_IF_ERROR(DecodeSourceRow(source, recent_value, evaluator_.GetSlots(source.columns)));
  return needs_read_();
}

Result<LockRows::Outcome> LockRows::FallBackToScan() {
  is_direct_ = false;
  RETURN_IF_ERROR(input_->Open());
  return Outcome::kSkipped;
}

Result<LockRows::Outcome> LockRows::LockDirectly(RowLockMode minimum_mode) {
  const Source& source = *sources_[0];
  StatementScope& statement = execution_.GetStatement();
  LockedRow& row = rows_[0];
  RowLockRequest request = MakeRequest(source, minimum_mode);
  std::string_view key = direct_keys_->GetPrefix();
  RemovalPosition read_position = statement.GetReader().GetNewestKnownPosition();
  if (const Index* index = direct_access_->index) {
    ASSIGN_OR_RETURN(const bool is_found,
                     statement.GetRowLocker().ReadNewestVersion(key, row.value, read_position));
    if (!is_found) return Outcome::kSkipped;
    RETURN_IF_ERROR(DecodeRowKey(*source.table, *index, key, row.value, direct_row_key_));
    key = direct_row_key_;
    request.expects_row = true;
  }
  evaluator_.GetSlot(source.key_slot) = Value::MakeBytes(TypeId::kBytea, key);
  if (escrow_writer_) {
    ASSIGN_OR_RETURN(const auto outcome, TryReserve(key, read_position, request.expects_row));
    if (outcome) return *outcome;
  }

  // A row whose committed version fails the conditions, or the update, must not cause a wait.
  // After a wait, FOR KEY SHARE can return the version of the snapshot.
  const bool needs_snapshot = request.mode == RowLockMode::kKeyShare && !source.reads_latest;
  const bool defers_wait = node_.has_filter || needs_read_ || needs_snapshot;
  // Above READ COMMITTED, the request itself undoes the lock of a row that the snapshot lacks.
  request.is_tentative = statement.GetIsolationLevel() != IsolationLevel::kReadCommitted;
  RowLockRequest first_request = request;
  if (defers_wait) first_request.wait_policy = WaitPolicy::kSkipLocked;
  first_request.is_tentative |= node_.has_filter;
  const absl::Cleanup end_tentative_lock = [&] { statement.GetRowLocker().EndTentativeLock(); };
  row.value.clear();
  ASSIGN_OR_RETURN(LockedRowState state,
                   statement.GetRowLocker().LockAndFollowRow(key, read_position, first_request,
                                                             row.value, row.moved_key));
  if (state == LockedRowState::kSkipped && defers_wait) {
    ASSIGN_OR_RETURN(const bool must_read, MustReadBeforeWait(row.value));
    if (must_read) return FallBackToScan();
    ASSIGN_OR_RETURN(state, statement.GetRowLocker().LockAndFollowRow(key, read_position, request,
                                                                      row.value, row.moved_key));
  }
  // Only READ COMMITTED follows a moved row, so elsewhere its absence from this key proves nothing.
  if (state == LockedRowState::kAbsent && request.expects_row &&
      statement.GetIsolationLevel() != IsolationLevel::kReadCommitted) {
    return statement.GetRowLocker().ReportConcurrentWrite(/*is_present=*/false);
  }
  ASSIGN_OR_RETURN(const bool is_usable, IsUsable(source, state, row));
  if (!is_usable) return Outcome::kSkipped;
  RETURN_IF_ERROR(LoadRow(source, row));
  ASSIGN_OR_RETURN(const bool is_match, TestLockedVersions(key));
  if (is_match) return Outcome::kChanged;
  if (node_.has_filter) {
    statement.GetRowLocker().UndoLastRowLock(row.GetKey(key));
  } else {
    statement.GetRowLocker().KeepLastRowLockWithoutWrite(row.GetKey(key));
  }
  return Outcome::kSkipped;
}

Result<std::optional<LockRows::Outcome>> LockRows::TryReserve(std::string_view key,
                                                              RemovalPosition read_position,
                                                              bool expects_row) {
  evaluator_.ResetArena(arena_);
  ASSIGN_OR_RETURN(
      const ReserveOutcome outcome,
      escrow_writer_->UpdateRow(key, read_position, expects_row, /*matches_snapshot=*/!is_direct_));
  if (outcome == ReserveOutcome::kMustWait) {
    ASSIGN_OR_RETURN(const Outcome fallback_outcome, FallBackToScan());
    return std::optional(fallback_outcome);
  }
  if (outcome == ReserveOutcome::kNeedsExclusiveLock) return std::optional<Outcome>();
  if (outcome == ReserveOutcome::kWrittenByStatement)
    RETURN_IF_ERROR(CheckRepeatedWrite(execution_.GetStatement(), key));
  return std::optional(outcome == ReserveOutcome::kReserved ? Outcome::kReserved
                                                            : Outcome::kSkipped);
}

Result<LockRows::Outcome> LockRows::LockScannedRows(RowLockMode minimum_mode) {
  RestoreInputSlots();
  for (auto& [slot, value] : overwritten_slots_) value = evaluator_.GetSlot(slot);
  has_overwritten_slots_ = true;
  StatementScope& statement = execution_.GetStatement();
  const std::string_view first_key = evaluator_.GetSlot(sources_[0]->key_slot).GetBytes();
  if (escrow_writer_) {
    statement.RecordRevealedRead();
    ASSIGN_OR_RETURN(const RemovalPosition read_position,
                     statement.GetReader().GetSnapshotPosition());
    ASSIGN_OR_RETURN(const auto outcome,
                     TryReserve(first_key, read_position, /*expects_row=*/true));
    if (outcome) return *outcome;
    for (const auto& [slot, value] : overwritten_slots_) evaluator_.GetSlot(slot) = value;
  }
  const bool reads_latest = GetReadScope(*sources_[0], statement) == ReadScope::kLatest;
  bool has_changed = false;
  for (size_t index = 0; index < sources_.size(); ++index) {
    const Source& source = *sources_[index];
    const RowLockRequest request = MakeRequest(source, minimum_mode);
    ASSIGN_OR_RETURN(const Outcome outcome, reads_latest
                                                ? LockLatestRow(source, request, rows_[index])
                                                : LockSnapshotRow(source, request, rows_[index]));
    if (outcome == Outcome::kSkipped) return outcome;
    rows_[index].has_changed = outcome == Outcome::kChanged;
    has_changed |= rows_[index].has_changed;
  }
  if (!has_changed && reads_latest) RETURN_IF_ERROR(VerifyScannedRow(first_key));
  if (!has_changed) return Outcome::kUnchanged;
  ASSIGN_OR_RETURN(const bool is_match, RecheckChangedRows(first_key));
  if (is_match) return Outcome::kChanged;
  statement.GetRowLocker().KeepLastRowLockWithoutWrite(rows_[0].GetKey(first_key));
  if (reads_latest) execution_.GetTriggerQueue().RequestQueryRestart();
  return Outcome::kSkipped;
}

Status LockRows::VerifyScannedRow(std::string_view key) {
  RETURN_IF_ERROR(LoadRow(*sources_[0], rows_[0]));
  ASSIGN_OR_RETURN(const bool is_match, TestLockedVersions(key));
  if (is_match) return {};
  return MakeError(StatusCode::kIndexCorrupted,
                   "an index of table \"{}\" has an entry for a row with another key",
                   sources_[0]->table->name)
      .WithHint("Run REINDEX TABLE.");
}

Result<bool> LockRows::HasChangedKey(const Source& source, const LockedRow& row) {
  const Table& table = *source.table;
  std::vector<Value> old_row(table.columns.size());
  std::vector<Value> new_row(table.columns.size());
  RETURN_IF_ERROR(DecodeSourceRow(source, evaluator_.GetSlot(source.row_slot).GetBytes(), old_row));
  RETURN_IF_ERROR(DecodeSourceRow(source, row.value, new_row));
  return !HaveIdenticalColumns(old_row, new_row, ListKeyColumns(table));
}

Result<LockRows::Outcome> LockRows::LockSnapshotRow(const Source& source, RowLockRequest request,
                                                    LockedRow& row) {
  StatementScope& statement = execution_.GetStatement();
  const std::string_view key = evaluator_.GetSlot(source.key_slot).GetBytes();
  const Value& snapshot_row = evaluator_.GetSlot(source.row_slot);
  if (snapshot_row.IsNull())
    return statement.GetRowLocker().ReportConcurrentWrite(/*is_present=*/false);
  request.snapshot_value = snapshot_row.GetBytes();
  request.expects_row = true;
  const bool is_read_committed = statement.GetIsolationLevel() == IsolationLevel::kReadCommitted;
  // FOR KEY SHARE ignores an update with which it does not conflict.
  const bool is_key_share = request.mode == RowLockMode::kKeyShare;
  request.check_snapshot &= !is_key_share;
  ASSIGN_OR_RETURN(const RemovalPosition read_position,
                   statement.GetReader().GetSnapshotPosition());
  LockedRowState state = LockedRowState::kSkipped;
  RowChanges changes;
  if (is_key_share) {
    RowLockRequest attempt = request;
    attempt.wait_policy = WaitPolicy::kSkipLocked;
    ASSIGN_OR_RETURN(state, statement.GetRowLocker().LockAndFollowRow(
                                key, read_position, attempt, row.value, row.moved_key, &changes));
  }
  if (state == LockedRowState::kSkipped) {
    if (changes.is_rewritten && changes.can_have_key_write) {
      if (!is_read_committed)
        return statement.GetRowLocker().ReportConcurrentWrite(/*is_present=*/true);
    } else if (changes.is_rewritten || changes.has_uncommitted_non_key_write) {
      // PostgreSQL applies NOWAIT and SKIP LOCKED only to the version that it returns.
      request.wait_policy = WaitPolicy::kWait;
    }
    ASSIGN_OR_RETURN(state, statement.GetRowLocker().LockAndFollowRow(
                                key, read_position, request, row.value, row.moved_key, &changes));
  }
  if (state == LockedRowState::kAbsent && !is_read_committed) {
    return statement.GetRowLocker().ReportConcurrentWrite(/*is_present=*/false);
  }
  ASSIGN_OR_RETURN(const bool is_usable, IsUsable(source, state, row));
  if (!is_usable) return Outcome::kSkipped;
  // After a rewrite, a volatile function can have another result.
  if (row.value == request.snapshot_value && !changes.is_rewritten) return Outcome::kUnchanged;
  if (is_key_share && !changes.can_have_key_write) {
    // A column can have become a key after its update.
    ASSIGN_OR_RETURN(const bool has_changed_key, HasChangedKey(source, row));
    if (!has_changed_key) return Outcome::kUnchanged;
  }
  if (!is_read_committed)
    return statement.GetRowLocker().ReportConcurrentWrite(/*is_present=*/true);
  return Outcome::kChanged;
}

// The query starts again instead of following a row, so integrity does not depend on a history.
Result<LockRows::Outcome> LockRows::LockLatestRow(const Source& source,
                                                  const RowLockRequest& request, LockedRow& row) {
  StatementScope& statement = execution_.GetStatement();
  row.moved_key.clear();
  const std::string_view key = evaluator_.GetSlot(source.key_slot).GetBytes();
  RETURN_IF_ERROR(execution_.GetTriggerQueue().CheckActionRow(key));
  ASSIGN_OR_RETURN(const LockedRowState state,
                   statement.GetRowLocker().LockRow(key, request, row.value));
  if (state == LockedRowState::kAbsent) {
    if (statement.GetIsolationLevel() != IsolationLevel::kReadCommitted) {
      return statement.GetRowLocker().ReportConcurrentWrite(/*is_present=*/false);
    }
    execution_.GetTriggerQueue().RequestQueryRestart();
  }
  if (!HasValue(state)) return Outcome::kSkipped;
  return row.value == evaluator_.GetSlot(source.row_slot).GetBytes() ? Outcome::kUnchanged
                                                                     : Outcome::kChanged;
}

Status CheckRepeatedWrite(StatementScope& statement, std::string_view key) {
  ASSIGN_OR_RETURN(const bool is_nested, statement.IsWrittenByLaterStatement(key));
  if (!is_nested) return {};
  return MakeError(StatusCode::kTriggeredDataChangeViolation,
                   "row to be updated or deleted was already modified by an operation triggered "
                   "by the current command");
}

OperatorPointer CreateLockRows(const PlanNode& node, Execution& execution) {
  return std::make_unique<LockRows>(node, execution);
}

}  // namespace tallydb::sql

// Locks the rows that its input has read from the snapshot, and replaces them by their newest
// versions. As in PostgreSQL's READ COMMITTED, a row that has changed must pass the conditions
// again, joined with the same rows of the other tables.

#include <algorithm>

#include "sql/executor/deferred_increment.h"
#include "sql/executor/operators.h"
#include "sql/executor/table_layout.h"

namespace tallydb::sql {
namespace {

class LockRows final : public BasicOperator<LockRowsPlan> {
 public:
  LockRows(const PlanNode& node, Execution& execution)
      : BasicOperator(node, execution),
        sources_(node_.query->locked_sources),
        is_direct_(node.inputs[0]->IsUnreadScan()),
        rows_(sources_.size()) {
    if (is_direct_) return;
    for (const Source* source : sources_) {
      for (SlotIndex slot = source->columns.begin; slot < source->columns.end; ++slot) {
        overwritten_slots_.emplace_back(slot, Value());
      }
    }
    for (const OuterJoinRecheck& join : node_.outer_joins) {
      for (const SlotIndex slot : join.nullable_slots)
        overwritten_slots_.emplace_back(slot, Value());
    }
  }

  Status Open() override {
    has_input_row_ = false;
    return input_->Open();
  }

  Result<bool> Next() override {
    while (true) {
      // A join continues with the values that it has read.
      if (has_input_row_) {
        for (const auto& [slot, value] : overwritten_slots_) evaluator_.GetSlot(slot) = value;
      }
      ASSIGN_OR_RETURN(has_input_row_, input_->Next());
      if (!has_input_row_) return false;
      for (auto& [slot, value] : overwritten_slots_) value = evaluator_.GetSlot(slot);
      ASSIGN_OR_RETURN(const bool is_locked, is_direct_ ? LockUnreadRow() : LockSnapshotRows());
      if (is_locked) return true;
    }
  }

  void Close() override {
    for (std::string& row : rows_) TrimBuffer(row);
    BasicOperator::Close();
  }

 private:
  std::string_view GetKey(const Source& source) {
    return evaluator_.GetSlot(source.key_slot).GetBytes();
  }

  Result<LockedRowState> LockRow(const Source& source, WaitPolicy wait_policy, std::string& row) {
    RowLockRequest request{.mode = source.lock->mode,
                           .wait_policy = wait_policy,
                           .check_snapshot = !source.reads_latest,
.is_precondition = source.reads_latest && !node_.query->modification};
    if (!is_direct_ && !source.reads_latest) {
      request.snapshot_value = evaluator_.GetSlot(source.row_slot).GetBytes();
    }
    Result<LockedRowState> state = execution_.GetStatement().LockRow(GetKey(source), request, row);
    if (wait_policy == WaitPolicy::kNoWait &&
        state.GetStatus().GetCode() == StatusCode::kLockNotAvailable) {
      return MakeError(StatusCode::kLockNotAvailable,
                       "could not obtain lock on row in relation \"{}\"", source.table->name);
    }
    return state;
  }

  // A statement changes a row at most once, but its foreign key triggers see its changes.
  static bool IsUsable(const Source& source, LockedRowState state) {
    return state == LockedRowState::kPresent ||
           (state == LockedRowState::kWrittenByStatement && source.reads_latest);
  }

  // Handles a row that the input has found, and that a concurrent transaction has since removed or
  // replaced. It can still match under another primary key, which the input would not find.
  Status HandleStaleRow(const Source& source) {
    if (source.reads_latest) {
      execution_.GetTriggerQueue().RequestQueryRestart();
      return {};
    }
    const bool may_have_moved = execution_.GetStatement().MayKeyHaveMoved(GetKey(source));
    if (source.lock->wait_policy == WaitPolicy::kSkipLocked || !may_have_moved) return {};
    return MakeError(StatusCode::kSerializationFailure,
                     "could not serialize access due to concurrent update of a primary key of "
                     "relation \"{}\"",
                     source.table->name);
  }

  Status LoadRow(const Source& source, std::string_view row) {
    return DecodeTableRow(*source.table, row, evaluator_.GetSlots(source.columns));
  }

  Result<bool> TestConditions() {
    evaluator_.ResetArena(arena_);
    for (const OuterJoinRecheck& join : node_.outer_joins) {
      ASSIGN_OR_RETURN(const bool is_joined, evaluator_.TestConditions({&join.condition, 1}));
      if (is_joined) continue;
      for (const SlotIndex slot : join.nullable_slots) evaluator_.GetSlot(slot) = {};
    }
    return evaluator_.TestConditions(node_.conditions);
  }

  Result<bool> LockSnapshotRows() {
    const Source* changed_source = nullptr;
    for (size_t index = 0; index < sources_.size(); ++index) {
      const Source& source = *sources_[index];
      ASSIGN_OR_RETURN(const LockedRowState state,
                       LockRow(source, source.lock->wait_policy, rows_[index]));
      if (state == LockedRowState::kAbsent) RETURN_IF_ERROR(HandleStaleRow(source));
      if (!IsUsable(source, state)) return false;
      if (rows_[index] != evaluator_.GetSlot(source.row_slot).GetBytes()) changed_source = &source;
      RETURN_IF_ERROR(LoadRow(source, rows_[index]));
    }
    if (changed_source == nullptr) return true;
    ASSIGN_OR_RETURN(const bool is_match, TestConditions());
    if (!is_match) RETURN_IF_ERROR(HandleStaleRow(*changed_source));
    return is_match;
  }

  Result<bool> MatchesInSnapshot(const Source& source) {
    ASSIGN_OR_RETURN(const bool is_found, execution_.GetStatement().Get(GetKey(source), rows_[0]));
    if (!is_found) return false;
    RETURN_IF_ERROR(LoadRow(source, rows_[0]));
    return TestConditions();
  }

  // A row whose committed version fails the conditions must cause neither a wait nor a
  // serialization failure. The snapshot is read only if the lock could cause one of those.
  Result<bool> LockUnreadRow() {
    const Source& source = *sources_[0];
    StatementScope& statement = execution_.GetStatement();
    if (!node_.increments.empty()) {
      evaluator_.ResetArena(arena_);
      ASSIGN_OR_RETURN(const bool is_deferred,
                       TryDeferIncrements(node_, execution_, GetKey(source)));
      if (is_deferred) {
        evaluator_.GetSlot(source.key_slot) = {};  // Modify must not write the row.
        return true;
      }
    }
    LockedRowState state = LockedRowState::kSkipped;
    if (node_.has_filter && !source.reads_latest) {
      if (statement.GetIsolationLevel() == IsolationLevel::kReadCommitted) {
        ASSIGN_OR_RETURN(state, LockRow(source, WaitPolicy::kSkipLocked, rows_[0]));
      }
      if (state == LockedRowState::kSkipped) {
        ASSIGN_OR_RETURN(const bool is_match, MatchesInSnapshot(source));
        if (!is_match) return false;
      }
    }
    if (state == LockedRowState::kSkipped) {
      ASSIGN_OR_RETURN(state, LockRow(source, source.lock->wait_policy, rows_[0]));
    }
    if (state == LockedRowState::kAbsent &&
        input_nodes_[0]->As<TableScanPlan>().access.index != nullptr) {
      RETURN_IF_ERROR(HandleStaleRow(source));
    }
    if (!IsUsable(source, state)) return false;
    RETURN_IF_ERROR(LoadRow(source, rows_[0]));
    if (node_.conditions.empty()) return true;
    ASSIGN_OR_RETURN(const bool is_match, TestConditions());
    if (!is_match) statement.UndoLastRowLock();
    return is_match;
  }

  const std::vector<Source*>& sources_;
  const bool is_direct_;
  std::vector<std::string> rows_;  // The newest version of the row of each source.
  std::vector<std::pair<SlotIndex, Value>> overwritten_slots_;  // With the input's values.
  bool has_input_row_ = false;
};

}  // namespace

OperatorPointer CreateLockRows(const PlanNode& node, Execution& execution) {
  return std::make_unique<LockRows>(node, execution);
}

}  // namespace tallydb::sql

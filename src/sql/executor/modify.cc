// INSERT, UPDATE and DELETE. Each produced row is a written row, which is in the target's slots.

#include <algorithm>

#include "sql/executor/constraint_checks.h"
#include "sql/executor/deferred_increment.h"
#include "sql/executor/operators.h"
#include "sql/executor/table_writer.h"

namespace tallydb::sql {
namespace {

class Modify : public BasicOperator<ModifyPlan> {
 public:
  using BasicOperator::BasicOperator;

  void Close() override {
    writer_.TrimBuffers();
    BasicOperator::Close();
  }

 protected:
  // Applies the assignments to the locked row `key`, which is in the target's slots.
  Status UpdateRow(std::string_view key) {
    std::ranges::copy(row_, new_row_.begin());
    for (const int index : dropped_columns_) new_row_[index] = {};
    for (const Assignment& assignment : modification_.assignments) {
      RETURN_IF_ERROR(evaluator_.Evaluate(*assignment.value, new_row_[assignment.column_index]));
    }
    RETURN_IF_ERROR(CheckRowConstraints(*modification_.rules, new_row_, evaluator_));
    RETURN_IF_ERROR(writer_.Update(key, row_, new_row_));
    std::ranges::copy(new_row_, row_.begin());
    return {};
  }

  const Modification& modification_ = *node_.query->modification;
  const Table& table_ = *modification_.target->table;
  const std::span<Value> row_ = evaluator_.GetSlots(modification_.target->columns);
  TableWriter writer_{execution_, *modification_.rules, modification_.triggers,
                      modification_.assignments};

 private:
  std::vector<int> ListDroppedColumns() const {
    std::vector<int> indexes;
    for (size_t index = 0; index < table_.columns.size(); ++index) {
      if (table_.columns[index].is_dropped) indexes.push_back(static_cast<int>(index));
    }
    return indexes;
  }

  const std::vector<int> dropped_columns_ = ListDroppedColumns();
  std::vector<Value> new_row_ = std::vector<Value>(row_.size());
};

// The input is a LockRows operator.
class UpdateOrDelete final : public Modify {
 public:
  using Modify::Modify;

  Result<bool> Next() override {
    ASSIGN_OR_RETURN(const bool has_row, input_->Next());
    if (!has_row) return false;
    const Value& key_value = evaluator_.GetSlot(modification_.target->key_slot);
    if (key_value.IsNull()) return true;  // LockRows has deferred the update.
    evaluator_.ResetArena(arena_);
    const std::string_view key = key_value.GetBytes();
    RETURN_IF_ERROR(modification_.command == CommandKind::kDelete ? writer_.Delete(key, row_)
                                                                  : UpdateRow(key));
    return true;
  }
};

class Insert final : public Modify {
 public:
  using Modify::Modify;

  Result<bool> Next() override {
    while (true) {
      ASSIGN_OR_RETURN(const bool has_row, input_->Next());
      if (!has_row) return false;
      evaluator_.ResetArena(arena_);
      RETURN_IF_ERROR(evaluator_.EvaluateAll(modification_.inserted_values, inserted_row_.data()));
      RETURN_IF_ERROR(CheckRowConstraints(*modification_.rules, inserted_row_, evaluator_));
      if (!node_.increments.empty()) {
        EncodeIndexColumns(*table_.primary_key, inserted_row_, conflicting_key_);
        ASSIGN_OR_RETURN(const bool is_deferred,
                         TryDeferIncrements(node_, execution_, conflicting_key_));
        if (is_deferred) return true;
      }
      bool has_conflict = false;
      if (modification_.on_conflict) {
        ASSIGN_OR_RETURN(has_conflict, FindConflict());
      }
      if (!has_conflict) {
        RETURN_IF_ERROR(writer_.Insert(inserted_row_));
        std::ranges::copy(inserted_row_, row_.begin());
        return true;
      }
      ASSIGN_OR_RETURN(const bool is_updated, ResolveConflict());
      if (is_updated) return true;
    }
  }

  void Close() override {
    TrimBuffer(conflicting_row_);
    Modify::Close();
  }

 private:
  Result<LockedRowState> LockKey(std::string_view key, bool lock_absent_key) {
    return execution_.GetStatement().LockRow(key, {.lock_absent_key = lock_absent_key},
                                             conflicting_row_);
  }

  // Returns true if a row conflicts; for DO UPDATE it is then locked, and in the target's slots.
  // Otherwise the keys of the arbiters stay locked, so that the insert cannot conflict on them.
  Result<bool> FindConflict() {
    for (const Index* index : modification_.on_conflict->arbiters) {
      ASSIGN_OR_RETURN(const bool has_conflict, index->keyspace == table_.keyspace
                                                    ? FindPrimaryKeyConflict(*index)
                                                    : FindIndexConflict(*index));
      if (has_conflict) return true;
    }
    return false;
  }

  Result<bool> FindPrimaryKeyConflict(const Index& index) {
    EncodeIndexColumns(index, inserted_row_, conflicting_key_);
    ASSIGN_OR_RETURN(conflict_state_, LockKey(conflicting_key_, /*lock_absent_key=*/true));
    if (!HasValue(conflict_state_)) return false;
    if (modification_.on_conflict->is_update) {
      RETURN_IF_ERROR(DecodeTableRow(table_, conflicting_row_, row_));
    } else {
      execution_.GetStatement().UndoLastRowLock();
    }
    return true;
  }

  Result<bool> FindIndexConflict(const Index& index) {
    if (!EncodeIndexColumns(index, inserted_row_, inserted_entry_.key)) return false;
    RETURN_IF_ERROR(
        writer_.ComputeEntry(index, inserted_row_, MakeKey(table_.keyspace), inserted_entry_));
    if (inserted_entry_.key.empty()) return false;
    while (true) {
      RETURN_IF_ERROR(CheckInterrupts());
      ASSIGN_OR_RETURN(const LockedRowState entry_state,
                       LockKey(inserted_entry_.key, /*lock_absent_key=*/true));
      if (!HasValue(entry_state)) return false;
      // Writers lock a row before its entries, so the entry is released while the row is awaited.
      execution_.GetStatement().UndoLastRowLock();
      if (!modification_.on_conflict->is_update) return true;
      RETURN_IF_ERROR(
          DecodeRowKey(table_, index, inserted_entry_.key, conflicting_row_, conflicting_key_));
      ASSIGN_OR_RETURN(conflict_state_, LockKey(conflicting_key_, /*lock_absent_key=*/false));
      if (!HasValue(conflict_state_)) continue;
      RETURN_IF_ERROR(DecodeTableRow(table_, conflicting_row_, row_));
      RETURN_IF_ERROR(writer_.ComputeEntry(index, row_, conflicting_key_, conflicting_entry_));
      if (conflicting_entry_.key == inserted_entry_.key) return true;
      execution_.GetStatement().UndoLastRowLock();
    }
  }

  // Returns true if the conflicting row was updated.
  Result<bool> ResolveConflict() {
    const ConflictClause& clause = *modification_.on_conflict;
    if (!clause.is_update) return false;
    if (conflict_state_ == LockedRowState::kWrittenByStatement) {
      return MakeError(StatusCode::kCardinalityViolation,
                       "ON CONFLICT DO UPDATE command cannot affect row a second time");
    }
    if (clause.condition != nullptr) {
      ASSIGN_OR_RETURN(const bool is_match, evaluator_.TestConditions({&clause.condition, 1}));
      if (!is_match) return false;
    }
    RETURN_IF_ERROR(UpdateRow(conflicting_key_));
    return true;
  }

  const std::span<Value> inserted_row_ = evaluator_.GetSlots(modification_.inserted_slots);
  IndexEntry inserted_entry_;
  IndexEntry conflicting_entry_;
  std::string conflicting_key_;
  std::string conflicting_row_;
  LockedRowState conflict_state_ = LockedRowState::kAbsent;
};

}  // namespace

OperatorPointer CreateModify(const PlanNode& node, Execution& execution) {
  if (node.As<ModifyPlan>().query->modification->command == CommandKind::kInsert) {
    return std::make_unique<Insert>(node, execution);
  }
  return std::make_unique<UpdateOrDelete>(node, execution);
}

}  // namespace tallydb::sql

// INSERT, UPDATE and DELETE. Each produced row is a written row, which is in the target's slots.

#include <algorithm>

#include "sql/analyzer/properties.h"
#include "sql/executor/partition_access.h"
#include "sql/executor/writes/check_prefetch.h"
#include "sql/executor/writes/conflict_finder.h"
#include "sql/executor/writes/constraint_checks.h"
#include "sql/executor/writes/lock_rows.h"
#include "sql/executor/writes/write_router.h"
#include "transaction/errors.h"

namespace tallydb::sql {
namespace {

class Modify : public BasicOperator<ModifyPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    RETURN_IF_ERROR(triggers_.BeginWrite(modification_));
    return BasicOperator::Open();
  }

  Result<bool> Next() final {
    ASSIGN_OR_RETURN(const bool has_row, WriteNextRow());
    if (!has_row) RETURN_IF_ERROR(triggers_.EndWrite(modification_));
    if (has_row && has_row_checks_) RETURN_IF_ERROR(CheckTargetRow(RowCheck::Subject::kWrittenRow));
    return has_row;
  }

  void Close() override {
    router_.TrimBuffers();
    BasicOperator::Close();
  }

 protected:
  virtual Result<bool> WriteNextRow() = 0;

  // Applies the assignments to the row in the target's slots. Unless a trigger can still change the
  // result, also completes and checks it.
  Status ComputeNewRow() {
    evaluator_.SetArena(arena_);
    std::ranges::copy(row_, new_row_.begin());
    for (const int index : dropped_columns_) new_row_[index] = {};
    for (const Assignment& assignment : modification_.assignments) {
      RETURN_IF_ERROR(evaluator_.Evaluate(*assignment.value, new_row_[assignment.column_index]));
    }
    return has_before_triggers_ ? Status() : CheckNewRow();
  }

  Status CheckNewRow() {
    if (has_before_move_triggers_) {
      ASSIGN_OR_RETURN(const WriteTarget* old_target, router_.FindTarget(row_));
      ASSIGN_OR_RETURN(const bool is_in_bounds,
                       router_.IsInBounds(*old_target->rules.table, new_row_));
      new_target_ = nullptr;
      if (!is_in_bounds) return {};  // MoveRow routes and checks it, unless a trigger skips it.
    }
    ASSIGN_OR_RETURN(new_target_, router_.FindTarget(new_row_));
    evaluator_.SetArena(arena_);
    return CheckUpdatedRow();
  }

  Status CheckUpdatedRow() {
    return CheckConstraintsAndPolicies(modification_, new_target_->rules,
                                       RowCheck::Subject::kUpdatedRow, new_row_, evaluator_);
  }

  Status CheckTargetRow(RowCheck::Subject subject) {
    evaluator_.SetArena(arena_);
    return RunRowChecks(modification_, subject, row_, evaluator_);
  }

  // ChangesPartition and ChangesKey require CheckNewRow.
  bool ChangesPartition(const WriteTarget& old_target) const {
    return new_target_ == nullptr || new_target_->rules.table->id != old_target.rules.table->id;
  }
  bool ChangesKey(const WriteTarget& old_target) const {
    return ChangesPartition(old_target) || old_target.writer.ChangesKey(row_, new_row_);
  }

  // Returns false, for the row `key` that a trigger has skipped.
  Result<bool> SkipRow(std::string_view key, uint64_t write_count) {
    RETURN_IF_ERROR(execution_.GetTriggerQueue().AddProcessedRow(key, write_count));
    return false;
  }

  // Deletes the locked row `key`, which is in the target's slots, or replaces it by new_row_. It
  // was read when the transaction had `write_count` writes. Returns false, and writes nothing, if a
  // trigger skips the row, or if a condition or an assignment has since replaced that version.
  Result<bool> WriteTestedVersion(std::string_view key, uint64_t write_count) {
    StatementScope& statement = execution_.GetStatement();
    const bool is_delete = modification_.command == CommandKind::kDelete;
    const std::span<Value> new_row = is_delete ? std::span<Value>() : new_row_;
    const TriggerGroup* group = modification_.change_triggers;
    TriggerQueue& queue = execution_.GetTriggerQueue();
    ASSIGN_OR_RETURN(const bool is_processed, queue.IsProcessedRow(key));
    if (is_processed) return false;
    // A referential action reads the latest rows, which include the writes of its own triggers.
    if (has_before_triggers_ && modification_.target->reads_latest)
      write_count = queue.GetActionWriteCount();
    ASSIGN_OR_RETURN(bool is_replaced, statement.IsWrittenSince(key, write_count));
    ASSIGN_OR_RETURN(WriteTarget* const target, router_.FindTarget(row_));
    const Table& table = *target->rules.table;
    if (group != nullptr && !is_replaced) {
      ASSIGN_OR_RETURN(const bool is_accepted,
                       triggers_.FireBeforeRow(*group, table, row_, new_row, arena_));
      if (!is_accepted) return SkipRow(key, write_count);
      if (has_before_triggers_ && !is_delete) RETURN_IF_ERROR(CheckNewRow());
      ASSIGN_OR_RETURN(is_replaced, statement.IsWrittenSince(key, write_count));
    }
    if (is_replaced) {
      RETURN_IF_ERROR(CheckRepeatedWrite(statement, key));
      return false;
    }
    evaluator_.SetArena(arena_);
    if (has_before_triggers_) {
      const bool removes_key = is_delete || ChangesKey(*target);
      RETURN_IF_ERROR(target->writer.LockForWrite(
          key, removes_key ? RowLockMode::kUpdate : RowLockMode::kNoKeyUpdate));
    }
    if (!is_delete && ChangesPartition(*target)) return MoveRow(key, write_count, *target);
    RETURN_IF_ERROR(triggers_.WriteAndQueueEvents(group, table, row_, new_row, [&]() -> Status {
      if (is_delete) return target->writer.Delete(key, row_);
      RETURN_IF_ERROR(target->writer.Update(key, row_, new_row_));
      if (group == nullptr || !queue.KeepsActionKey(row_, new_row_)) return {};
      return queue.AddProcessedRow(target->writer.GetUpdatedKey(key), statement.GetWriteCount());
    }));
    std::ranges::copy(new_row, row_.begin());
    return true;
  }

  // Returns false if a trigger skips `row`, which must stay in the partition of `target`.
  Result<bool> FireBeforeInsert(const TriggerGroup* group, const WriteTarget& target,
                                std::span<Value> row) {
    if (!HasBeforeRowTriggers(group)) return true;
    const Table& table = *target.rules.table;
    ASSIGN_OR_RETURN(const bool was_in_bounds, router_.IsInBounds(table, row));
    ASSIGN_OR_RETURN(const bool is_accepted,
                     triggers_.FireBeforeRow(*group, table, {}, row, arena_));
    if (!is_accepted) return false;
    evaluator_.SetArena(arena_);
    ASSIGN_OR_RETURN(const bool is_in_bounds, router_.IsInBounds(table, row));
    if (is_in_bounds || !was_in_bounds) return true;
    return Status(StatusCode::kFeatureNotSupported,
                  "a BEFORE INSERT trigger cannot move a row to another partition");
  }

  // As in PostgreSQL, row triggers see a deletion and an insertion, and can skip the latter alone.
  Result<bool> MoveRow(std::string_view key, uint64_t write_count, WriteTarget& source) {
    if (modification_.on_conflict)
      return Status(StatusCode::kFeatureNotSupported,
                    "ON CONFLICT DO UPDATE cannot move a row to another partition");
    const TriggerGroup* deletions = modification_.move_delete_triggers;
    const TriggerGroup* insertions = modification_.move_insert_triggers;
    const Table& old_table = *source.rules.table;
    if (deletions != nullptr) {
      ASSIGN_OR_RETURN(const bool is_deleted,
                       triggers_.FireBeforeRow(*deletions, old_table, row_, {}, arena_));
      if (!is_deleted) return SkipRow(key, write_count);
    }
    StatementScope& statement = execution_.GetStatement();
    ASSIGN_OR_RETURN(const bool is_replaced, statement.IsWrittenSince(key, write_count));
    if (is_replaced) {
      RETURN_IF_ERROR(CheckRepeatedWrite(statement, key));
      return false;
    }
    if (new_target_ == nullptr) {
      ASSIGN_OR_RETURN(new_target_, router_.FindTarget(new_row_));
      // The default partition can have gained the bounds of a dropped one.
      if (!ChangesPartition(source)) return MakePartitionChangedError(old_table);
    }
    evaluator_.SetArena(arena_);
    RETURN_IF_ERROR(triggers_.WriteAndQueueEvents(deletions, old_table, row_, {}, [&] {
      return source.writer.DeleteMovedRow(key, row_, *new_target_->rules.table);
    }));
    ASSIGN_OR_RETURN(const bool is_inserted, FireBeforeInsert(insertions, *new_target_, new_row_));
    // PostgreSQL runs no referential action then, and leaves the referencing rows without a parent.
    if (!is_inserted &&
        !std::ranges::all_of(modification_.triggers, &ReferentialTrigger::IsOnChild))
      return Status(StatusCode::kFeatureNotSupported,
                    "a BEFORE INSERT trigger cannot skip a row that an UPDATE moves between the "
                    "partitions of a referenced table");
    evaluator_.SetArena(arena_);
    if (is_inserted && has_before_move_triggers_) RETURN_IF_ERROR(CheckUpdatedRow());
    if (const TriggerGroup* updates = modification_.change_triggers;
        updates != nullptr && (updates->stores_old_rows || updates->stores_new_rows))
      RETURN_IF_ERROR(triggers_.StoreTransitionRows(*updates, row_,
                                                    is_inserted ? RowView(new_row_) : RowView()));
    if (!is_inserted) return false;
    // The events of foreign keys follow those of the insertion.
    RETURN_IF_ERROR(triggers_.WriteAndQueueEvents(insertions, *new_target_->rules.table, {},
                                                  new_row_, MakeOkStatus));
    RETURN_IF_ERROR(new_target_->writer.InsertMovedRow(row_, new_row_));
    if (TriggerQueue& queue = execution_.GetTriggerQueue(); queue.KeepsActionKey(row_, new_row_))
      RETURN_IF_ERROR(
          queue.AddProcessedRow(new_target_->writer.GetMovedKey(), statement.GetWriteCount()));
    std::ranges::copy(new_row_, row_.begin());
    return true;
  }

  const Modification& modification_ = *node_.query->modification;
  const Table& table_ = *modification_.target->table;
  const bool has_row_checks_ = !modification_.row_checks.empty();
  const bool has_before_triggers_ = HasBeforeRowTriggers(modification_);
  const bool has_before_move_triggers_ = HasBeforeRowTriggers(modification_.move_delete_triggers) ||
                                         HasBeforeRowTriggers(modification_.move_insert_triggers);
  UserTriggers& triggers_ = execution_.GetUserTriggers();
  const std::span<Value> row_ = evaluator_.GetSlots(modification_.target->columns);
  std::vector<Value> new_row_ = std::vector<Value>(row_.size());
  WriteRouter router_{execution_, modification_};
  WriteTarget* new_target_ = nullptr;  // Of new_row_; null until MoveRow has routed it.

 private:
  std::vector<int> ListDroppedColumns() const {
    std::vector<int> indexes;
    for (size_t index = 0; index < table_.columns.size(); ++index) {
      if (table_.columns[index].is_dropped) indexes.push_back(static_cast<int>(index));
    }
    return indexes;
  }

  const std::vector<int> dropped_columns_ = ListDroppedColumns();
};

class UpdateOrDelete final : public Modify {
 public:
  UpdateOrDelete(const PlanNode& node, Execution& execution) : Modify(node, execution) {
    if (modification_.command == CommandKind::kUpdate && !rows_.GetAccessPlan().commuting_update)
      rows_.SetReadPredicate([this] { return NeedsSnapshotRow(); });
  }

  Result<bool> WriteNextRow() override {
    while (true) {
      ASSIGN_OR_RETURN(const bool has_candidate, rows_.FindCandidate());
      if (!has_candidate) return false;
      arena_.Reset();
      ASSIGN_OR_RETURN(const bool is_written, WriteCandidate());
      if (is_written) return true;
    }
  }

 private:
  // Runs the parts of ComputeNewRow that have no side effect, and returns true if one fails
  // or if the update can need kUpdate.
  Result<bool> NeedsSnapshotRow() {
    evaluator_.SetArena(arena_);
    std::ranges::copy(row_, new_row_.begin());
    const TableWriter& writer = router_.GetNamedTarget().writer;
    if (writer.AssignsKey() &&
        !std::ranges::all_of(modification_.assignments, CanRepeatCheaply, &Assignment::value))
      return true;
    const auto compute_row = [&]() -> Status {
      for (const Assignment& assignment : modification_.assignments) {
        if (!CanRepeatCheaply(assignment.value)) continue;
        RETURN_IF_ERROR(evaluator_.Evaluate(*assignment.value, new_row_[assignment.column_index]));
      }
      const WriteRules& rules = *modification_.rules;
      if (has_before_triggers_ || !std::ranges::all_of(rules.checks, CanRepeat)) return {};
      return CompleteAndCheckRow(rules, new_row_, evaluator_, &modification_);
    };
    ASSIGN_OR_RETURN(const bool is_computed, evaluator_.RunSpeculatively(compute_row));
    return !is_computed || writer.ChangesKey(row_, new_row_);
  }

  // The snapshot can have a row that was deleted or changed before its table was attached.
  Status CheckCandidateHasPartition() {
    if (execution_.GetStatement().GetIsolationLevel() == IsolationLevel::kReadCommitted) return {};
    Status status = router_.FindTarget(row_).GetStatus();
    if (status.GetCode() != StatusCode::kCheckViolation) return status;
    return {StatusCode::kSerializationFailure,
            "could not serialize access due to concurrent update"};
  }

  // Returns null if the candidate needs the exclusive lock.
  Result<EscrowWriter*> FindEscrowWriter() {
    const RowAccessPlan& plan = rows_.GetAccessPlan();
    if (!plan.commuting_update) return nullptr;
    // A direct lookup has not read row_, but its table is never partitioned.
    ASSIGN_OR_RETURN(WriteTarget* const target,
                     table_.IsPartitioned() ? router_.FindTarget(row_) : &router_.GetNamedTarget());
    return target->FindEscrowWriter(plan, execution_);
  }

  Result<bool> WriteCandidate() {
    StatementScope& statement = execution_.GetStatement();
    const bool is_update = modification_.command == CommandKind::kUpdate;
    if (table_.IsPartitioned()) RETURN_IF_ERROR(CheckCandidateHasPartition());
    ASSIGN_OR_RETURN(EscrowWriter* const escrow_writer, FindEscrowWriter());
    rows_.SetEscrowWriter(escrow_writer);
    // As in PostgreSQL, the locks and errors of the new row precede the lock of the old one.
    bool is_computed = is_update && escrow_writer == nullptr && rows_.IsCandidateRead();
    if (is_computed) RETURN_IF_ERROR(ComputeNewRow());
    bool locks_key = has_before_triggers_ && router_.GetNamedTarget().writer.AssignsKey();
    if (is_computed && !has_before_triggers_) {
      ASSIGN_OR_RETURN(const WriteTarget* target, router_.FindTarget(row_));
      locks_key = ChangesKey(*target);
    }
    for (auto mode = locks_key ? RowLockMode::kUpdate : RowLockMode::kNoKeyUpdate;;
         mode = RowLockMode::kUpdate) {
      const uint64_t write_count = statement.GetWriteCount();
      ASSIGN_OR_RETURN(const LockRows::Outcome outcome, rows_.LockCandidate(mode));
      if (outcome == LockRows::Outcome::kSkipped) return false;
      if (outcome == LockRows::Outcome::kReserved) return true;
      is_computed &= outcome == LockRows::Outcome::kUnchanged;
      if (is_update && !is_computed) RETURN_IF_ERROR(ComputeNewRow());
      const std::string_view key = evaluator_.GetSlot(modification_.target->key_slot).GetBytes();
      ASSIGN_OR_RETURN(const WriteTarget* target, router_.FindTarget(row_));
      if (is_update && mode != RowLockMode::kUpdate && !has_before_triggers_ &&
          ChangesKey(*target)) {
        // A wait with the weaker lock would deadlock with a holder of KEY SHARE that then updates.
        ASSIGN_OR_RETURN(const bool is_upgraded,
                         statement.GetRowLocker().UpgradeOrUndoLastRowLock(key));
        if (!is_upgraded) continue;
      }
      return WriteTestedVersion(key, write_count);
    }
  }

  LockRows& rows_ = dynamic_cast<LockRows&>(*input_);
};

// An UPDATE or DELETE action of MERGE, whose locked row is in the target's slots.
class WriteMatchedRow final : public Modify {
 public:
  using Modify::Modify;

  bool NeedsKeyLock() const { return needs_key_lock_; }

  Result<bool> WriteNextRow() override {
    needs_key_lock_ = false;
    const std::string_view key = evaluator_.GetSlot(modification_.target->key_slot).GetBytes();
    if (std::exchange(is_computed_, false)) return WriteTestedVersion(key, write_count_);
    arena_.Reset();
    write_count_ = execution_.GetStatement().GetWriteCount();
    const bool is_update = modification_.command == CommandKind::kUpdate;
    if (is_update) RETURN_IF_ERROR(ComputeNewRow());
    ASSIGN_OR_RETURN(WriteTarget* const target, router_.FindTarget(row_));
    if (!has_before_triggers_ && !is_update) {
      RETURN_IF_ERROR(target->writer.LockForWrite(key, RowLockMode::kUpdate));
    } else if (!has_before_triggers_ && ChangesKey(*target)) {
      ASSIGN_OR_RETURN(const bool is_upgraded,
                       execution_.GetStatement().GetRowLocker().UpgradeOrUndoLastRowLock(key));
      needs_key_lock_ = !is_upgraded;
      if (needs_key_lock_) {
        // The next lock request can overwrite the buffer of the old row.
        for (Value& value : new_row_) value = value.CopyTo(arena_);
        return false;
      }
    }
    return WriteTestedVersion(key, write_count_);
  }

  Result<bool> ResumeWrite() {
    is_computed_ = true;
    return Next();
  }

 private:
  bool is_computed_ = false;
  uint64_t write_count_ = 0;
  bool needs_key_lock_ = false;
};

class Insert final : public Modify {
 public:
  using Modify::Modify;

  Status Open() override {
    batch_.reset();
    return Modify::Open();
  }

  void Close() override {
    batch_.reset();
    Modify::Close();
  }

  Result<bool> WriteNextRow() override {
    while (true) {
      ASSIGN_OR_RETURN(const bool has_row, ReadInsertedRow());
      if (!has_row) return false;
      const TriggerGroup* group = modification_.insert_triggers;
      if (HasBeforeRowTriggers(group)) {
        // The trigger of a named partition can still bring the row within its bounds.
        ASSIGN_OR_RETURN(const WriteTarget* first_target, table_.IsPartitioned()
                                                              ? router_.FindTarget(inserted_row_)
                                                              : &router_.GetNamedTarget());
        ASSIGN_OR_RETURN(const bool is_accepted,
                         FireBeforeInsert(group, *first_target, inserted_row_));
        if (!is_accepted) continue;
      }
      ASSIGN_OR_RETURN(WriteTarget* const target, router_.FindTarget(inserted_row_));
      RETURN_IF_ERROR(CheckConstraintsAndPolicies(modification_, target->rules,
                                                  RowCheck::Subject::kInsertedRow, inserted_row_,
                                                  evaluator_));
      SetXmax(/*is_inserted=*/false);
      if (node_.commuting_update) {
        ASSIGN_OR_RETURN(const bool is_reserved, TryReserve(*target));
        if (is_reserved) return true;
      }
      if (key_prefetcher_.ExpectsDiskReads() && !batch_) [[unlikely]] {
        AddUniqueKeys(*target->rules.table, inserted_row_, key_prefetcher_);
        key_prefetcher_.PrefetchKeys(execution_.GetStatement());
      }
      ASSIGN_OR_RETURN(const bool is_inserted,
                       key_prefetcher_.RunCheck([&] { return TryInsertRow(*target); }));
      if (is_inserted) {
        std::ranges::copy(inserted_row_, row_.begin());
        SetXmax(/*is_inserted=*/true);
        return true;
      }
      execution_.GetStatement().GetConnection().RecordDuplicateKey();
      ASSIGN_OR_RETURN(const bool is_updated, ResolveConflict(target->conflicts.GetRowKey()));
      if (is_updated) return true;
    }
  }

 private:
  Result<bool> ComputeInsertedRow() {
    ASSIGN_OR_RETURN(const bool has_row, input_->Next());
    if (!has_row) return false;
    evaluator_.ResetArena(arena_);
    RETURN_IF_ERROR(evaluator_.EvaluateAll(modification_.inserted_values, inserted_row_.data()));
    return true;
  }

  Result<bool> ReadInsertedRow() {
    if (batch_ && batch_->IsExhausted()) batch_.reset();
    if (!batch_) {
      if (!key_prefetcher_.ExpectsDiskReads() || !can_compute_ahead_) [[likely]]
        return ComputeInsertedRow();
      batch_ = std::make_unique<InsertedRowBatch>(
          table_, inserted_row_, [this] { return ComputeInsertedRow(); }, key_prefetcher_);
      key_prefetcher_.PrefetchKeys(execution_.GetStatement());
    }
    evaluator_.ResetArena(arena_);
    return batch_->ReadNextRow(inserted_row_);
  }

  // Returns false if ON CONFLICT has found a row.
  Result<bool> TryInsertRow(WriteTarget& target) {
    if (modification_.on_conflict) {
      ASSIGN_OR_RETURN(const bool has_conflict, target.conflicts.FindConflict(inserted_row_, row_));
      if (has_conflict) return false;
    }
    RETURN_IF_ERROR(triggers_.WriteAndQueueEvents(
        modification_.insert_triggers, *target.rules.table, {}, inserted_row_,
        [&] { return target.writer.Insert(inserted_row_); }));
    return true;
  }

  // Rows store no transaction identifier, so an updated row reports PostgreSQL's "frozen".
  void SetXmax(bool is_inserted) {
    if (modification_.xmax_slot)
      evaluator_.GetSlot(*modification_.xmax_slot) =
          Value::MakeInteger(TypeId::kXid, is_inserted ? 0 : 2);
  }

  // Returns false if the key is absent and locked, or if the update needs the exclusive lock.
  Result<bool> TryReserve(WriteTarget& target) {
    StatementScope& statement = execution_.GetStatement();
    EscrowWriter* const escrow_writer = target.FindEscrowWriter(node_, execution_);
    const std::optional<Index>& primary_key = target.rules.table->primary_key;
    if (escrow_writer == nullptr || !primary_key ||
        primary_key->keyspace != target.rules.table->keyspace ||
        (table_.IsPartitioned() && primary_key->inherited_id != table_.primary_key->id))
      return false;
    EncodeIndexColumns(*primary_key, inserted_row_, reserved_key_);
    for (std::string unused_value;;) {
      ASSIGN_OR_RETURN(
          const ReserveOutcome outcome,
          escrow_writer->UpdateRow(reserved_key_, statement.GetReader().GetNewestKnownPosition(),
                                   /*expects_row=*/false));
      if (outcome == ReserveOutcome::kWrittenByStatement) return MakeRepeatedUpsertError();
      if (outcome != ReserveOutcome::kAbsent) return outcome == ReserveOutcome::kReserved;
      ASSIGN_OR_RETURN(const LockedRowState state,
                       statement.GetRowLocker().LockKeyIfAbsent(reserved_key_, {}, unused_value));
      if (!HasValue(state)) return false;
    }
  }

  // Returns true if the conflicting row was updated.
  Result<bool> ResolveConflict(std::string_view key) {
    const ConflictClause& clause = *modification_.on_conflict;
    if (!clause.is_update) return false;
    StatementScope& statement = execution_.GetStatement();
    const uint64_t write_count = statement.GetWriteCount();
    if (clause.condition != nullptr) {
      ASSIGN_OR_RETURN(const bool is_match, evaluator_.TestConditions({&clause.condition, 1}));
      if (!is_match) {
        statement.GetRowLocker().KeepLastRowLockWithoutWrite(key);
        return false;
      }
    }
    if (has_row_checks_) RETURN_IF_ERROR(CheckTargetRow(RowCheck::Subject::kConflictingRow));
    RETURN_IF_ERROR(ComputeNewRow());
    return WriteTestedVersion(key, write_count);
  }

  const std::span<Value> inserted_row_ = evaluator_.GetSlots(modification_.inserted_slots);

  std::string reserved_key_;
  KeyPrefetcher key_prefetcher_;
  const bool can_compute_ahead_ = CanComputeRowsAhead(execution_.GetPlan().statement, *node_.query);
  std::unique_ptr<InsertedRowBatch> batch_;
};

}  // namespace

bool NeedsKeyLock(const Operator& writer) {
  const auto* const matched_writer = dynamic_cast<const WriteMatchedRow*>(&writer);
  return matched_writer != nullptr && matched_writer->NeedsKeyLock();
}

Result<bool> ResumeMatchedWrite(Operator& writer) {
  return dynamic_cast<WriteMatchedRow&>(writer).ResumeWrite();
}

OperatorPointer CreateModify(const PlanNode& node, Execution& execution) {
  const Query& query = *node.As<ModifyPlan>().query;
  if (query.modification->command == CommandKind::kInsert)
    return std::make_unique<Insert>(node, execution);
  if (query.modification->command == CommandKind::kMerge) return CreateMerge(node, execution);
  if (query.from == nullptr) return std::make_unique<WriteMatchedRow>(node, execution);
  return std::make_unique<UpdateOrDelete>(node, execution);
}

}  // namespace tallydb::sql

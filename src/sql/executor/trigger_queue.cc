#include "sql/executor/trigger_queue.h"

#include <algorithm>

#include "base/coding.h"
#include "sql/evaluator/routine_caller.h"
#include "sql/executor/constraint_checks.h"
#include "sql/executor/deferred_checks.h"
#include "sql/executor/execution.h"
#include "sql/executor/lock_rows.h"
#include "sql/types/comparison.h"
#include "sql/types/row_codec.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

bool HasNull(RowView row, std::span<const int> columns) {
  return std::ranges::any_of(columns, [&](int index) { return row[index].IsNull(); });
}

bool HaveEqualColumns(RowView left, RowView right, std::span<const int> columns) {
  return std::ranges::all_of(
      columns, [&](int index) { return CompareValues(left[index], right[index]) == 0; });
}

}  // namespace

TriggerQueue::TriggerQueue(Execution& execution) : execution_(execution) {}

Status TriggerQueue::Add(const ReferentialTrigger& trigger, std::string_view row_key,
                         RowView old_row, RowView new_row) {
  const ForeignKey& key = *trigger.foreign_key;
  const std::span<const int> columns =
      trigger.IsOnChild() ? key.column_indexes : key.parent_column_indexes;
  const RowView row = trigger.IsOnChild() ? new_row : old_row;
  if (row.empty() || HasNull(row, columns)) return {};
  // A cascade copies even a parent key that only has another representation.
  const auto is_unchanged = trigger.IsOnChild() ? HaveEqualColumns : HaveIdenticalColumns;
  if (!old_row.empty() && !new_row.empty() && is_unchanged(old_row, new_row, columns)) return {};
  payload_.clear();
  AppendVarint(payload_, trigger.index);
  for (const int index : columns) AppendRowValue(payload_, row[index]);
  if (trigger.event == CommandKind::kUpdate) {
    for (const int index : columns) AppendRowValue(payload_, new_row[index]);
  }
  return AppendEvent({row_key, payload_});
}

Status TriggerQueue::AddUserEvent(const TriggerGroup& group, std::string_view payload) {
  payload_.clear();
  AppendVarint(payload_, execution_.GetPlan().statement.triggers.size() + group.index);
  payload_ += payload;
  return AppendEvent({{}, payload_});
}

Status TriggerQueue::AppendEvent(Record event) {
  if (pending_events_ == nullptr) {
    pending_events_ = std::make_unique<RecordStore>(execution_.GetEnvironment());
  }
  return pending_events_->Append(event);
}

Status TriggerQueue::RunPendingEvents() {
  while (const std::unique_ptr<RecordStore> events = std::move(pending_events_)) {
    if (execution_.GetUserTriggers().SelectDeferredTriggers())
      RETURN_IF_ERROR(RunEvents(*events, UserTriggers::Pass::kDefer));
    RETURN_IF_ERROR(RunEvents(*events, UserTriggers::Pass::kFire));
  }
  return {};
}

Status TriggerQueue::RunEvents(const RecordStore& events, UserTriggers::Pass pass) {
  RecordStore::Reader reader(events);
  for (Record event;;) {
    RETURN_IF_ERROR(execution_.GetStatement().CheckInterrupts());
    ASSIGN_OR_RETURN(const bool has_event, reader.ReadNext(event));
    if (!has_event) return {};
    RETURN_IF_ERROR(RunEvent(event, pass));
  }
}

Status TriggerQueue::RunEvent(Record event, UserTriggers::Pass pass) {
  ByteReader reader(event.payload);
  const AnalyzedStatement& statement = execution_.GetPlan().statement;
  const size_t index = reader.ReadVarint();
  if (index >= statement.triggers.size()) {
    return execution_.GetUserTriggers().RunEvent(
        statement.trigger_groups[index - statement.triggers.size()], reader.GetRemaining(), pass);
  }
  if (pass == UserTriggers::Pass::kDefer) return {};
  const ReferentialTrigger& trigger = statement.triggers[index];
  if (IsDeferred(trigger)) {
    return execution_.GetEnvironment().deferred_checks->AddEvent(
        execution_.GetPlan(), trigger, {event.key, reader.GetRemaining()});
  }
  const SlotRange slots{trigger.key_slots.begin,
                        std::max(trigger.key_slots.end, trigger.new_key_slots.end)};
  RETURN_IF_ERROR(
      DecodeRow(reader.GetRemaining(), execution_.GetEvaluator().GetSlots(slots)).GetStatus());
  return RunTrigger(trigger, event.key);
}

Status TriggerQueue::RunTrigger(const ReferentialTrigger& trigger, std::string_view row_key) {
  return trigger.IsOnChild() ? CheckChildRow(trigger, row_key) : HandleRemovedKey(trigger);
}

Status TriggerQueue::RunDeferredCheck(const ReferentialTrigger& trigger, Record event) {
  Evaluator& evaluator = execution_.GetEvaluator();
  const std::span<Value> values = evaluator.GetSlots(trigger.key_slots);
  RETURN_IF_ERROR(DecodeRow(event.payload, values).GetStatus());
  evaluator.ResetArena(cast_arena_);
  SlotIndex slot = trigger.key_slots.begin;
  for (Value& value : values) {
    const TypeId type = execution_.GetPlan().statement.slots[slot++].type.id;
    // No row has a value that the new type of its column cannot represent.
    if (value.GetType() != type &&
        !(CanCast(value.GetType(), type, CastContext::kAssignment) &&
          CastValue(evaluator.GetContext(), value, {type}, CastContext::kAssignment, value)
              .IsOk())) {
      return {};
    }
  }
  if (trigger.IsOnChild()) {
    // A key that the transaction has since abandoned must not lock its parent.
    ASSIGN_OR_RETURN(const bool is_referencing, IsStillReferencing(trigger, event.key));
    if (!is_referencing) return {};
  }
  return RunTrigger(trigger, event.key);
}

// Of the referential actions, only NO ACTION can be deferred.
bool TriggerQueue::IsDeferred(const ReferentialTrigger& trigger) const {
  const DeferredChecks* checks = execution_.GetEnvironment().deferred_checks;
  const ForeignKey& key = *trigger.foreign_key;
  const ReferentialAction action =
      trigger.event == CommandKind::kDelete ? key.on_delete : key.on_update;
  return checks != nullptr && checks->IsDeferred(key) &&
         (trigger.IsOnChild() || action == ReferentialAction::kNoAction);
}

Result<bool> TriggerQueue::HasRow(const Query& query) {
  while (true) {
    should_restart_query_ = false;
    ASSIGN_OR_RETURN(Operator* const rows, execution_.OpenQuery(query));
    ASSIGN_OR_RETURN(const bool has_row, rows->Next());
    if (has_row || !should_restart_query_) return has_row;
    RETURN_IF_ERROR(execution_.GetStatement().CheckInterrupts());
  }
}

// A repetition changes no row twice, because an action removes the old key from each row.
Status TriggerQueue::RunAction(const Query& query) {
  while (true) {
    action_write_count_ = execution_.GetStatement().GetWriteCount();
    should_restart_query_ = false;
    ASSIGN_OR_RETURN(Operator* const rows, execution_.OpenQuery(query));
    RETURN_IF_ERROR(VisitRows(*rows, MakeOkStatus));
    if (!should_restart_query_) return {};
    RETURN_IF_ERROR(execution_.GetStatement().CheckInterrupts());
  }
}

Status TriggerQueue::CheckActionRow(std::string_view row_key, size_t matched_column_count) {
  if (action_foreign_key_ == nullptr ||
      matched_column_count < action_foreign_key_->column_indexes.size())
    return {};
  StatementScope& statement = execution_.GetStatement();
  ASSIGN_OR_RETURN(const bool is_written, statement.IsWrittenSince(row_key, action_write_count_));
  return is_written ? CheckRepeatedWrite(statement, row_key) : MakeOkStatus();
}

// A later write that has changed the row's foreign key or primary key has its own event.
Result<bool> TriggerQueue::IsStillReferencing(const ReferentialTrigger& trigger,
                                              std::string_view row_key) {
  const Table& child = *trigger.child_table;
  if (GetKeyspace(row_key) != child.keyspace) return HasRow(*trigger.child_lookup);  // Rewritten.
  ASSIGN_OR_RETURN(const bool has_row,
                   execution_.GetStatement().Get(row_key, child_bytes_, ReadScope::kLatest));
  if (!has_row) return false;
  child_row_.resize(child.columns.size());
  RETURN_IF_ERROR(DecodeTableRow(child, child_bytes_, child_row_));
  return std::ranges::equal(
      trigger.foreign_key->column_indexes, execution_.GetEvaluator().GetSlots(trigger.key_slots),
      [&](int index, const Value& value) { return CompareValues(child_row_[index], value) == 0; });
}

Status TriggerQueue::CheckChildRow(const ReferentialTrigger& trigger, std::string_view row_key) {
  ASSIGN_OR_RETURN(const bool has_parent, HasRow(*trigger.parent_lookup));
  if (has_parent) return {};
  const Table& child = *trigger.child_table;
  const ForeignKey& key = *trigger.foreign_key;
  Evaluator& evaluator = execution_.GetEvaluator();
  const std::span<const Value> key_values = evaluator.GetSlots(trigger.key_slots);
  ASSIGN_OR_RETURN(const bool is_referencing, IsStillReferencing(trigger, row_key));
  if (!is_referencing) return {};
  return NameConstraint(
             MakeError(StatusCode::kForeignKeyViolation,
                       "insert or update on table \"{}\" violates foreign key constraint \"{}\"",
                       child.name, key.name),
             child, key.name)
      .WithDetail(
          fmt::format("{} is not present in table \"{}\".",
                      FormatKey(child, key.column_indexes, key_values, evaluator.GetContext()),
                      trigger.parent_table->name));
}

Status TriggerQueue::HandleRemovedKey(const ReferentialTrigger& trigger) {
  if (trigger.action != nullptr) {
    // The child's defaults, checks and BEFORE triggers must not get the privileges of the parent's
    // writer.
    const auto run_action = [&] {
      action_foreign_key_ = trigger.foreign_key;
      Status status = RunAction(*trigger.action);
      action_foreign_key_ = nullptr;
      return status;
    };
    SessionServices* session = execution_.GetEvaluator().GetContext().session;
    RETURN_IF_ERROR(session != nullptr ? session->GetRoutineCaller().RunAsRole(
                                             trigger.child_table->access.owner_id, run_action)
                                       : run_action());
  }
  if (trigger.child_lookup == nullptr) return {};
  if (trigger.parent_lookup != nullptr) {
    ASSIGN_OR_RETURN(const bool is_key_replaced, HasRow(*trigger.parent_lookup));
    if (is_key_replaced) return {};
  }
  ASSIGN_OR_RETURN(const bool has_child, HasRow(*trigger.child_lookup));
  if (!has_child) return {};
  const Table& parent = *trigger.parent_table;
  const Table& child = *trigger.child_table;
  const ForeignKey& key = *trigger.foreign_key;
  Evaluator& evaluator = execution_.GetEvaluator();
  return NameConstraint(MakeError(StatusCode::kForeignKeyViolation,
                                  "update or delete on table \"{}\" violates foreign key "
                                  "constraint \"{}\" on table \"{}\"",
                                  parent.name, key.name, child.name),
                        child, key.name)
      .WithDetail(
          fmt::format("{} is still referenced from table \"{}\".",
                      FormatKey(parent, key.parent_column_indexes,
                                evaluator.GetSlots(trigger.key_slots), evaluator.GetContext()),
                      child.name));
}

}  // namespace tallydb::sql

#include "sql/executor/writes/user_triggers.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/fixed_array.h>

#include "base/coding.h"
#include "sql/catalog/transaction_catalog.h"
#include "sql/executor/execution.h"
#include "sql/executor/writes/deferred_checks.h"
#include "sql/executor/writes/transition_tables.h"
#include "sql/types/array.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {

Status UserTriggers::BeginWrite(const Modification& modification) {
  for (const TriggerGroup* group : {modification.insert_triggers, modification.change_triggers}) {
    if (group == nullptr) continue;
    const auto [write, is_first] = writes_->try_emplace({group->table->id, group->event});
    if (auto& tables = write->second.transition_tables;
        (group->stores_old_rows || group->stores_new_rows) && (!tables || tables->has_fired))
      tables = std::make_shared<TransitionTables>(execution_.GetEnvironment());
    if (!is_first) continue;
    for (const ConditionalTrigger& trigger : group->statement.before) {
      ASSIGN_OR_RETURN(const bool is_fired, TestCondition(*group, trigger, {}, {}));
      if (is_fired)
        RETURN_IF_ERROR(Fire({group->table, trigger.trigger, group->event}, arena_).GetStatus());
    }
  }
  return {};
}

Status UserTriggers::EndWrite(const Modification& modification) {
  for (const TriggerGroup* group : {modification.change_triggers, modification.insert_triggers}) {
    if (group == nullptr) continue;
    RETURN_IF_ERROR(QueueEvents(
        *group, *group->table, ++(*writes_)[{group->table->id, group->event}].write_count, {}, {}));
  }
  return {};
}

Result<bool> UserTriggers::FireBeforeRow(const TriggerGroup& group, const Table& table,
                                         RowView old_row, std::span<Value> new_row, Arena& arena) {
  for (const ConditionalTrigger& trigger : group.row.before) {
    ASSIGN_OR_RETURN(const bool is_fired, TestCondition(group, trigger, old_row, new_row));
    if (!is_fired) continue;
    ASSIGN_OR_RETURN(const Value record,
                     Fire({&table, trigger.trigger, group.event, MakeRecord(table, old_row, arena),
                           MakeRecord(table, new_row, arena)},
                          arena));
    if (record.IsNull()) return false;
    ElementReader fields(record);
    for (size_t index = 0; index < new_row.size(); ++index) {
      if (!table.columns[index].is_dropped) fields.ReadNext(new_row[index]);
      // The next trigger of an update sees NULL, even if this one has returned OLD.
      if (table.columns[index].is_generated && group.event == TriggerEvent::kUpdate)
        new_row[index] = {};
    }
  }
  return true;
}

Status UserTriggers::QueueEvents(const TriggerGroup& group, const Table& table,
                                 uint64_t write_number, RowView old_row, RowView new_row,
                                 bool precedes_foreign_keys) {
  // The triggers of a row fire in the order of their names, and PostgreSQL's foreign keys have this
  // one.
  constexpr std::string_view kForeignKeyTriggerName = "RI_ConstraintTrigger_a";
  const std::vector<ConditionalTrigger>& triggers =
      (write_number == 0 ? group.row : group.statement).after;
  for (size_t index = 0; index < triggers.size(); ++index) {
    if (write_number == 0 &&
        precedes_foreign_keys != (triggers[index].trigger->name < kForeignKeyTriggerName))
      continue;
    ASSIGN_OR_RETURN(const bool is_fired, TestCondition(group, triggers[index], old_row, new_row));
    if (!is_fired) continue;
    const Value records[] = {MakeRecord(*group.table, old_row, arena_),
                             MakeRecord(*group.table, new_row, arena_)};
    payload_.clear();
    AppendVarint(payload_, write_number);
    AppendVarint(payload_, index);
    AppendVarint(payload_, table.id);
    AppendRow(payload_, records);
    arena_.Reset();
    RETURN_IF_ERROR(execution_.GetTriggerQueue().AddUserEvent(group, payload_));
  }
  return {};
}

Status UserTriggers::StoreTransitionRows(const TriggerGroup& group, RowView old_row,
                                         RowView new_row) {
  TransitionTables& tables = *(*writes_)[{group.table->id, group.event}].transition_tables;
  const absl::Cleanup free_records = [&] { arena_.Reset(); };
  if (group.stores_old_rows)
    RETURN_IF_ERROR(
        tables.old_rows.Append({{}, MakeRecord(*group.table, old_row, arena_).GetBytes()}));
  if (!group.stores_new_rows || new_row.data() == nullptr) return {};
  return tables.new_rows.Append({{}, MakeRecord(*group.table, new_row, arena_).GetBytes()});
}

bool UserTriggers::SelectDeferredTriggers() {
  deferred_triggers_.clear();
  const DeferredChecks* checks = execution_.GetEnvironment().deferred_checks;
  for (const TriggerGroup& group : execution_.GetPlan().statement.trigger_groups) {
    for (const auto& [trigger, condition] : group.row.after) {
      if (checks != nullptr && checks->IsDeferred(*trigger)) deferred_triggers_.push_back(trigger);
    }
  }
  return !deferred_triggers_.empty();
}

Status UserTriggers::RunEvent(const TriggerGroup& group, std::string_view payload, Pass pass) {
  ByteReader reader(payload);
  const uint64_t write_number = reader.ReadVarint();
  if (write_number != 0 && write_number != (*writes_)[{group.table->id, group.event}].write_count)
    return {};
  const Trigger& trigger =
      *(write_number == 0 ? group.row : group.statement).after[reader.ReadVarint()].trigger;
  const bool is_deferred = std::ranges::count(deferred_triggers_, &trigger) > 0;
  if (is_deferred != (pass == Pass::kDefer)) return {};
  const ObjectId table_id = reader.ReadVarint();
  Value records[2];
  RETURN_IF_ERROR(DecodeRow(reader.GetRemaining(), records).GetStatus());
  TriggerCall call{group.table, &trigger, group.event, records[0], records[1]};
  if (trigger.HasTransitionTable()) {
    const auto& tables = (*writes_)[{group.table->id, group.event}].transition_tables;
    tables->has_fired = true;
    call.transition_tables = tables;
  }
  if (table_id != group.table->id) {
    call.table = execution_.GetEnvironment().catalog->Get()->FindTable(table_id);
    call.trigger = call.table != nullptr ? call.table->FindInheritedTrigger(trigger.id) : nullptr;
    if (call.trigger == nullptr) {
      return MakeError(StatusCode::kObjectInUse,
                       "cannot remove a partition of \"{}\" that has pending trigger events",
                       group.table->name);
    }
  }
  if (is_deferred) return execution_.GetEnvironment().deferred_checks->AddTriggerEvent(call);
  return Fire(call, arena_).GetStatus();
}

Result<bool> UserTriggers::TestCondition(const TriggerGroup& group,
                                         const ConditionalTrigger& trigger, RowView old_row,
                                         RowView new_row) {
  if (trigger.condition == nullptr) return true;
  Evaluator& evaluator = execution_.GetEvaluator();
  std::ranges::copy(old_row, evaluator.GetSlots(group.old_slots).begin());
  std::ranges::copy(new_row, evaluator.GetSlots(group.new_slots).begin());
  Arena* outer_arena = std::exchange(evaluator.GetContext().arena, &arena_);
  const absl::Cleanup restore_arena = [&] {
    evaluator.GetContext().arena = outer_arena;
    arena_.Reset();
  };
  return evaluator.TestConditions({&trigger.condition, 1});
}

Result<Value> UserTriggers::Fire(const TriggerCall& call, Arena& arena) {
  execution_.GetEvaluator().RecordSideEffect();
  const absl::Cleanup free_ignored_result = [&] { arena_.Reset(); };
  return execution_.GetEvaluator().GetContext().session->GetRoutineCaller().CallTrigger(call,
                                                                                        arena);
}

Value UserTriggers::MakeRecord(const Table& table, RowView row, Arena& arena) {
  if (row.data() == nullptr) return {};
  absl::FixedArray<Value, 64> fields(row.size());
  size_t field_count = 0;
  for (size_t index = 0; index < row.size(); ++index) {
    if (!table.columns[index].is_dropped) fields[field_count++] = row[index];
  }
  return MakeArray(TypeId::kRecord, {fields.data(), field_count}, arena);
}

Status FireTruncateTriggers(const Table& table, bool is_before, const EvaluationContext& context) {
  for (const Trigger& trigger : table.triggers) {
    if (!trigger.IsEnabled() || !trigger.HasEvent(TriggerEvent::kTruncate) ||
        trigger.is_before != is_before) {
      continue;
    }
    Arena arena;
    RETURN_IF_ERROR(context.session->GetRoutineCaller()
                        .CallTrigger({&table, &trigger, TriggerEvent::kTruncate}, arena)
                        .GetStatus());
  }
  return {};
}

}  // namespace tallydb::sql

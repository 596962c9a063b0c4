#include "sql/analyzer/trigger_rules.h"

#include <algorithm>

#include "sql/analyzer/write_rules.h"

namespace tallydb::sql {
namespace {

bool AssignsColumn(const Modification& modification, int column_index) {
  return std::ranges::count(modification.assignments, column_index, &Assignment::column_index) > 0;
}

bool IsUpdatedColumn(const Modification& modification, int column_index) {
  return std::ranges::any_of(modification.assignments, [&](const Assignment& assignment) {
    return assignment.column_index == column_index && !assignment.is_for_trigger;
  });
}

bool IsFiredBy(const Trigger& trigger, TriggerEvent event, const Modification& modification,
               std::span<const int> merge_column_indexes) {
  const std::vector<int>& columns = trigger.updated_column_indexes;
  const Table& table = *modification.target->table;
  // In PostgreSQL 15, ON CONFLICT and MERGE update every generated column. MERGE does so only in
  // the partitions of a partitioned table, which fire no statement trigger.
  const bool updates_generated_columns =
      modification.on_conflict ||
      (!merge_column_indexes.empty() && (trigger.is_row_level || !table.IsPartitioned()));
  return trigger.IsEnabled() && trigger.HasEvent(event) &&
         (event != TriggerEvent::kUpdate || columns.empty() ||
          std::ranges::any_of(columns, [&](int index) {
            return IsUpdatedColumn(modification, index) ||
                   (updates_generated_columns && table.columns[index].is_generated) ||
                   std::ranges::count(merge_column_indexes, index) > 0;
          }));
}

// Returns null if `event` fires no trigger.
Result<const TriggerGroup*> MakeTriggerGroup(StatementBuilder& builder,
                                             const Modification& modification, TriggerEvent event,
                                             std::span<const int> merge_column_indexes = {}) {
  AnalyzedStatement& statement = builder.GetStatement();
  const Table& table = *modification.target->table;
  const auto is_fired = [&](const Trigger& trigger) {
    return IsFiredBy(trigger, event, modification, merge_column_indexes);
  };
  if (std::ranges::none_of(table.triggers, is_fired)) return nullptr;
  statement.calls_volatile_function = true;
  TriggerGroup& group = statement.trigger_groups.emplace_back(
      TriggerGroup{statement.trigger_groups.size(), &table, event});
  Scope scope = MakeTriggerScope(builder, group);
  for (const Trigger& trigger : table.triggers) {
    if (!is_fired(trigger)) continue;
    Expression* condition = nullptr;
    if (!trigger.condition.empty()) {
      ASSIGN_OR_RETURN(condition,
                       AnalyzeStoredExpression(scope, trigger.condition, trigger.conversion_rules));
      ASSIGN_OR_RETURN(condition,
                       builder.GetCoercer().CoerceArgument(condition, TypeId::kBool, "WHEN"));
    }
    // A function that is not volatile reads the snapshot of the statement, and so must the search
    // for rows that follows a statement trigger.
    const Routine& function = *builder.GetCatalog().FindRoutine(trigger.routine_id);
    statement.needs_snapshot |= function.volatility != Volatility::kVolatile ||
                                (trigger.is_before && !trigger.is_row_level &&
                                 modification.command != CommandKind::kInsert);
    // A row that moves to another partition is in the transition tables of the update.
    if (modification.command != CommandKind::kUpdate || event == TriggerEvent::kUpdate) {
      group.stores_old_rows |= !trigger.old_table_name.empty();
      group.stores_new_rows |= !trigger.new_table_name.empty();
    }
    TriggerGroup::Level& level = trigger.is_row_level ? group.row : group.statement;
    (trigger.is_before ? level.before : level.after).push_back({&trigger, condition});
  }
  return &group;
}

void AssignRemainingColumns(StatementBuilder& builder, Modification& modification) {
  const Source& target = *modification.target;
  for (int index = 0; index < target.columns.GetSize(); ++index) {
    if (target.table->columns[index].is_dropped || AssignsColumn(modification, index)) continue;
    modification.assignments.push_back(
        {index, builder.MakeSlot(target.columns.begin + index), /*is_for_trigger=*/true});
  }
}

}  // namespace

Status AttachTriggerGroups(StatementBuilder& builder, Modification& modification,
                           std::span<const int> merge_column_indexes) {
  if (modification.command == CommandKind::kInsert) {
    ASSIGN_OR_RETURN(modification.insert_triggers,
                     MakeTriggerGroup(builder, modification, TriggerEvent::kInsert));
    if (!modification.on_conflict || !modification.on_conflict->is_update) return {};
  }
  const bool is_delete = modification.command == CommandKind::kDelete;
  ASSIGN_OR_RETURN(const TriggerGroup* group,
                   MakeTriggerGroup(builder, modification,
                                    is_delete ? TriggerEvent::kDelete : TriggerEvent::kUpdate,
                                    merge_column_indexes));
  modification.change_triggers = group;
  if (is_delete) return {};
  if (group != nullptr && !group->row.before.empty()) AssignRemainingColumns(builder, modification);
  const Table& table = *modification.target->table;
  if (!table.IsPartitioned() || !AssignsColumn(modification, table.partition_column_index))
    return {};
  ASSIGN_OR_RETURN(modification.move_delete_triggers,
                   MakeTriggerGroup(builder, modification, TriggerEvent::kDelete));
  ASSIGN_OR_RETURN(modification.move_insert_triggers,
                   MakeTriggerGroup(builder, modification, TriggerEvent::kInsert));
  return {};
}

Scope MakeTriggerScope(StatementBuilder& builder, TriggerGroup& group) {
  group.old_slots = builder.AddTableSlots("old", *group.table);
  group.new_slots = builder.AddTableSlots("new", *group.table);
  return {.builder = builder,
          .relations = {MakeTableRelation("old", *group.table, group.old_slots),
                        MakeTableRelation("new", *group.table, group.new_slots)}};
}

}  // namespace tallydb::sql

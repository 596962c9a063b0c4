#pragma once

// Selects the triggers that a write fires, and compiles their conditions.

#include "sql/analyzer/scope.h"

namespace tallydb::sql {

// Sets the trigger groups of `modification`, which has its command, target and assignments. If a
// trigger can change an updated row, assigns every other column to itself. As in PostgreSQL, UPDATE
// OF also matches `merge_column_indexes`, which other actions of the same MERGE update.
Status AttachTriggerGroups(StatementBuilder& builder, Modification& modification,
                           std::span<const int> merge_column_indexes);

// Adds the slots of the relations "old" and "new" to `group`, and returns the scope of WHEN.
Scope MakeTriggerScope(StatementBuilder& builder, TriggerGroup& group);

}  // namespace tallydb::sql

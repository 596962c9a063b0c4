#pragma once

#include "sql/analyzer/statement_builder.h"
#include "sql/planner/plan.h"

namespace tallydb::sql {

// Makes the finished `plan` evaluate its row-independent expressions, such as now() - $1, once per
// execution. A setting can change between two rows of a cursor, so plan.setting_cache_indexes gets
// the stable expressions that PostgreSQL evaluates for each row.
void CacheInvariants(StatementBuilder& builder, StatementPlan& plan);

// A volatile function can change a setting between two outer rows. These make the stored rows of a
// correlated subplan follow the settings that they read, unless the subplan has side effects.

// Must precede planning.
void CountCommonTableInvocations(AnalyzedStatement& statement);
// As in PostgreSQL, such a WITH query runs once for each outer row. Must precede AssignStoredSlots.
void MarkSettingDependentCommonTables(StatementPlan& plan);
// Sets follows_settings and setting_values. Requires the `outer_slots` of AssignStoredSlots.
void MarkSettingDependentLookups(StatementPlan& plan);

}  // namespace tallydb::sql

#pragma once

#include "sql/analyzer/statement_builder.h"
#include "sql/planner/plan.h"

namespace tallydb::sql {

// Makes the finished `plan` evaluate its row-independent expressions, such as now() - $1, once per
// execution. A setting can change between two rows of a cursor, so plan.setting_cache_indexes gets
// the stable expressions that PostgreSQL evaluates for each row.
void CacheInvariants(StatementBuilder& builder, StatementPlan& plan);

}  // namespace tallydb::sql

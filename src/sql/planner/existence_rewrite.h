#pragma once

#include "sql/planner/plan_builder.h"

namespace tallydb::sql {

// Rewrites each EXISTS of `conditions`, the conjuncts that filter `from`, as an uncorrelated IN if
// its few rows can then drive lookups in `from`. Requires a query that is planned by cost.
Status RewriteExistenceTests(PlanBuilder& planner, Source& from, ExpressionList& conditions);

}  // namespace tallydb::sql

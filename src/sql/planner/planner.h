#pragma once

#include "sql/analyzer/statement_builder.h"
#include "sql/planner/plan.h"

namespace tallydb::sql {

// Plans plan.statement, which `builder` has built: its root, if it has one, its data-modifying WITH
// queries, its referential triggers, and the subqueries of all of those. With `inputs`, the plan is
// valid only for their parameter values, unless it keeps the rules and is repeated.
Status PlanStatement(StatementBuilder& builder, StatementPlan& plan,
                     const CostInputs* inputs = nullptr);

}  // namespace tallydb::sql

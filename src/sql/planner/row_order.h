#pragma once

#include "sql/analyzer/statement_builder.h"
#include "sql/planner/plan.h"

namespace tallydb::sql {

// Some operators change the order of their rows with their cost so far, or with the free memory.
// This removes that freedom wherever a statement could observe it:
// - A subplan that is reopened, and whose result depends on the order of its input, such as a
//   window, LIMIT or array_agg, gets the same order in each run.
// - A join does not sort outer rows that have side effects, which would run past a LIMIT.
// With `is_repeated`, the whole plan counts as reopened, as in a routine that is called for each
// row. Requires the `outer_slots` of AssignStoredSlots.
void StabilizeRowOrders(StatementBuilder& builder, StatementPlan& plan, bool is_repeated);

// Returns true if `node` itself, without its inputs, locks rows or calls a volatile function.
bool HasOwnSideEffects(const PlanNode& node);

// Gives the hash table of the adaptive `lookup` the order of its index scan, so that no lookup
// needs a sort. Returns false if that order is unknown, or needs the routine of an index.
bool StoreInIndexOrder(StatementBuilder& builder, PlanNode& lookup);

// Returns true if the order of a table's rows can affect the result of `plan`, or its order.
bool DependsOnScanOrder(StatementPlan& plan);

}  // namespace tallydb::sql

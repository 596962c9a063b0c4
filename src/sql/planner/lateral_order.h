#pragma once

// What lateral references require of a join.
//
// A lateral item with side effects runs at most once for each combination of rows of its driving
// inputs, whatever the join order. The driving inputs are:
// - the inputs that it references;
// - unless it is a subquery that only selects and locks rows, every other input in the left operand
//   of a join that has one of those, except for the target of the statement;
// - their own driving inputs.
// Only those that it references must precede the item in the plan, and one that follows it causes
// no further runs. If an input that does not drive the item precedes it, the item's rows are
// memoized by the identities of the preceding driving rows. Equal values would not do, because
// equal rows need separate runs.

#include "sql/planner/plan_builder.h"

namespace tallydb::sql {

// Returns true if `source` has a lateral reference to the slots `range`, or a driving input there.
bool DependsOn(const Source& source, SlotRange range);

// Sets Source::driving_inputs, repeating_inputs and identity_slot in the FROM clause of `query`.
// `sources` are that clause and the subqueries of IN that are joined with it.
void AssignDrivingInputs(StatementBuilder& builder, Query& query, std::span<Source* const> sources);

// As PlanBuilder::PlanLeaf. Also sets source.identity_slot, and stores the rows of `source` if one
// of source.repeating_inputs precedes it. Call it for the inputs in their join order.
Result<PlannedSource> PlanJoinInput(PlanBuilder& planner, Source& source,
                                    const ExpressionList& conditions, RequestedOrder order);

}  // namespace tallydb::sql

#pragma once

// Plans the row locks of a query, and the recheck of a row that has changed since it was read.

#include "sql/planner/plan_builder.h"

namespace tallydb::sql {

// Returns true if `statement` locks rows other than those of its foreign key queries.
bool LocksScannedRows(const AnalyzedStatement& statement);

// Sets Query::is_joinable for the subqueries that PostgreSQL can convert to joins of `query`. A
// recheck repeats every other one. PostgreSQL decides by the written form, so call it before
// constants are folded or outer joins reduced.
void MarkJoinableSubqueries(const Query& query);

// Sets Source::branch_slot for the lateral subqueries that the recheck of `query` computes again.
// Call it after PrepareSource, and before the FROM clause is planned.
void MarkRecheckedSubqueries(StatementBuilder& builder, const Query& query);

// Makes each of `inputs`, the plans of the subqueries of `source`, set source.branch_slot.
void AddBranchNumbers(PlanBuilder& planner, const Source& source, std::span<PlanNode*> inputs);

// Returns a node that locks the rows of `input`, the plan of `query` up to its sort.
PlanNode* PlanRowLocks(PlanBuilder& planner, Query& query, PlanNode* input);

}  // namespace tallydb::sql

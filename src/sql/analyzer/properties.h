#pragma once

// The preconditions of rewrites and caches. Code that evaluates an expression or query at another
// time, on other rows, or more or less often than the statement specifies must ask here, and must
// not interpret Expression::volatility or Query::has_side_effects itself.

#include "sql/tree/query.h"

namespace tallydb::sql {

// Returns true if the value depends only on slots and parameters, in every session and at any time.
bool IsImmutable(const Expression* expression);
// Returns true if that holds for the arguments and the filter of `call`.
bool HasImmutableInput(const AggregateCall& call);
// Returns true if another order of the input rows can change the result of `call`.
bool DependsOnInputOrder(const AggregateCall& call);

// Returns true if `node` is no subquery, and a setting can change its value.
bool IsStableOperation(const Expression& node);

// Returns true if `expression` can be evaluated more or less often than written, or not at all.
bool CanRepeat(const Expression* expression);
bool CanRepeatCall(const SetCall& call);
// Returns true if CanRepeat holds and a repetition runs no subquery.
bool CanRepeatCheaply(const Expression* expression);
// Returns true if one evaluation can replace one for each row of a scan, as for an index key.
// Requires that `expression` does not read that row.
bool CanEvaluateOncePerScan(const Expression* expression);
// Returns true if the first value of `expression` is valid until the execution of `statement` ends.
bool CanCacheForExecution(const AnalyzedStatement& statement, const Expression* expression);
// Returns true if the rows of the FROM item `source` that pass `conditions` can be stored for all
// outer rows of a correlated query, whatever settings the statement changes.
bool CanStoreForAllOuterRows(const AnalyzedStatement& statement, const Source& source,
                             const ExpressionList& conditions);
// Returns true if some values in the slots `row` could make `expression` fail, so that it must not
// see the rows that another condition rejects.
bool CanFailForSomeRow(const Expression* expression, SlotRange row);
// Returns true if a client could tell that `expression` was evaluated, by an error or a notice.
bool CanRevealEvaluation(const Expression* expression);

// Returns true if the planner can compute `expression` from the parameters, for an estimate.
bool CanEvaluateBeforeExecution(const Expression* expression);
// The same for a condition on sampled values in the slots `row`.
bool CanTestAnyRow(const Expression* condition, SlotRange row);

// Returns true if the comparison `condition` is false, and cannot fail, whenever the key encodings
// of its operands differ.
bool CanCompareEncodedKeys(const Expression* condition);

// Returns true if `condition`, on the slots `columns` that hold the outputs of `query`, can filter
// the input of `query` instead. CanRepeat must also hold once the outputs are substituted.
bool CanPushCondition(const Query& query, const Expression* condition, SlotRange columns);
// Returns true if the only reference to a WITH query can run `query` as a subquery.
bool CanInline(const Query& query);
// Returns true if reading the FROM item `source` runs a subquery or function that has side effects.
bool HasSideEffects(const Source& source);
// Returns true if no side effect of `query` depends on the order of its joins or on its indexes.
bool CanChoosePlanByCost(const Query& query);
// Returns true if reopening the FROM item `source` must return the stored rows of its first run.
bool MustRunOnce(const Source& source);
bool MustRunCallOnce(const SetCall& call);
// Returns true if stored rows of `query` are valid for another outer row with equal values.
bool CanReuseForEqualOuterValues(const Query& query);
// Returns true if a recursive term must not reuse the rows of its FROM item `query`, whose analysis
// has just ended.
bool MustRunInEachIteration(const AnalyzedStatement& statement, const Query& query);

}  // namespace tallydb::sql

# Nested outer aggregates exceed the limit of queries

## Found by

An independent model tester (SQL fixes).

## Symptom

A statement with 14 nested subqueries, each with an aggregate of its outer query, is refused. Release 0.2.0 accepts it.

## Cause

`AnalyzeAfterOuterAggregates` analyzes each level twice, so the number of queries is exponential.

## Fix

None; the bug is open. One analysis would need the slots of outer aggregates to be allocated outside the extent of the subquery, on which the planner relies.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`sqlcheck/nested_outer_aggregates_exceed_query_limit`, marked `open`.

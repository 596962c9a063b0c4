# Memory pressure changes the result of equal calls

## Found by

A developer, beside the fix for [concurrent inserts](bug-concurrent-insert-changes-plan-of-equal-calls.md).

## Symptom

Two equal calls of a function with `GROUP BY` and `LIMIT` returned different groups within one statement.

## Cause

The groups after a spill have another order. Only a reopened subplan was protected against that.

## Fix

The plan by cost of a query that is called for each row gets the same protection. See [stored estimates](../decisions/stable-row-order.md#stored-estimates).

## Cost

Such a query sorts its groups, and a spilled join in it does not sort its outer rows. Neither was timed.

## Tests

`queries/memory_pressure_changes_result_of_equal_calls`.

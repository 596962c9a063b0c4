# An analyzed tree overflowed the stack

## Found by

An independent model tester (access).

## Symptom

60 natural full joins, or an update through 60 views, ended the node: `access/deep_analyzed_tree_overflows_stack`.

## Cause

Only the parse tree had a depth limit. Analysis adds a join for each `USING` column and substitutes the expressions of views, and most walks
have no stack check.

## Fix

Expressions and joins record their depth. `StatementBuilder::CheckTreeDepth` fails with 54001 unless a walk of the deepest tree fits the
free stack. The planner does not push a condition if the substitution would be deep.

## Failed attempts

None.

## Cost

A statement can have about 1,700 computed `USING` columns in one `FROM` clause.

## Tests

`test_depth_that_analysis_adds_is_limited`, and the reproduction.

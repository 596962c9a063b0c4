# The packaged executable refuses a chain of 900 `UNION ALL`

## Found by

`make test-release` of release 0.4.0.

## Symptom

54001, although the limit is 1,000 levels. The executable of `make` accepted the statement.

## Cause

The planner recurses through ten functions for each set operation, on a stack of 8 MiB. That permits 9.0 KB for each of 900 levels. Each caller of `MakeNode` had
a `PlanPayload` in its frame, and inlining added the variables of functions that the recursion does not enter. With GCC, analysis needs 0.9 KB for a level, and execution 0.3 KB.

## Fix

`MakeNode` constructs the variant in its own frame, and the large functions beside the recursion are `noinline`.

| Compiler | Before | After |
|---|---|---|
| GCC, greatest accepted chain, which the parser limits | 994 | 994 |
| Clang 16, frames of one level | 12.8 KB, or about 630 levels | 3.8 KB, or about 2,100 levels |

The figures of Clang are from `-fstack-usage -mllvm -inline-threshold=1000` on the five files as one unit, which imitates the inlining of the release build.
That build itself was not measured.

## Failed attempts

A flat list of operands was not built. It would change row lock rechecks and constant folding, and would not help other nesting.
`kMaximumPlanDepth` was not raised for `UNION` without `ALL`: the functions that walk a plan have no stack check, and their frames in the release build are not measured.

## Cost

A few calls for each planned query. A chain of `UNION` without `ALL` is refused above 773 operations with GCC, before and after.

## Tests

`test_deep_statement_runs[unions]` in `make test-release`.
Still open, and expected to fail: `queries/chain_of_900_unions_exceeds_plan_depth`.

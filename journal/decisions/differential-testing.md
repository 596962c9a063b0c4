# Differential testing against PostgreSQL

## Problem

PostgreSQL's result scales, rounding, overload resolution and input formats are only partly documented, and expected values in a test
would come from the same understanding as the code.

## What worked and what did not

- Expression trees generated from the top gave false differences: with two failing operands, or one beside a NULL, the outcome depends on when
  each server folds constants. Operands now come from a pool of expressions that have succeeded, so only the outermost operation can fail.
- The statement generator was first run on PostgreSQL against itself with other planner settings, to show that its outcomes do not depend on
  the plan. One dependency appeared later: which of two violated constraints a multi-row `UPDATE` reports. Only that is tolerated.
- A cast around `CASE` does not remove the type modifier that PostgreSQL takes from the folded branch. Those expressions skip that comparison.
- Exact agreement on malformed dates is not practical. The rule is one-sided: what TallyDB accepts must have PostgreSQL's value.

## Findings

| Finding | Found by |
|---|---|
| `coalesce(NULL, x::numeric(5, 1))` and the same `CASE` returned `x` unrounded: folding overwrote the cast's modifier | Expressions; not in the first 40 seeds, then in several of the next few hundred |
| A partial index refused date literals. Reading that code showed that a `timestamptz` literal in a `DEFAULT` or `CHECK` changed with the session's zone | Statements |
| About 60 mistyped dates and intervals per seed, such as `'2109- 08-03'`, were accepted; `'10:2.0'` had another value | Mistyped input |
| `- 2147483648 - 1` succeeded as `bigint` after literal extraction | The fixed statements |
| The shortest text of a float can lie midway between two floats; PostgreSQL then prints more digits | Expressions |
| A cast from `char(n)` to `bytea` dropped the padding | Casts between every pair of types |

The first finding shows that the three seeds of `make test` are a regression check only: run a few hundred after a change to the analyzer or
the planner.

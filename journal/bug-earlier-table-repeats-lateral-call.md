# An unreferenced earlier table always repeated a lateral call

## Found by

An independent model tester (querycheck).

## Symptom

One payment got 10 entries, where PostgreSQL and 0.2.0 create one: `querycheck/earlier_table_repeats_lateral_call`.

## Cause

[The rule of driving inputs](bug-lateral-runs-depend-on-plan.md) forced every item written before the call to precede it in the plan.

## Fix

That constraint is reverted, so the join order is again that of 0.2.0. Later items and the statement's target still never repeat a run.

## Failed attempts

None was built. Memoizing by the referenced items alone would omit calls that both 0.2.0 and PostgreSQL make.

## Cost

As in 0.2.0 and PostgreSQL, the plan decides whether an earlier item that the call does not reference multiplies its runs. Speed: not measured.

## Tests

The reproduction. `test_lateral_runs.py` required a separate run for each row of every earlier item, which is this bug. It now requires one for each row of
the referenced item, which is a weaker check. Its check against repeated runs is unchanged.

# An unreferenced earlier table always repeated a lateral call

## Found by

An independent model tester (querycheck).

## Symptom

One payment got 10 entries, where PostgreSQL and 0.2.0 create one: `querycheck/earlier_table_repeats_lateral_call`.

## Cause

[The rule of driving inputs](bug-lateral-runs-depend-on-plan.md) forced every item written before the call to precede it in the plan.

## Fix

That constraint is reverted, so the join order is again that of 0.2.0. Later items and the statement's target still never repeat a run.

Of 3,000 joins from the generator of `test_lateral_runs.py`, 833 end with the item and have the same number of distinct results in 0.2.0 and PostgreSQL.
The earlier rule differed in 64 of those, and this one in none. With later items, which deliberately repeat no run, the figures are 174 and 65 of 1,521.

## Failed attempts

None was built. Memoizing by the referenced items alone would omit calls that both 0.2.0 and PostgreSQL make.

## Cost

As in 0.2.0 and PostgreSQL, the plan decides whether an earlier item that the call does not reference multiplies its runs. The two planners can
disagree: `querycheck/earlier_table_precedes_lateral_call_in_plan` accepts either of the two results below, for all payments alike. Speed: not measured.

PostgreSQL 15 has no single answer for that case. With its 50 payments and 500 lines:

| PostgreSQL's state | Plan | Entries |
|---|---|---|
| After `ANALYZE` | `lines` hash-joined with (`payments` nested loop `create_entry`) | 50 |
| After `ANALYZE`, with `from_collapse_limit` and `join_collapse_limit` of 1 | (`lines` hash-joined with `payments`) nested loop `create_entry` | 500 |
| Before `ANALYZE`, with default settings | Not recorded | 500 |

TallyDB creates 500, with the second plan. Any fixed rule, or a refusal, would differ from PostgreSQL in one of these rows.

## Tests

The reproduction. `test_lateral_runs.py` required a separate run for each row of every earlier item, which is this bug. It now requires one for each row of
the referenced item, which is a weaker check. Its check against repeated runs is unchanged. One case of `tallydb_lateral_runs.sql` expected 6 runs, and now expects
the 2 of 0.2.0 and PostgreSQL.

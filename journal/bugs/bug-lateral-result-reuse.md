# A lateral item reused a volatile result, or ran again for another lateral item

## Found by

An independent model tester (sqlcheck2).

## Symptom

Six invoices got two numbers: `sqlcheck2/left_join_lateral_reuses_volatile_result`. A `DELETE` removed 6 rows instead of 2:
`sqlcheck2/second_lateral_item_repeats_locking_subquery`. Release 0.2.0 passes both.

## Cause

[An earlier fix](bug-lateral-written-order.md) ordered every input around an item with side effects, and stored the item's rows. That changed
statements whose calls were equal in 0.2.0 and PostgreSQL.

## Fix

[The rule of driving inputs](bug-lateral-runs-depend-on-plan.md) has since replaced this fix.

The stages, the stored rows and the division of left joins are removed. The order is that of 0.2.0, except for the two kinds of input that
`planner/lateral_order.h` lists. They cover [the original bug](bug-repeated-lateral-side-effect.md).

Of about 11,000 generated statements, with and without statistics, 0.2.0 and PostgreSQL 15 agree on the rows and call count of 7,990.
This fix differs in 5 of those; the earlier one differed in 732. Each has the form of an original reproduction, for which PostgreSQL's
order changes with its estimates: 2 make one call for both rows of a later `LATERAL (VALUES ...)`, and 3 run a locking subquery
once for each outer row, where both references repeat it and write other rows.

## Failed attempts

Wider constraints differed in more statements: for set-returning functions, for later lateral items with conditions, and for every input that
is joined with the item's result.

## Cost

Some statements return from PostgreSQL's behavior to that of 0.2.0. A later table can repeat a call, as it does in PostgreSQL without
statistics. A locking subquery on the target table can still run again and skip the rows that its statement wrote, so
`sqlcheck2/repeated_locking_subquery_skips_target_rows` is open. Speed: not measured.

## Tests

The two reproductions, and `lateral_side_effects.sql`. One of its cases was replaced: it expected 50 calls after `ANALYZE`, and now expects 500
before it, on which 0.2.0 and PostgreSQL agree. These joins are planned without statistics, so both counts cannot hold.

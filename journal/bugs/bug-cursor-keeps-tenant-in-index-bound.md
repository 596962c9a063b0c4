# A cursor returns rows that its policy now rejects

## Found by

An independent model tester (leads).

## Symptom

After `SET app.tenant`, an open cursor returned the rows of the former tenant.

## Cause

The policy had become a bound of the index scan, which is computed once, and was not tested again. An index scan of PostgreSQL does the same, but its table scan does not.

## Fix

A scan without locks repeats each policy with a stable expression as a filter, which follows the setting. The cursor then returns no further row.
Other conditions keep their bound: a filter would silently drop rows that PostgreSQL's index scan returns.

## Cost

One comparison with a cached value for each row of such a range scan.

## Tests

`queries/known_cursor_keeps_tenant_in_index_bound`.

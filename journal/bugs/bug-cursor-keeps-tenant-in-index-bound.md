# A cursor returns rows that its policy now rejects

## Found by

An independent model tester (leads).

## Symptom

After `SET app.tenant`, an open cursor returned the rows of the former tenant.

## Cause

The policy had become a bound of the index scan, which is computed once, and was not tested again. An index scan of PostgreSQL does the same, but its table scan does not.

## Fix

A scan without locks repeats each policy with a stable expression as a filter, which applies once a setting has changed between two rows. The cursor then returns no further row.
Other conditions keep their bound: a filter would silently drop rows that PostgreSQL's index scan returns.

## Cost

One test of a flag for each row. The first version always applied the filter, and so called the policy's function for each row of a loop: over 10 s instead of 0.1 s, as an independent model tester (plans) found.

## Tests

`queries/known_cursor_keeps_tenant_in_index_bound`, `queries/indexed_policy_calls_function_for_each_row`.

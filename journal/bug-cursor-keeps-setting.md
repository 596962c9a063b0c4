# A cursor keeps a setting of its first fetch

## Found by

An independent model tester (query results).

## Symptom

After `SET` between two fetches, `current_setting` in the query of the cursor returns the earlier value. Release 0.2.0 has this bug too.

## Cause

A stable expression without columns is computed once for each execution.

## Fix

A fetch disables the caches of stable expressions if a setting has changed since the cursor was opened.

## Failed attempts

A build in which `CacheInvariants` caches only immutable expressions passed the SQL unit tests, but was not tested further or kept: every
query would evaluate its stable expressions for each row.

## Cost

Such a cursor evaluates its stable expressions for each row, as PostgreSQL does. A call of a function with a `SET` clause counts as a change.

## Tests

`querycheck/cursor_keeps_setting_of_first_fetch`.

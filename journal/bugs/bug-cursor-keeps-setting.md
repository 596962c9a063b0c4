# A cursor keeps a setting of its first fetch

## Found by

An independent model tester (query results).

## Symptom

After `SET` between two fetches, `current_setting` in the query of the cursor returns the earlier value. Release 0.2.0 has this bug too.

## Cause

A stable expression without columns is computed once for each execution.

## Fix

In release 0.3.0: None: the bug is open.

Since 0.4.0: see [the decision](../decisions/settings-in-open-queries.md).

## Failed attempts

A build in which `CacheInvariants` caches only immutable expressions passed the SQL unit tests, but was not tested further or kept: every
query would evaluate its stable expressions for each row.

A fetch that disabled those caches after a changed setting passed the reproduction. It also [repeated conditions](bug-cursor-repeats-one-time-filter-after-set.md)
that PostgreSQL evaluates once, so that a loop silently skipped rows, and [changed sorted cursors](bug-sorted-cursor-mixes-values-of-setting.md). It was undone.
A fix has to evaluate each expression where PostgreSQL's plan does.

## Cost

None.

## Tests

`querycheck/cursor_keeps_setting_of_first_fetch`.

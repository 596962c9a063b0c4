# An upgrade changed the type of a stored NULLIF

## Found by

An independent model tester (upgrades from both releases).

## Symptom

After an upgrade from 0.2.0, a unique index on `NULLIF(date, timestamp)` missed rows and admitted a duplicate, and a refreshed materialized
view held dates in a timestamp column: `upgrade/upgrade_changes_type_of_stored_nullif`.

## Cause

The fix of date comparisons gave `NULLIF` PostgreSQL's type, that of its first operand. Stored index entries and view columns had the
converted type.

## Fix

A stored definition keeps the converted type, also when it is created. A query has PostgreSQL's.

## Failed attempts

A new view was stored with a cast to the type of the operand, and that cast selected PostgreSQL's type. It was undone after an independent model tester
(review of the fixes) found two regressions (`upgrade/upgrade_breaks_view_with_cast_nullif`). A view of 0.2.0 can have the same cast, and its `NULLIF` then no longer
matched its group key (42803). A node of 0.2.0 still converted the value, so a new view had other rows there.
`view_nullif_types.sql` and the last check of `upgrade/dump_changes_type_of_stored_nullif` required that attempt, and are deleted with it.

Release 0.2.0 dumps a view, default or check as `NULLIF(due_date, sent_at)`, without a cast. That is also the text of a new definition, so no rule can
give the new one PostgreSQL's type and keep the type of the restored one. Refusing new definitions would refuse that dump.

## Cost

In a view or other stored definition, that date still prints as a timestamp: `upgrade/stored_nullif_converts_date` and `upgrade/default_nullif_converts_date`, marked `open`.

## Tests

The reproduction. `upgrade/stored_nullif_keeps_one_type` guards the agreement of new definitions with their data.

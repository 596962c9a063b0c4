# A dump does not restore a view with a grouped `FULL JOIN`

## Found by

An independent model tester (runbooks).

## Symptom

The view reads a `USING` column and groups by both primary keys. Its restore fails with 42803. PostgreSQL restores its own dump.

## Cause

The view had no dependency on the keys that determine the inputs of a computed `USING` column, so `pg_dump` ordered it before them.

## Fix

`RecordKeyDependence` also records the ungrouped inputs. The dependency is stored, so the bug is open for a view of 0.2.0 until
`CREATE OR REPLACE VIEW` repeats its definition.

## Failed attempts

None.

## Cost

As in PostgreSQL, dropping such a key needs `CASCADE`.

## Tests

`backup/dump_loses_grouped_full_join_view`; `upgrade/upgraded_view_lacks_key_dependency`, marked `open`.

# A key that starts with a tenant was copied in one range

## Found by

An independent model tester (migration).

## Symptom

The copy had one worker and one snapshot, and no change was applied meanwhile.

## Cause

Ranges had only the first key column.

## Fix

They have the whole key. Columns that are equal in both bounds become equalities, so that an index scan ends at the bound. The stored ordering names all columns, so either release restarts the other's ranges of such a table, and keeps its rows.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`copy_of_tenant_key_is_one_range.py`, `test_interrupted_copy_follows_composite_keys`, `test_copy_of_release_0_4_0_continues`.

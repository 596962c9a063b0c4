# A split cuts a foreign key

## Found by

An independent model tester (leads).

## Symptom

The new group had an orphan under a validated key, and the cleanup's cascade deleted a row that had not moved.

## Cause

No step read the foreign keys.

## Fix

`start`, and the cutover before and behind the fence, refuse a row that stays and references a moved one, and a moved row without its parent on the target. The cleanup script locks the deleted parents and checks again.

## Cost

One join for each key that can cross, inside the pause. Between the cutover and the cleanup, the old side still accepts a new reference to a moved row.

## Tests

`migration/known_split_breaks_foreign_keys`, `test_split_keeps_foreign_keys_whole` in `tests/logical_replication/test_migrate.py`.

# READ COMMITTED fails after many primary keys have moved

## Found by

A model that read the manual and the journal.

## Symptom

An `UPDATE` that has waited for a transaction that changed over about 7,000 primary keys fails with 40001. PostgreSQL follows the row.

## Cause

The [history of removed keys](../decisions/row-locking.md) has a memory limit.

## Fix

None; the bug is open.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`recorded/read_committed_fails_after_many_moved_keys`, marked `open`.

# ALTER TABLE accepts a pending unique check that passes

## Found by

An independent model tester (differences from release 0.2.0).

## Symptom

After a transaction has created and removed a duplicate of a deferred unique key, its `ALTER TABLE` succeeds. PostgreSQL 15 fails with 55006.

## Cause

DDL [first completed the pending checks that pass](bug-deferred-key-refuses-ddl.md). A check did not record whether its key had a duplicate when it was
written, which is the condition for PostgreSQL's pending event.

## Fix

[Only a possible duplicate has an event](bug-deferred-unique-check-precedes-trigger.md), so DDL completes no check. A duplicate that its own statement removes has none, unlike in PostgreSQL.

## Failed attempts

None.

## Cost

None.

## Tests

`ddl/alter_table_accepts_pending_unique_check`.

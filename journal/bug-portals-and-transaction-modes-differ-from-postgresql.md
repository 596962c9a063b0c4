# Rare uses of portals and transaction modes differ from PostgreSQL

## Found by

An independent model tester (client record).

## Symptom

Ten requests get another reply than in PostgreSQL 15: two with `PREPARE TRANSACTION` without `BEGIN`, three with a read-only transaction, and five with portals. The tag of `PREPARE TRANSACTION` matches the outcome in TallyDB; PostgreSQL commits a pipeline and reports `ROLLBACK`.

## Cause

Not investigated. Most follow from when PostgreSQL ends a portal or an implicit transaction block.

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

The `record/` entries of `tests/bugs/groups/portals_and_transaction_modes.txt`.

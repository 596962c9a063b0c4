# A temporary index blocks a pipelined VACUUM

## Found by

An independent model tester (portals and dumps).

## Symptom

`VACUUM` fails with 25001 after a `CONCURRENTLY` command on a temporary table, without Sync between them. PostgreSQL accepts it.

## Cause

`RunSchemaCommand` calls `RecordMaintenanceCommand`, although PostgreSQL runs such a command in one transaction.

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`record/temporary_index_blocks_pipelined_vacuum`.

# A temporary index blocked a pipelined VACUUM

## Found by

An independent model tester (portals and dumps).

## Symptom

`VACUUM` failed with 25001 after a `CONCURRENTLY` command on a temporary table, without Sync between them. PostgreSQL accepts it.

## Cause

The command ran in several transactions. PostgreSQL ignores `CONCURRENTLY` for a temporary table.

## Fix

`CREATE INDEX`, `REINDEX` and `DROP INDEX` do the same.

## Cost

None.

## Tests

`protocol/temporary_index_blocks_pipelined_vacuum`.

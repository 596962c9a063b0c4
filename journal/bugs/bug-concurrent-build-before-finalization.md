# An interrupted concurrent build made a 0.1.0 primary drop insertions

## Found by

An independent model tester (recovery).

## Symptom

After a failover to 0.1.0 during `REINDEX CONCURRENTLY`, `ON CONFLICT DO NOTHING` dropped a row whose key no row had
(`recovery/interrupted_build_drops_inserts_on_old_primary`).

## Cause

An invalid index can have stale entries, also during a concurrent drop. 0.1.0 takes each entry of a unique index for a row. That state needs format 2,
but was written at format 1.

## Fix

At format 1, a concurrent build of a unique index fails with 55000, and a concurrent drop of one locks the table, as 0.1.0 does. 0.1.0 reads no other
invalid index.

## Failed attempts

None was built. Rejected: storing the index as not unique, because 0.1.0 would write entries in another encoding and could store that definition.

## Cost

Availability until the finalization of an upgrade from 0.1.0: see above.

## Tests

`tests/backup/test_version1_definitions.py`: `test_statement_that_release_1_would_misread_needs_the_finalization`.

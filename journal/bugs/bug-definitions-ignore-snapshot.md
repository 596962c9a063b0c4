# System tables described the snapshot, but their functions did not

## Found by

An independent model tester (review of the schema fixes).

## Symptom

A dump beside `DROP CONSTRAINT` had a constraint without a definition (`schema/dump_beside_dropped_check_loses_table`). `pg_sequences` failed after a
concurrent `DROP` or `REVOKE` (`schema/sequence_view_fails_after_concurrent_ddl`). No release had this bug.

## Cause

The [fix for mixed dumps](bug-dump-mixes-schema-and-rows.md) listed the objects of the snapshot, which other code looked up in the newest catalog.

## Fix

`format_type`, `pg_get_expr` and the functions that print a constraint, index, view, routine or trigger read the snapshot's catalog first.
`pg_sequences` has no `last_value` for a sequence that can no longer be read.

## Failed attempts

None.

## Cost

Not measured.

## Tests

The reproductions, and `catalog_snapshots.sql`.

# pg_dump combined new columns with old rows

## Found by

An independent model tester (schema changes).

## Symptom

A dump that started during a migration succeeded, and had the amounts in neither the old nor the new column
(`schema/dump_beside_migration_mixes_schema_and_rows`).

## Cause

On the primary, the system tables showed the newest catalog, while `COPY` read the transaction's snapshot.

## Fix

Above READ COMMITTED the system tables show the catalog of the snapshot, as in PostgreSQL. The dump is then consistent, or fails because a column is
gone. This also needed the fixes for [definitions](bug-definitions-ignore-snapshot.md) and [reused names](bug-dump-reads-reused-name.md).

## Failed attempts

None.

## Cost

A transaction that has run DDL itself still sees the newest catalog, to which its changes apply. Speed was not measured.

## Tests

The reproduction, and `catalog_snapshots.sql`.

# pg_dump read a replaced table or column by its name

## Found by

An independent model tester (review of the schema fixes).

## Symptom

A dump beside a migration that reuses a name succeeded without the values (`schema/dump_beside_reused_name_loses_values`). PostgreSQL 15 does the
same.

## Cause

`COPY` resolved the names of the snapshot in the newest catalog, and read those objects at the snapshot.

## Fix

`LOCK TABLE` in a read-only transaction fails with 40001 if the name of the table or of a column meant another one in its snapshot. `pg_dump` locks
every table before it reads one.

## Failed attempts

The first attempt read the snapshot through the statement of `LOCK TABLE`, which cannot read, so every dump failed. The reproduction accepts a failed
dump; the round-trip tests showed it.

## Cost

Such a dump must be repeated.

## Tests

The reproduction, and `tallydb_reused_names.sql`.

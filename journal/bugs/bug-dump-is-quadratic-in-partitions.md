# pg_dump took quadratic time in the number of partitions

## Found by

An independent model tester (clients).

## Symptom

4,500 empty partitions took 71 s, against 6 s in PostgreSQL.

## Cause

`pg_dump` reads one row of `pg_class` for each partition, and each such query produced all rows.

## Fix

`pg_class` has a lookup by `oid`. The lookup of a table still visits the foreign keys of all tables, for `relhastriggers`. `pg_type` and `pg_proc` have no lookup by `oid`.

## Failed attempts

None.

## Cost

None.

## Tests

`dumps/dump_time_is_quadratic_in_partitions`.

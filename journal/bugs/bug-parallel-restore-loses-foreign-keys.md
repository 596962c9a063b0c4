# pg_restore --jobs deadlocked on a cycle of foreign keys

## Found by

An independent model tester (clients).

## Symptom

It exited with 1, and 2 to 7 of 18 keys were absent.

## Cause

`pg_restore` derives a key's locks from its dependencies, and `pg_depend` named only the referenced index.

## Fix

`pg_depend` has a normal dependency on each referenced column, as in PostgreSQL. A partition's index still lacks its dependency on the parent's.

## Failed attempts

None.

## Cost

None.

## Tests

`dumps/parallel_restore_of_dump_loses_foreign_keys`, `partitions.sql`.

# A cutover reads the position of another database

## Found by

An independent model tester (migration).

## Symptom

A return exited with 0 and lost 30,001 of 600,001 acknowledged rows.

## Cause

PostgreSQL's catalogs list the subscriptions of all databases, and were searched by name.

## Fix

Every query selects the subscription by name and database. A slot whose name another database has gets the database's OID as a suffix.

## Tests

`migration/cutover_reads_position_of_other_database`.

# `start` breaks the updates of PostgreSQL 18

## Found by

An independent model tester (migration).

## Symptom

Each `UPDATE` of a table with `REPLICA IDENTITY FULL` and a generated column failed with 42P10.

## Cause

Version 18 requires that a publication has the generated columns of an identity.

## Fix

`start` refuses the table if either side has that version.

## Tests

`migration/start_breaks_updates_of_postgresql_18`.

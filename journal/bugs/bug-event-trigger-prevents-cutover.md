# An event trigger prevents the cutover

## Found by

An independent model tester (migration).

## Symptom

Every cutover failed with 25006.

## Cause

The command's DDL fired a trigger that wrote to a fenced table.

## Fix

On PostgreSQL, the session has `session_replication_role = replica`. A group lacks that value, so an event trigger that would still fire is refused if its function names a migrated table.

## Cost

A DDL audit of PostgreSQL omits the command's own statements.

## Tests

`migration/event_trigger_prevents_cutover`.

# Forced row security ends the return

## Found by

An independent model tester (migration).

## Symptom

The first write after a cutover from PostgreSQL 18 disabled the reverse subscription.

## Cause

From version 16, changes are applied as the table's owner.

## Fix

`start` refuses the table, and one whose owner lacks a privilege. `run_as_owner` would run the owners' code as a superuser.

## Tests

`migration/forced_row_security_breaks_return`.

# A migration drops the database's isolation level

## Found by

An independent model tester (leads).

## Symptom

A database-wide `serializable` became `read committed`, and two withdrawals overdrew an account.

## Cause

`pg_dump` omits the settings of a database and of roles, and nothing compared them.

## Fix

`start` and `cutover` refuse different defaults of five settings that change results, and of prefixed ones. They are not copied, because the target can have other users.

## Tests

`migration/migration_drops_isolation_level_of_database`.

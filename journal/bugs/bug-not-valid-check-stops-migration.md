# A `NOT VALID` check stops a migration

## Found by

An independent model tester (reports).

## Symptom

An old row failed the copy, also when repeated.

## Cause

The check was created before the copy.

## Fix

The target drops such checks, keeps them in its record, and adds them after the copy. Searching the source for violations would have run the owner's functions as a superuser.

## Tests

`migration/not_valid_check_stops_migration`, `test_target_can_have_partitions_and_wider_types` in `tests/logical_replication/test_migrate.py`.

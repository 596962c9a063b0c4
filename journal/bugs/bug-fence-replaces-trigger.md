# The fence replaces a trigger with the migration's name

## Found by

An independent model tester (leads).

## Symptom

With `--name ledger`, the application's trigger `ledger` was replaced, and `finish` dropped it.

## Cause

`CREATE OR REPLACE TRIGGER` without a check. A publication of that name was adopted likewise.

## Fix

`start` refuses a trigger, publication, slot or subscription with the name unless the side has the migration's record.

## Tests

`migration/fence_replaces_trigger_with_name_of_migration`, `test_start_refuses_before_it_changes_a_side` in `tests/logical_replication/test_migrate.py`.

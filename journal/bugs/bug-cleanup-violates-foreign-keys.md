# The cleanup script violates foreign keys

## Found by

An independent model tester (migration).

## Symptom

The script of the manual's split failed with 23503, and then dropped the fence.

## Cause

It deleted in alphabetical order, without a transaction.

## Fix

It is one transaction, which deletes children before their parents, and the tables of a cycle in one statement. One statement for all related tables, the first version, failed above 500 of them. It first checks the record, because it would otherwise also delete the current rows on the other side.

## Tests

`migration/cleanup_script_violates_foreign_keys`, `test_cleanup_deletes_a_cycle_of_foreign_keys` in `tests/logical_replication/test_migrate.py`.

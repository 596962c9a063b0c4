# The script of an abandoned migration erases both sides

## Found by

An independent model tester (migration).

## Symptom

A second migration with another `--name` ended with both sides fenced. The first one's cleanup script then deleted the current rows, and the reverse subscription replicated that.

## Cause

No step read the records of the side's other migrations.

## Fix

`start` and `cutover` refuse rows that another migration has fenced on a side, and `finish` prints no script for rows of a running migration. Two filters overlap if an existing row satisfies both; an overlap without such a row is not detected, and neither is a record of 0.4.0, which names no tables.

## Cost

One scan of a table that two migrations filter, also behind the fence.

## Tests

`migration/cleanup_of_abandoned_migration_erases_both_sides`.

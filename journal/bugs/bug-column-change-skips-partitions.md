# A column change skipped partitions that differed from their parent

## Found by

An independent model tester (schema changes).

## Symptom

`DROP DEFAULT` and `DROP NOT NULL` on a partitioned table left an attached partition unchanged, which still stored its default
(`schema/column_change_skips_partitions_if_parent_is_unchanged`).

## Cause

`UpdatePartitions` repeats only the difference between the old and the new partitioned table.

## Fix

Without `ONLY`, `SET DEFAULT`, `DROP DEFAULT` and `DROP NOT NULL` run on each partition too. A [later fix](bug-partition-changes-run-out-of-order.md) corrects the order.

## Failed attempts

None.

## Cost

These commands now lock the partitions even if the parent is unchanged, as in PostgreSQL.

## Tests

The reproduction.

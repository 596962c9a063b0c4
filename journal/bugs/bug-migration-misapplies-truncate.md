# A migration omits a `TRUNCATE`, or applies it to other rows

## Found by

An independent model tester (migration).

## Symptom

The rows of a truncated partition were back after the cutover. In a split, `TRUNCATE` on one group deleted the other's own rows.

## Cause

A stream through the partition root omits a partition's `TRUNCATE`, and no filter applies to one.

## Fix

Triggers on both sides refuse it for a table of `--table` with a filter or partitions. A root's `TRUNCATE` also fires its partitions' triggers, so it is refused too.

## Cost

`start` needs a brief lock on those tables of the source.

## Tests

`migration/cutover_revives_truncated_partition`, `migration/truncate_of_split_erases_other_group`.

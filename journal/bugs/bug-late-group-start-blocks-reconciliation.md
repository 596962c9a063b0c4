# The late start of one group blocks reconciliation

## Found by

An independent model tester (reconciliation and change stream fixes).

## Symptom

One group of a restored fleet starts about one outcome retention after the others. A payment whose commit it still has is `too old`, even with `--maximum-age-seconds`.

## Cause

In [the comparison by uptime](bug-clock-step-between-prepares-hides-commit.md), the prepare ages while the deleted outcomes of the stopped group do not.

## Fix

Open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`payments/late_group_start_blocks_reconciliation` is open.

# A cutover keeps an orphan of the target

## Found by

An independent model tester (migration).

## Symptom

A row that stays on the target referenced a moved row, which the source deleted. The cutover exited with 0.

## Cause

A subscription checks no foreign keys, and the cutover searched only for orphans that move.

## Fix

It also searches for those that stay.

## Cost

One more scan for each such key, also behind the fence.

## Tests

`migration/cutover_keeps_orphan_of_target`.

# Overlapping splits activate two groups

## Found by

An independent model tester (migration).

## Symptom

A second split copied outdated rows behind the fence of a finished one. Two groups then accepted a withdrawal from one account.

## Cause

As in [the abandoned migration](bug-abandoned-migration-erases-both-sides.md).

## Fix

The same check, on the source. A source that only follows is accepted by `start`, so that a chain works, and refused by `cutover`.

## Cost

None beyond that check.

## Tests

`migration/overlapping_splits_activate_two_groups`.

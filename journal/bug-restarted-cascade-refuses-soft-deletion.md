# A restarted cascade refuses a soft deletion

## Found by

An independent model tester (review of cascade, partition and coercion fixes).

## Symptom

A trigger updates a child and skips its deletion. If the cascade waits for the deletion of another child, it fails with 27000. PostgreSQL 15 succeeds.

## Cause

`IsProcessedRow` refuses every later write of a processed key, to [prevent an orphan](bug-restarted-cascade-omits-child-at-processed-key.md).

## Fix

None; the bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`regressions/restarted_cascade_refuses_soft_deletion` (open).

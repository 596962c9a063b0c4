# A restarted cascade refuses a soft deletion

## Found by

An independent model tester (review of cascade, partition and coercion fixes).

## Symptom

A trigger updates a child and skips its deletion. If the cascade waits for the deletion of another child, it fails with 27000. PostgreSQL 15 succeeds.

## Cause

`IsProcessedRow` refuses every later write of a processed key, to [prevent an orphan](bug-restarted-cascade-omits-child-at-processed-key.md).

## Fix

Only a deletion can give a key to another row, so `IsProcessedRow` searches the later writes of the key for one (`IsDeletedSince`).

## Failed attempts

None.

## Cost

A restart searches the write set for each processed key; not measured.

## Tests

`regressions/restarted_cascade_refuses_soft_deletion`.

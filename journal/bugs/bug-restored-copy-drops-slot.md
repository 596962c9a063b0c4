# A restored subscriber dropped the slot of its original

## Found by

An independent model tester (leads).

## Symptom

After an `ENABLE` that led to the gap error, `DROP SUBSCRIPTION` in the copy dropped the slot.

## Cause

`ENABLE` took ownership before anything was verified.

## Fix

In another history, `ENABLE` asks the source, and fails if the slot is active or ahead. It therefore needs a reachable source.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`restored_copy_drops_slot_of_original_group.py`.

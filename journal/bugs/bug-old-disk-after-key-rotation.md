# A disk from before a key rotation did not rejoin

## Found by

An independent model tester (operator).

## Symptom

The node never rejoined, although the manual said that an old disk needs no step. No message named one.

## Cause

`group.pem` returns with the volume, and the members refuse its key.

## Fix

No automatic rejoin is possible. A rotation exists to exclude whoever holds a copy of the old data directory, and that node has exactly such a copy. The node's log, `status` and the manual now name the step: copy the current `group.pem`.

## Failed attempts

None.

## Cost

The group has one voter fewer until that step.

## Tests

`replication/old_disk_cannot_rejoin_after_key_rotation`. The tester's version required a rejoin without a step; this one requires the refusal, both messages and the rejoin after the step.

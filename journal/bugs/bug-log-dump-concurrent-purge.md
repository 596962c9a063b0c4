# `log dump` failed if the running node purged a segment

## Found by

A model, in a review of the limits that the manual admitted.

## Symptom

`storage/log_dump_fails_after_concurrent_purge`.

## Cause

The command opened each segment only when it reached it, and the node recycles purged files.

## Fix

The command opens all segments at its start. The node deletes a spare file that is still open instead of reusing it, which it detects with a write lease.

## Failed attempts

None.

## Cost

Purged segments occupy the disk until the command ends. Without leases, without a descriptor for each segment, or beside a node of an earlier release, the command can still fail with the earlier error.

## Tests

The reproduction.

# An unreadable old segment stopped the primary again and again

## Found by

An independent model tester (storage).

## Symptom

`storage/unreadable_old_segment_stops_primary`.

## Cause

A read error for a replica always restarted the pipeline, and recovery reads no closed segment.

## Fix

The same entry failing again after a successful recovery counts as damage, and is purged under the existing rules: only if it is durable in the engine and archived.

## Failed attempts

None.

## Cost

One recovery before the purge, so that a short failure of the disk causes no seed. Not measured.

## Tests

The reproduction, and `RebuildTest.SegmentIsPurgedOnlyIfItIsStillUnreadableAfterARecovery`.

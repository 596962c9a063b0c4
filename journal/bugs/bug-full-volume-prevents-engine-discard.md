# A seed fills the volume before the engine is discarded

## Found by

An independent model tester (membership).

## Symptom

A damaged voter with space for one engine was never repaired (`consensus/full_volume_prevents_engine_discard`).

## Cause

The supervisor compared the seed with the free space only if a download ran at a maintenance tick. A download that reached ENOSPC sooner left
a full volume, on which no later one started.

## Fix

After ENOSPC beside a damaged engine, the seeder deletes the partial copy and keeps its size. The supervisor then requests the same permission to discard the engine.

## Failed attempts

None.

## Cost

The deleted part is copied again. Not measured.

## Tests

`RebuildTest.DiscardsDamagedEngineIfDownloadFillsVolumeBetweenMaintenanceTicks` and the reproduction.

# A primary whose disk fails every read keeps its role

## Found by

An independent model tester (history).

## Symptom

Every transaction gets 58030 for up to 30 s: `history/unreadable_disk_keeps_primary_role`.

## Cause

`PipelineSupervisor::RepairEngine` stored the damage report and read `durable_point` before it stopped the pipeline, and returned
on an error of either.

## Fix

Neither error prevents the restart. The membership in memory replaces an unreadable one.

## Failed attempts

None.

## Cost

None.

## Tests

`HandoverTest.PrimaryWithDamagedEngineResignsAlthoughStateFilesAreUnreadable`, and the reproduction.

# `DROP TABLE` freed no space on a full disk

## Found by

An independent model tester (storage).

## Symptom

`storage/drop_table_frees_no_space_on_full_disk`: commits still got 53100 two minutes after the drop.

## Cause

The range tombstone is written after the drop's snapshot is published. Compactions copied the dropped rows for that snapshot, which only a later commit replaced.
The deleted chunks of a large write were retained in the same way.

## Fix

While space is low, `Maintenance` has the applier publish its index again with a new snapshot. `KeyspaceReclaimer` flushes its tombstones once no older snapshot is left.

## Failed attempts

None.

## Cost

On an idle node with enough space, the dropped rows in level 0 and in shared files stay until the next commit, as before.

## Tests

That reproduction; `EngineResourceTest.FreesADroppedKeyspaceInLevel0OnceTheSnapshotIsReplaced`; `PipelineTest.ReleasesTheSnapshotOfAnIdleNodeWhileSpaceIsLow`.

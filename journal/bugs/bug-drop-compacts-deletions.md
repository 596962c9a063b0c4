# A drop looped or stopped the node on a file with deletions

## Found by

An independent model tester, who checked the second set of fixes of upgrades and storage.

## Symptom

`storage/drop_after_large_commit_with_delete_loops`: the node rewrote one table file endlessly, and later drops freed no space.
`storage/drop_on_low_space_stops_node`: at low space, the same drop stopped the node.

## Cause

An [earlier fix](bug-dropped-partitions-share-files.md) assumed that the compaction of a dropped file in level 0 has no output. Deletions bypass the compaction
filter. The reclaimer selected the output again, and took a cancellation for lack of space for an error of the engine.

## Fix

`DeleteContainedFiles` compacts each file at most once, never selects its own output, and skips a file whose compaction is canceled. The range tombstone
covers what remains.

## Failed attempts

None.

## Cost

A file in level 0 that starts with deletions needs a compaction that fits. Speed: not measured.

## Tests

Those reproductions, and `EngineIngestedDeletionTest`.

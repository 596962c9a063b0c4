# Deletions use up the space that their compaction needs

## Found by

An independent model tester (disks and memory).

## Symptom

At `minimum_free_space_mb`, batches of `DELETE` on a table with two indexes on random values used up the remaining space. After 430,000 of a million rows,
every `DELETE` failed with 53100. Without a pause between the batches, a flush could also fail with ENOSPC, and so could every recovery after it.

## Cause

Each file of deletions overlaps the whole base level. So the only compaction that could free space had to write 300 MB before it released any, with 94 MB free.
The limit of a quarter of the setting was tested every 500 ms, in which deletions can use 25 MB.

## Fix

Before each retry, `StepwiseCompaction` splits the oldest files of level 0 at the boundaries of the base level's files, and merges one such range at a time, the smallest first.
Between two tests of the free space, the primary accepts only as many deletions as leave the space for their flush.

**Still open:** deletions without a pause reach the quarter before the first step, and the oldest file of level 0 then cannot be copied. They stopped after 410,000 to 790,000 rows.
Writers would have to wait for the steps, but the only throttle also delays `TRUNCATE` and counts as an overload. A range whose remaining rows do not fit stays too.

## Failed attempts

- A small `max_bytes_for_level_base` makes RocksDB start an empty level and do the steps itself. That passed once. But it copies all of level 0 at once, which did not fit in the next runs, even if it began before the first deletion.
- One level for the parts. Index rows whose merge did not fit stayed there, and no deletion of the table's rows could pass them.

## Cost

A node that lacks the space for a compaction writes its deletions once more. A very fast `DELETE` can fail with 53100 for half a second although a quarter of the setting is free.

## Tests

`storage/batched_delete_consumes_remaining_space`; `PipelineTest.DeletionsBetweenTwoSpaceChecksLeaveTheSpaceOfTheirFlush`. Open: `storage/continuous_delete_consumes_remaining_space`.

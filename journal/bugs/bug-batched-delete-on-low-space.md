# Deletions use up the space that their compaction needs

## Found by

An independent model tester (disks and memory).

## Symptom

At `minimum_free_space_mb`, batches of `DELETE` on a table with two indexes on random values used up the remaining space. After 430,000 of a million rows,
every `DELETE` failed with 53100.

## Cause

The tester's reading: deletions are accepted down to a quarter of the setting, and their table files take the space that the compaction needs to remove
the rows. Each retry of that compaction is canceled.

## Fix

None; the bug is open. `TRUNCATE`, `DROP TABLE` or more space ends the state.

## Failed attempts

None was built. Refusing deletions earlier frees no space. A fix needs compactions of key ranges that are small enough to fit.

## Cost

None.

## Tests

Open: `storage/batched_delete_consumes_remaining_space`.

# A damaged last block of the log passed for a torn write

## Found by

Independent model testers (storage, recovery).

## Symptom

One damaged 4 KiB block removed up to seven acknowledged commits without a message, and the node then voted:
`storage/confirmed_log_tail_lost_silently`, `recovery/voter_with_damaged_tail_votes`. So did any damage to the last write directly
after a power loss, which was a stated limit: `storage/unconfirmed_last_write_looks_torn`.

## Cause

Only a later batch header proved that a batch was synced. Batches are aligned to 512 bytes, so one block held several batches and all evidence of them, including the empty batch of `ConfirmTail`.

## Fix

- After each batch, `Log::Append` writes and syncs the last position in the file `log/end_marker`. A log that ends before it is damaged, however much of the segment is gone.
- `ConfirmTail` writes the manifest, as second evidence. Earlier releases already check that count.
- An entry that the engine has applied counts as synced too, so its absence keeps the files and needs the other voters' permission.

One sync cannot suffice. In one run the power fails during the last write, and a sector keeps its zeros; the node must start. In another the write is
acknowledged, the power fails, and that sector is zeroed; the node must not start. Without a later write, the disks are identical.

## Failed attempts

The first fix extended each write to a marker in the next 4 KiB block of the segment, with one sync. It passed both reproductions, but still lost the last batch, and
everything that a truncation or a longer damage removed together with the marker.

## Cost

Two syncs for each log write instead of one, and one more for each rotation. A commit's latency therefore grows by one sync. It was not measured on an idle machine; on a saturated one,
three alternating runs gave 5,000 to 10,200 transfers per second, against 5,800 to 6,300 for release 0.2.0, which is only noise.

All fixes together were measured against 0.2.0 in a closed loop ([figures](../measurements/performance-0.2.0.md#release-030)): no difference under escrow,
and 10% fewer commits under exclusive locks. That measurement does not separate this sync from the changes to locking.

## Tests

The three reproductions; `LogTest.RefusesAnyLostSuffixDirectlyAfterAnAppend`, `RefusesATruncatedSegmentThatWasConfirmedOrApplied` and the two tests of the marker;
the planted bug `damaged_tail_passes_for_a_torn_write`.

Changed tests: `DiscardsAndReportsTornLastBatch` damaged a batch whose append had succeeded, and so required this bug. It now damages one whose sync has failed.
`RecyclesFilesWithoutExposingTheirOldEntries` counts one more file.

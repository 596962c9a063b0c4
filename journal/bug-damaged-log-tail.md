# A damaged last block of the log passed for a torn write

## Found by

Independent model testers (storage, recovery).

## Symptom

One damaged 4 KiB block removed up to seven acknowledged commits without a message, and the node then voted:
`storage/confirmed_log_tail_lost_silently`, `recovery/voter_with_damaged_tail_votes`.

## Cause

Only a later batch header proved that a batch was synced. Batches are aligned to 512 bytes, so one block held several batches and all evidence of them, including the empty batch of `ConfirmTail`.

## Fix

- Each write extends to an end marker in the next 4 KiB block. It names the last synced index, so the evidence also exists under load, when `ConfirmTail` never runs.
- `ConfirmTail` writes the manifest, which also reveals a truncated segment. Earlier releases already check that count.
- An entry that the engine has applied counts as synced, so its absence keeps the files and needs the other voters' permission.
- Discarding a torn write logs a warning.

## What cannot be fixed

Run 1: the power fails during the last write, and one of its sectors keeps its zeros. Nothing was acknowledged, and the node must start. Run 2: the write is synced and acknowledged,
the power fails before the next write, and that sector is then zeroed. The disks are identical.

A second synced write before each acknowledgement would tell these two runs apart, at twice the syncs per commit. It was not built, so this case is open for groups that
tolerate no old disk: `storage/unconfirmed_last_write_looks_torn`. With it, only the loss of both writes would remain, which is an older disk.

## Failed attempts

None was built. A confirmation in a separate file alone protects only an idle log, and gives no upper bound.

## Cost

Each log write is 0.5 to 4 KiB longer, with the same single sync. A rotation and a confirmation each take one more sync. A segment can exceed its size by 4 KiB.

## Tests

`LogTest.NoDamagedBlockSilentlyRemovesMoreThanTheLastBatch`, `RefusesATruncatedSegmentThatWasConfirmedOrApplied` and `EndMarkerFollowsEveryOperationWithAndWithoutTheManifest`.
Both reproductions located the last commit as the file's last nonzero byte, which is now the marker. They now locate the last batch header, so they damage the same block as before.

# A primary kept its role while a large commit waited for its hung disk

## Found by

An independent model tester (record).

## Symptom

With hung writes of table files on the primary, a `COMMIT` of 10 MB had no reply after 40 s. With hung reads and cached rows, `COMMIT PREPARED` of that size
waited until the next engine sync read a table file: 36 s with default settings. The transaction kept its row locks, and the node stayed the primary
beside three healthy voters, although `disk_timeout_ms` was 5 s.

## Cause

The disk timeout covers sequenced entries and the engine's reads of table files. Staged files are built and verified before the commit record is sequenced,
and neither `Pipeline::WaitForStaging` nor `LargeCommitQueue::VerifyStagedFiles` has a deadline.

## Fix

Each read of a verification counts as a read of a table file. Each write or sync of an engine file has a hang detector too, which causes a handover if one
call exceeds `disk_timeout_ms` while a staging step has lasted as long. That covers the flush that a build waits for. A table file is synced every
256 KiB, so the duration of one call does not grow with the transaction. Each rename and removal of a staged file counts as a write.

## Failed attempts

None.

## Cost

Two atomic additions for each file operation.

## Tests

`record/hung_staged_read_keeps_primary_role`, `record/hung_staged_removal_keeps_primary_role` and `record/hung_staged_write_keeps_primary_role`. `record/slow_staging_causes_no_handover` is the opposite case.

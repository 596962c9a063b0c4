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

None: the bug is open.

## Tests

`record/hung_staged_read_keeps_primary_role` and `record/hung_staged_write_keeps_primary_role`.

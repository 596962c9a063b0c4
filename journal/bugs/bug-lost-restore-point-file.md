# repository verify missed a lost restore point

## Found by

An independent model tester (operator's tools).

## Symptom

Without the file of a point, `repository verify` passed, no node wrote it again, and `restore --to-point` failed.

## Cause

Only the first copy of the validating entry wrote the file, and nothing compared the two.

## Fix

`repository verify` requires a file for each validating entry, and prints the point's index. The scrub of the archive replaces a lost or damaged file after the newest backup.

## Cost

The scrub lists `restore-points/` once, and parses the records of the entries that it reads.

## Tests

`backup/repository_verify_misses_lost_restore_point`, `test_lost_restore_point_is_reported_and_replaced`.

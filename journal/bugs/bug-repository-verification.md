# `repository verify` accepted a repository that did not restore

## Found by

An independent model tester (backup).

## Symptom

`backup/verify_accepts_unrestorable_repository`: a damaged restore point or a missing `engine/FILES` passed, and `expire` deleted the last intact backup.

## Cause

The verification read neither the restore points nor the file list from which a restore copies. It skipped damaged progress records.

## Fix

It reads all three, and calls `PlanRestore`, with which `restore` decides.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction, and `test_verify_and_expire_refuse_a_backup_without_its_file_list`.

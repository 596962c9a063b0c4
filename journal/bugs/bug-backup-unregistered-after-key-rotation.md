# A backup during a key rotation was not registered

## Found by

The fault test of combined features.

## Symptom

`restore` of that backup needed `--archive` or a target. The test had been changed to pass that option.

## Cause

The command registered the backup with the key that it had read at its start.

## Fix

It reads the credentials again after the copy, and after each failure while they change. The test restores without the option again. A rotation revokes reader credentials, so a
reader's backup stays unregistered unless its file has been replaced. It then exits with 1, so that its job is repeated.

## Cost

None.

## Tests

`test_backup_is_registered_after_a_key_rotation`, `test_backup_fails_if_a_key_rotation_revokes_its_credentials`.

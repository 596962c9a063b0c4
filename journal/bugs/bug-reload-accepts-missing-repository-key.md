# A reload accepted a missing `repository_key_file`

## Found by

An independent model tester (upgrade).

## Symptom

`upgrade/fleet_reload_keeps_missing_repository_key`: the node's next start fails.

## Cause

Only a start loaded the key.

## Fix

A reload, and `fleet reload` for a node that does not answer, load the key if its path changes or the archive is enabled. An unchanged key is not
read, so that its absence does not prevent another change, such as the revocation of a reader.

## Failed attempts

None.

## Cost

For a node that does not answer, the command reads the file with its own permissions.

## Tests

The reproduction, with and without `--running`.

# Root's `credentials reset-password` left unreadable files

## Found by

An independent model tester (commands and repair).

## Symptom

`upgrade/root_cluster_commands_leave_unreadable_files`: `password` and `client.env` of another user's cluster belong to root, with mode 0600.

## Cause

The command replaced both files without `RunPreservingOwner`.

## Fix

It uses that function.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.

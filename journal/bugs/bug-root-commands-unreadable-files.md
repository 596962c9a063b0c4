# Commands of root left files that the service could not read

## Found by

An independent model tester (upgrade).

## Symptom

`upgrade/root_commands_leave_unreadable_files`.

## Cause

`RunPreservingOwner` did not enter a node directory that is a symbolic link, and ignored the parent directories that it had created.

## Fix

It resolves the path first, and also changes the owner of those parents.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.

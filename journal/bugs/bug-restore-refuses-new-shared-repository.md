# `restore` refuses a shared repository directly after its replacement

## Found by

An independent model tester (restores) reproduced this known case.

## Symptom

After `backup --create`, `restore` can report that the archive of a voter is not available. It succeeds two seconds later.

## Cause

Not confirmed: a progress record can still have an observation with the id of the former repository, which `CheckObservedArchive` requires.

## Fix

The bug is open.

## Failed attempts

Two changes were rejected without an implementation, because each can omit commits:

- Ignore the id if the path is equal. One path can name a different repository on each machine.
- Ignore an observation whose index is below that of the voter's own progress record. The index is the observer's, which can lag, so the observation can be the newer one.

## Cost

None.

## Tests

`restores/restore_refuses_new_shared_repository`.

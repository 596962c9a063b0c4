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

None.

## Cost

None.

## Tests

`restores/restore_refuses_new_shared_repository`.

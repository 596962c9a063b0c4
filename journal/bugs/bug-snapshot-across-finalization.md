# A snapshot read other system table rows after the finalization

## Found by

An independent model tester (upgrades from both releases).

## Symptom

On the primary, a REPEATABLE READ transaction saw another locale and other OIDs after `upgrade finalize`:
`upgrade/snapshot_across_finalization_loses_origin`.

## Cause

The primary decoded the snapshot's catalog with the current group format.

## Fix

The catalog of a snapshot is decoded with that snapshot's format.

## Failed attempts

None.

## Cost

None known; not measured.

## Tests

The reproduction.

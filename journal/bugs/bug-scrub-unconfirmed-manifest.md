# The scrub never confirmed a damaged MANIFEST under load

## Found by

An independent model tester (runtime).

## Symptom

`runtime/scrub_never_confirms_damaged_manifest`.

## Cause

The scrub requires the same error twice, and this one contained the synced size, which each flush changes.

## Fix

The error names only the offset of the damage.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction, and `EngineDamageTest.ErrorOfADamagedManifestIsTheSameAfterAFlush`.

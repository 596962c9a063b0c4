# A corrupted page stayed in the page cache after its report was cleared

## Found by

An independent model tester (commands and repair).

## Symptom

`storage/cached_checksum_error_is_cleared_but_persists`: every query fails with XX001, and `status` shows no damage.

## Cause

The recheck uses direct reads, but statements read through the page cache.

## Fix

`ClearReadDamage` evicts the table file that the error names from the page cache.

## Failed attempts

None.

## Cost

That file is read from the disk again. Not measured.

## Tests

The reproduction.

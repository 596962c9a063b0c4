# A bad sector behind the last entry prevented a start

## Found by

An independent model tester (storage).

## Symptom

`storage/bad_sector_recycled_into_new_segment`, and without recycling `storage/bad_sector_after_log_tail_prevents_start`.

## Cause

Recovery searches the whole open segment for a later batch, and failed at any read error. Readahead also failed the reads of intact batches near the sector.

## Fix

A read error ends the scan if an intact end marker proves that every acknowledged entry was read. After a read error, `SegmentReader` reads only the requested bytes.

## Failed attempts

None.

## Cost

None.

## Tests

Both reproductions, and `LogTest.ReadErrorFailsOpenOnlyUpToTheEndMarker`.

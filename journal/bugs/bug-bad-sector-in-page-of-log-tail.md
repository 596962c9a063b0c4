# A bad sector in the page of the last batch made the log unreadable

## Found by

An independent model tester (commands and repair).

## Symptom

`storage/bad_sector_in_page_of_log_tail`: `log dump` fails with EIO on ext4, although the sector holds no entry.

## Cause

The page cache fails a whole page for one bad sector.

## Fix

`SegmentReader` repeats a failed read with one direct read for each sector.

## Failed attempts

None.

## Cost

More reads after a read error only. Not measured.

## Tests

The reproduction.

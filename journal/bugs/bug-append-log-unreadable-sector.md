# `--append-log` refused an unreadable sector that it did not need

## Found by

An independent model tester (commands and repair).

## Symptom

`consensus/append_log_refuses_unreadable_shared_entry`: EIO, although the other survivor holds the entry.

## Cause

The reference log was used only after a checksum mismatch.

## Fix

With a reference log, `SegmentReader` returns zeros for an unreadable sector, so the same checksums decide as for a corrupted one. The scan still fails
with the read error unless a valid batch follows every unreadable sector, or an intact end marker proves that it has reached every acknowledged entry.

## Failed attempts

The first fix required the end marker, which release 0.2.0 does not write (`consensus/append_log_refuses_unreadable_sector_without_marker`).

## Cost

None. A source without an end marker is still refused if its open segment has an unreadable sector after the last valid batch.

## Tests

Both reproductions, and `LogTest.ReferenceLogDoesNotHideAnUnreadableLastBatch` for the refusal.

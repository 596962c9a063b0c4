# The change stream printed a column before its ADD COLUMN

## Found by

An independent model tester (backup fixes).

## Symptom

`restores/stream_adds_future_column_to_previous_release_rows`.

## Cause

The fix for short images padded them to the snapshot's definition. Release 0.2.0 kept no earlier definition at ADD COLUMN, so that can be a later one.

## Fix

An image is padded only to a definition that the stream has read from the log. An escrow update now writes every column, so it needs no padding.

## Failed attempts

None.

## Cost

An escrow update extends a short row once, as other updates do. One that release 0.2.0 logged prints as in that release, without the added columns, if
the stream starts after the ADD COLUMN. Speed: not measured.

## Tests

The reproduction, which needs release 0.2.0 and is long, and `test_escrow_update_has_a_column_that_was_added_before_the_dump`.

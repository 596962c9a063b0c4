# A new definition blocks the return to release 0.2.0

## Found by

An independent model tester (upgrade).

## Symptom

Before `upgrade finalize`, a default with a cast to an array of a domain, or a view with `tallydb_row_id`, is accepted. Under 0.2.0, insertions and reads then fail.

## Cause

That DDL does not require format version 3.

## Fix

None; the bug is open.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`upgrade/new_definition_blocks_return_to_previous_release`, marked `open`.

# `GRANT` waits for an uncommitted index

## Found by

A model that read the manual and the journal.

## Symptom

`GRANT` on a table waits for another session's `CREATE INDEX`. In PostgreSQL it does not.

## Cause

Their locks on the table conflict.

## Fix

None; the bug is open. Both statements replace the same catalog row, which has the privileges and the indexes. Without the wait, the later commit would have to merge the two versions, or would undo a `REVOKE`.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`recorded/grant_waits_for_uncommitted_index`, marked `open`.

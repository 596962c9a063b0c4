# `GRANT` waits for an uncommitted index

## Found by

A model that read the manual and the journal.

## Symptom

`GRANT` on a table waits for another session's `CREATE INDEX`. In PostgreSQL it does not.

## Cause

Their locks on the table conflict.

## Fix

None; the bug is open.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`recorded/grant_waits_for_uncommitted_index`, marked `open`.

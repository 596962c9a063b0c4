# READ COMMITTED fails after many primary keys have moved

## Found by

A model that read the manual and the journal.

## Symptom

An `UPDATE` that has waited for a transaction that changed over about 7,000 primary keys fails with 40001. PostgreSQL follows the row.

## Cause

The [history of removed keys](../decisions/row-locking.md) has a memory limit.

## Fix

None; the bug is open.

## Failed attempts

None was built. A larger list only moves the threshold, enlarges prepare records, and lets one transaction evict the history of all others. A restart of the statement would
find rows that PostgreSQL's snapshot does not, and repeat side effects. A fix needs the moves on disk, searchable by old key for as long as an older statement runs; there was no time for that.

## Cost

None.

## Tests

`recorded/read_committed_fails_after_many_moved_keys`, marked `open`.

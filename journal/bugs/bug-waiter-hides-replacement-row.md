# A waiter for a deleted row hid its replacement

## Found by

An independent model tester (record).

## Symptom

`record/waiter_for_deleted_row_hides_its_replacement`: directly after a commit that deleted and inserted one key, `SKIP LOCKED` omitted the new
row and `NOWAIT` failed.

## Cause

The commit granted the key to an update that waited for the deleted row. That lock counted as final until the update woke up and undid it.

## Fix

A commit that can have replaced a row makes the waiting requests of `LockAndFollowRow` tentative. A request that cannot wait then awaits their test.

## Failed attempts

None. Making every such grant tentative was rejected: on a busy row, each request that cannot wait would then wait for one wakeup after another.

## Cost

A commit with removals visits the waiters of each row that it wrote under the key lock. Not measured.

## Tests

The reproduction.

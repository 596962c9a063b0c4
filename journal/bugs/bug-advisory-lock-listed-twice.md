# pg_locks lists an advisory lock twice

## Found by

An independent model tester (client record).

## Symptom

A key that one connection held at both the session and the transaction level had two rows. PostgreSQL has one. Release 0.2.0 has this bug too.

## Cause

Each level has its own lock owner.

## Fix

The list has one row for each connection, key and mode.

## Failed attempts

None.

## Cost

A set of the listed locks while the view is read. Not measured.

## Tests

`record/advisory_lock_at_both_levels_is_listed_twice`.

# PostgreSQL deletes another row of a table without a key

## Found by

An independent model tester (leads).

## Symptom

Of the terms '1 mon' and '30 days', the follower deleted the wrong one, and the return exited with 0.

## Cause

PostgreSQL finds the row with `=`.

## Fix

A cutover to PostgreSQL compares, behind the fence, each keyless table with a type whose `=` equates different values. Refusing those tables would exclude every keyless one with `jsonb` or `numeric`.

## Cost

That comparison lengthens the pause.

## Tests

`migration/return_deletes_other_keyless_row_in_postgresql`.

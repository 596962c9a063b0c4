# A table rewrite replaced every row with the first one

## Found by

An independent model tester (second access and limit fixes). No release had this bug.

## Symptom

After `ALTER COLUMN ... TYPE`, every row had the values of the first: `table_rewrite_copies_first_row`.

## Cause

The undoing of the row limit replaced a function that cleared its buffer with one that appends to it. The SQL tests were not run on that
commit.

## Fix

The rewrite clears the buffer.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.

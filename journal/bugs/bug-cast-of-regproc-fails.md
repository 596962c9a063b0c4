# A cast of `regproc` to `regprocedure` fails

## Found by

An independent model tester.

## Symptom

It gives 42846. PostgreSQL accepts it.

## Cause

Not examined.

## Fix

None; the bug is open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`releases/cast_of_regproc_to_regprocedure_fails`, marked `open`.

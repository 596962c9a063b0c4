# A cast of `regproc` to `regprocedure` fails

## Found by

An independent model tester.

## Symptom

It gives 42846. PostgreSQL accepts it.

## Cause

`FindCastContext` had no cast between two aliases of `oid`.

## Fix

Both directions are implicit, as in PostgreSQL.

## Failed attempts

None was made.

## Cost

None.

## Tests

`types/cast_of_regproc_to_regprocedure_fails`.

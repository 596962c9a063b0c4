# A dump does not restore a view with a `regproc` constant

## Found by

An independent model tester (runbooks).

## Symptom

The restore reports that the function does not exist. PostgreSQL restores its own dump.

## Cause

The constant is printed with argument types, which only `regprocedure` accepts.

## Fix

The bug is open.

## Failed attempts

None.

## Cost

None.

## Tests

`backup/dump_loses_view_with_regproc`.

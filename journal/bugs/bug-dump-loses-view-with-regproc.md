# A dump does not restore a view with a `regproc` constant

## Found by

An independent model tester (runbooks).

## Symptom

The restore reports that the function does not exist. PostgreSQL restores its own dump.

## Cause

The constant was printed with argument types, which only `regprocedure` accepts.

## Fix

The cast that follows the stored constant selects its format.

## Failed attempts

None.

## Cost

None.

## Tests

`backup/dump_loses_view_with_regproc`.

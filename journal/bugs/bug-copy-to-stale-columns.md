# COPY TO used the columns from before its lock wait

## Found by

An independent model tester (drivers).

## Symptom

An export lacked a column that a migration had filled: `drivers/copy_to_uses_columns_before_lock_wait`.

## Cause

The column list was built once, before the table lock.

## Fix

It is built again if the catalog has changed during the wait.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

The reproduction.

# A locking loop skipped a row that its body had updated

## Found by

An independent model tester (routines).

## Symptom

`routines/locking_loop_skips_row_that_its_body_updates`: an account was not charged.

## Cause

The loop locked one row for each iteration. PostgreSQL reads 10 rows and then 50 at a time, unless the routine can commit.

## Fix

A loop over a locking query reads the same batches. As in PostgreSQL, it still skips a row that the body updates before its batch is read.

## Failed attempts

None.

## Cost

A loop that exits early holds up to 49 more row locks, as in PostgreSQL.

## Tests

The reproduction, and `test_differential_locking_loops.py`.

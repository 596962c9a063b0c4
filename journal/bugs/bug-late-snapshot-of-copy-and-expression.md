# A STABLE function read commits from after its statement's start

## Found by

An independent model tester (writers), from a lead of another (constraints).

## Symptom

`writers/copy_takes_snapshot_at_first_read`: a default in `COPY`, and `RETURN waiting() + stable()`.

## Cause

`COPY` and the simple expressions of routines ignored `needs_snapshot`.

## Fix

Both take the snapshot when they start. So does an argument of `EXECUTE` (`lockcheck/execute_argument_takes_late_snapshot`).

## Failed attempts

None.

## Cost

An `EXECUTE` with a STABLE argument fails with 40001 if it waits for a rewrite of its table. Speed: not measured.

## Tests

The reproductions, and `tests/isolation/test_locking_reads.py`.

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

Speed: not measured.

## Tests

The reproduction.

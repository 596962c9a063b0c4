# SET LOCAL statement_timeout outlived a routine's COMMIT

## Found by

An independent model tester (routines).

## Symptom

57014 in a later transaction: `routines/local_timeout_outlives_commit_in_procedure`. A local value of 0 removed the statement's timeout.

## Cause

Every commit applied the current setting to the deadline, also inside a running statement.

## Fix

Only a commit outside a statement starts a timeout.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction, and `session_state.sql`.

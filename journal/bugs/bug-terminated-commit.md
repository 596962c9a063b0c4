# A committed transaction was reported as 57P01

## Found by

An independent model tester (clients).

## Symptom

pgJDBC's `commit()` failed outside class 08 although the transaction had committed: `clients/terminated_commit_reports_57P01`.

## Cause

A termination between Execute and Sync kept its SQLSTATE, and a driver reports the error if ReadyForQuery is missing.

## Fix

The final error is 08006 if the session has committed, prepared or decided since its last ReadyForQuery.

## Failed attempts

None.

## Cost

None expected; not measured.

## Tests

`tests/clients/test_commit_replies.py`, and the reproduction.

# An interrupted `compare` stops the replication

## Found by

An independent model tester (migration).

## Symptom

Nothing was applied for 60 s, and the next step timed out.

## Cause

Only the same process ended the pause.

## Fix

`start`, `compare` and `cutover` end it once they have the migration's lock.

## Tests

`migration/interrupted_compare_stops_replication`.

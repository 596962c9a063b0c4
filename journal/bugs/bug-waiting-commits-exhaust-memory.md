# Commits that waited in a deferred trigger got the node killed

## Found by

An independent model tester (memory).

## Symptom

4,000 `COMMIT` statements whose deferred trigger waited for a prepared row used 342 MB, with a bound of 224 MB.

## Cause

No transaction command was classified, so its lock wait was neither counted nor refused.

## Fix

`COMMIT` and `PREPARE TRANSACTION` are classified. They are never queued, and get 53200 only at a lock wait while lock waits have exhausted the memory.

One run peaked at 190 MB.

## Tests

`resources/waiting_commits_exceed_memory_bound`.

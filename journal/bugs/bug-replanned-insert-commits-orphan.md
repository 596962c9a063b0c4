# An `INSERT ... SELECT` restarts after it has written rows

## Found by

An independent model tester (storage).

## Symptom

After earlier executions had read the disk, the statement committed a row without its parent, inserted a row twice, and reported too few rows.

## Cause

The replanner ends an execution with an error. `InsertedRowBatch` computes rows ahead, and deferred that error until it had written them, like any error of a later row.
Nothing tested the conditions of a restart again. `RunSpeculatively` could have discarded the same error.

## Fix

The error is an interrupt, which nothing defers or discards. `TakeReplacement` also tests `CanRestart`, so a future mistake fails the statement.

## Cost

None.

## Tests

`writes/replanned_insert_commits_orphan_and_duplicate`; `test_differential_thresholds.py`, which forces the batches.

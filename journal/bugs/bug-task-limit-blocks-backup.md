# A backup times out at a task limit

## Found by

An independent model tester.

## Symptom

With the node's `pids.max` reached, `backup` exits with 1.

## Cause

The executors that serve a backup start their threads at the first request.

## Fix

Every executor starts its thread when it is created, and an access to the repository uses an executor instead of a new thread.

## Cost

About ten more idle threads for each node.

## Tests

`storage/task_limit_blocks_backup`.

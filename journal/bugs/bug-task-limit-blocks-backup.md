# A backup times out at a task limit

## Found by

An independent model tester.

## Symptom

With the node's `pids.max` reached, `backup` exits with 1.

## Cause

The executors that serve a backup start their threads at the first request.

## Fix

None; the bug is open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`storage/task_limit_blocks_backup`, marked `open`.

# A node aborted at the task limit of its control group

## Found by

An independent model tester (disks and memory).

## Symptom

With `pids.max` reached, the first large transaction aborted the nodes with `std::system_error`.

## Cause

An executor starts its thread at its first task, and nothing caught the failure.

## Fix

The task stays queued, the node logs a warning, and one thread retries the start every 100 ms.

**Not covered:** the threads that start when the storage is opened again, after a disk error or a seed.

## Failed attempts

None was built. Starting each thread with its executor would only move the failure, because some executors are created at their first use.

## Cost

One idle thread per process. Work that needs a refused thread waits until the limit permits it.

## Tests

`ThreadExecutorTest.RunsTaskOnceItsThreadCanStart`, `storage/task_limit_aborts_node`.

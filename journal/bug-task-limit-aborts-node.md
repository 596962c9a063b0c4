# A node aborted at the task limit of its control group

## Found by

An independent model tester (disks and memory).

## Symptom

With `pids.max` reached, the first large transaction aborted the nodes with `std::system_error`.

## Cause

An executor starts its thread at its first task, and nothing caught the failure.

## Fix

The executors of the commit path start their threads when they are created. If any start fails, the task stays queued, the node logs a warning,
and one thread retries every 100 ms.

**Not covered:** the engine's and the stage pool's threads, which start when the storage is opened again, after a disk error or a seed.
A statement that needs the first thread of the blocking pool waits until the limit permits it, as before.

## Failed attempts

Retries alone avoid the abort, but a large commit would wait for the `staging` threads as long as the limit lasts.

## Cost

A few idle threads per node. Background work that needs a refused thread waits until the limit permits it.

## Tests

`ThreadExecutorTest.RunsTaskOnceItsThreadCanStart`, `storage/task_limit_aborts_node`.

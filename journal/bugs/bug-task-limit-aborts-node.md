# A node aborted at the task limit of its control group

## Found by

An independent model tester (disks and memory).

## Symptom

With `pids.max` reached, the first large transaction aborted the nodes with `std::system_error`. So did a new connection, and a statement
waited for the first thread of the blocking pool beyond its `statement_timeout`.

## Cause

An executor starts its thread at its first task, and nothing caught the failure.

## Fix

The executors of the commit path start their threads when they are created. If any start fails, the task stays queued, the node logs a warning,
and one thread retries every 100 ms. A new connection uses an existing event loop if another cannot start, and a repository access fails with an
error. Each blocking pool has one thread from the node's start, and its last thread never exits.

The threads that start when the storage is opened again, after a disk error or a seed, were fixed later. `StartThread` returns an error, after which the node
retries the opening. Parallel file work uses as many threads as it gets. RocksDB's pools start with the node, and the exception of its timer thread is caught.

## Failed attempts

Retries alone avoid the abort, but a large commit would wait for the `staging` threads as long as the limit lasts.

## Cost

A few idle threads per node. Background work that needs a refused thread waits until the limit permits it.

## Tests

`ThreadExecutorTest.RunsTaskOnceItsThreadCanStart`, `storage/task_limit_aborts_node`, `storage/task_limit_aborts_seed`.

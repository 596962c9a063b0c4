# Subscriptions aborted every primary at its task limit

## Found by

An independent model tester (access).

## Symptom

15 subscriptions under a limit of 250 tasks ended each node that was elected.

## Cause

Each constructed 18 threads, and nothing caught the exception.

## Fix

Prefetching uses the node's storage pool, which leaves two threads. They use `StartThread`; a refusal is retried, and a copy continues with fewer workers.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`subscriptions_at_task_limit_abort_every_primary.py`.

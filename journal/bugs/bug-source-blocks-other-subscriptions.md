# A source could stall all subscriptions

## Found by

An independent model tester (access).

## Symptom

30 million SCRAM iterations took 15 s, during which a statement ignored its timeout and no other worker started. Related leads: a flood of notices hid a stop request, a malformed SQLSTATE was stored, and a cycle in `pg_inherits` never ended.

## Cause

The count had no bound, and the service thread joined each stopping worker.

## Fix

The client refuses more than 2,000,000 iterations, and the service polls a stopping worker. The three leads got a check each, from reading and without a test.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`source_iteration_count_blocks_all_subscriptions.py`.

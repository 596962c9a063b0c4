# A subscription committed duplicates of a deferrable key

## Found by

An independent model tester (migration).

## Symptom

The table violated its constraint, and the state stayed `streaming`.

## Cause

`TableWriter` queues the check only for a plan with a modification, and the applier had none.

## Fix

The plan has one. Its checks are deferred to each commit of the source, because one statement there can exchange two keys. They are kept with the transaction, since a `TRUNCATE` or a Relation message discards the plan.

## Cost

Measured only together with the other fixes, in [the applier's write path](../decisions/applier-write-path.md).

## Tests

`subscription_stores_duplicate_of_deferrable_key.py`, `test_deferrable_key_is_checked_at_each_commit_of_the_source`.

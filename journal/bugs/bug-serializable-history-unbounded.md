# One open SERIALIZABLE transaction exhausted the memory

## Found by

An independent model tester (limits).

## Symptom

While one transaction stayed open, the primary grew with every serializable commit until the kernel killed it.

## Cause

The validator coarsened the oldest three quarters of the interval since the oldest reader, so a quarter of all keys stayed. It also counted keys, not bytes.

## Fix

The history has a size in bytes. Above half of it, a pruning replaces the oldest keys by their keyspaces. The node stayed at 60 to 91 MB for 1.4 million rows.

READ ONLY transactions still register: the bound must hold for an open writer anyway.

## Cost

A transaction that is older than the history fails with 40001 if any row of a table that it read was written. The history gets a sixteenth of the budget, and at least 16 MB.

## Tests

`resources/open_serializable_transaction_exhausts_memory`.

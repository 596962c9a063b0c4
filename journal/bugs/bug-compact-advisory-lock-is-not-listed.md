# pg_locks omitted the advisory locks of a large transaction

## Found by

An independent model tester (routines).

## Symptom

`routines/advisory_lock_of_large_transaction_is_not_listed`. `PREPARE TRANSACTION` also accepted such a lock that the session held too.

## Cause

`RowTable::CompactLocks` kept only the hash of each key.

## Fix

A compact lock set keeps the keys of its advisory locks, and `VisitHolders` reports them. A prepare record has those keys among its row locks, which
every release reads; a new primary makes them compact again. Without them, the locks were held but not listed after a restart (`schema/restored_prepare_hides_advisory_lock`).

## Failed attempts

None.

## Cost

Memory for the key of each such lock, and its size in the prepare record, which is limited to 128 MiB; not measured. A lock that is held in both modes is listed once.

## Tests

The two reproductions and `tallydb_compact_advisory_locks.sql`.

# pg_locks omitted the advisory locks of a large transaction

## Found by

An independent model tester (routines).

## Symptom

`routines/advisory_lock_of_large_transaction_is_not_listed`. `PREPARE TRANSACTION` also accepted such a lock that the session held too.

## Cause

`RowTable::CompactLocks` kept only the hash of each key.

## Fix

A compact lock set keeps the keys of its advisory locks, and `VisitHolders` reports them.

## Failed attempts

None.

## Cost

Memory for the key of each such lock; not measured. A lock that is held in both modes is listed once. A prepared transaction stores only the hashes, so after a restart
or failover its compact advisory locks are held but not listed (`schema/restored_prepare_hides_advisory_lock`, open).

## Tests

The reproduction and `tallydb_compact_advisory_locks.sql`.

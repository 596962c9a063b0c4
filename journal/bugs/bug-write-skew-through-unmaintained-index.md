# Write skew through an index that is being dropped

## Found by

An independent model tester (record).

## Symptom

`record/serializable_write_skew_through_unmaintained_index`: beside `DROP INDEX CONCURRENTLY` or `REINDEX CONCURRENTLY`, two serializable
transactions both paid out and refunded one order.

## Cause

The drop found serializable readers only among the holders of the table lock. A rollback to a savepoint releases that lock and keeps the
reads. The drop then committed `is_unmaintained`, after which no writer touched the key range that was read.

## Fix

That commit records the keyspace of the index as a serializable write (`Transaction::RetireKeyspace`), so an open reader fails validation.
It first waits until the validator has no prepared read of the keyspace, and starts again if a reader was prepared in between.

## Failed attempts

None. Keeping the table lock after the rollback was rejected: other DDL would wait where PostgreSQL does not.

## Cost

The command waits for such a prepare, up to `lock_timeout`; `pg_locks` does not list that wait. No format change. Speed not measured.

## Tests

The reproduction.

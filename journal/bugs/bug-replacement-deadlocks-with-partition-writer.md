# Replacing an indexed function deadlocks with the writer of a partition

## Found by

An independent model tester (schema).

## Symptom

The deadlock needs a transaction that uses a partition and then its parent. Release 0.2.0 has none. A writer of two indexed tables, in the reverse order of their creation, had the same effect.

## Cause

The rebuild held the lock of one table while it waited for the next. The statement does not name them, so its user cannot choose the order.

## Fix

`LockTablesOfIndexes` locks all the tables before it changes any. The DDL is the victim of such a deadlock, so it can release those locks and start again with the table that it awaited.
The eighth deadlock, or one in which it holds none of them, is still an error.

## Failed attempts

None. A design that holds no lock during any wait was rejected: under steady writes it would rarely find two tables free at once.

## Cost

The last table is locked from the start of the first rebuild. A resolved deadlock still counts in `deadlocks_total`.

## Tests

`ddl/replacement_deadlocks_with_partition_writer` and `ddl/overload_deadlocks_with_writer_of_two_tables`.

`ddl/rebuild_deadlocks_with_writers_of_both_orders`, marked `open`, shows the eighth deadlock: twelve writers in alternating orders fail the DDL, and six do not.
No order of the locks suits such writers, and there was no time for another design.

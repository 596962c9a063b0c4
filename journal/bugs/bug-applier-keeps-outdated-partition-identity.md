# DDL on a partitioned source table stopped its subscription

## Found by

An independent model tester (subscriptions).

## Symptom

After `ADD COLUMN` under `FULL`, a renamed key column or an extended primary key, the subscription failed with 55000. Release 0.4.0 applied the changes.

## Cause

The applier intersected the root's new identity with the old column names of each partition that PostgreSQL had not described again.

## Fix

It stores the columns that a partition's identity lacks, so an outdated entry does not affect a new name. A partition with the default identity under a root with the default identity has the root's key, and is ignored.
Clearing the entries was rejected: PostgreSQL does not describe every partition again after a change of the root alone.
An identity `USING INDEX` that is extended on the root and all partitions can still stop a subscription until `ENABLE`.

## Cost

None for each row.

## Tests

`added_column_of_partitioned_table_stops_subscription.py`, `test_changed_key_of_a_table_that_is_published_through_its_root`.

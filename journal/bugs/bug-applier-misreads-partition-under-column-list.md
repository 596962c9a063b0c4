# A column list on a partitioned source table stopped its subscription

## Found by

An independent model tester (subscriptions).

## Symptom

With a column list, and a partition whose attribute numbers differ from the root's, the first update failed with 55000. Release 0.4.0 applied it.

## Cause

PostgreSQL selects the columns of a partition's Relation message by the root's attribute numbers, so key columns were missing from it.

## Fix

The [rule for the default identity](bug-applier-keeps-outdated-partition-identity.md) does not read those columns. With another identity, a missing column still counts as outside the key, which stops the subscription but cannot select a wrong row.

## Cost

None for each row.

## Tests

`column_list_of_partitioned_table_stops_subscription.py`.

# An extended identity index of a partitioned table stops a subscription

**Found by** an independent model tester (logical replication).

**Symptom.** The next UPDATE from PostgreSQL disabled the subscription with 55000.

**Cause.** The applier keeps the excluded columns of each partition until its next change, so an outdated entry removes the new column from the identity.

**Fix.** If the remaining columns have no local unique key, the applier uses the root's whole identity where the change proves it: an old row has a value in each excluded
column, or there is no old row and a local row has the root's key of the new one.

**Rejected.** Clearing the entries when the root is described again: PostgreSQL does not describe an unchanged partition again. A reconnection: the stream repeats the last applied
transaction with its old descriptions.

**Cost.** None.

**Test.** `tests/bugs/subscriptions/identity_index_of_partition_stops_subscription.py`.

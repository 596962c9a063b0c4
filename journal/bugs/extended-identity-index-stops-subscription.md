# An extended identity index of a partitioned table stops a subscription

**Found by** an independent model tester (logical replication).

**Symptom.** The next UPDATE from PostgreSQL disabled the subscription with 55000.

**Cause.** The applier keeps the excluded columns of each partition until its next change, so an outdated entry removes the new column from the identity.

**Open.** No fix was attempted.

**Test.** `tests/bugs/subscriptions/identity_index_of_partition_stops_subscription.py`.

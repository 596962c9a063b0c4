# A revoked membership ran an index function as the partition's owner

**Found by** an independent model tester (logical replication).

**Symptom.** After `REVOKE`, the owner of a partitioned table replaced its index function, and read a table of the partition's owner.

**Cause.** Between unrelated roles, the function ran as the partition's owner.

**Fix.** The function does not run. Giving it the privileges of `PUBLIC` failed; see [the decision](../decisions/index-roles.md).

**Cost.** Such a partition refuses writes until both tables have one owner.

**Test.** `tests/bugs/subscriptions/revoked_membership_runs_index_as_partition_owner.py`, `tallydb_index_roles.sql`.

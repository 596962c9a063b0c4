# A new owner of a partitioned table ran code as a partition's owner

**Found by** an independent model tester (logical replication).

**Symptom.** A member of the owning role took the table, replaced its index function, and read a table of the partition's owner.

**Cause.** The function runs as the partition's owner if that lacks the privileges of the parent's owner, whom `OWNER TO` selected without a check of the partitions.

**Fix.** `OWNER TO` includes each partition whose owner has more privileges, and so needs its ownership. That requirement alone missed `REVOKE`; see [the decision](../decisions/index-roles.md).

**Test.** `tests/bugs/subscriptions/new_parent_owner_runs_index_as_partition_owner.py`.

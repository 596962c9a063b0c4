# A detached partition runs its index functions as its owner

**Found by** an independent model tester (logical replication).

**Symptom.** After a superuser detached its partition, the function's owner replaced the function, and the rebuild ran it as the superuser.

**Cause.** The role of an index is derived from the parent, which `DETACH PARTITION` removes.

**Fix.** A new partition gets the owner of its partitioned table, and `DETACH PARTITION` refuses one with more privileges. Storing the role in the index failed; see [the decision](../decisions/index-roles.md).

**Cost.** That refusal, with 55000.

**Test.** `tests/bugs/subscriptions/detached_partition_runs_index_as_its_owner.py`, `upgrade/detach_before_finalization_changes_index_role.py`, `tallydb_index_roles.sql`.
Still open, and expected to fail: `upgrade/partition_detached_by_0_4_0_runs_index_as_its_owner`.

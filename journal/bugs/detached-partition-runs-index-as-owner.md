# A detached partition runs its index functions as its owner

**Found by** an independent model tester (logical replication).

**Symptom.** After a superuser detached its partition, the function's owner replaced the function, and the rebuild ran it as the superuser.

**Cause.** The role of an index is derived from the parent, which `DETACH PARTITION` removes.

**Fix.** A new partition gets the owner of its partitioned table, and `DETACH PARTITION` refuses one with more privileges. Storing the role in the index failed; see [the decision](../decisions/index-roles.md).

A table that an earlier release has detached or copied shows nothing of that. So `CREATE INDEX` marks an index from format 5, and for an unmarked one, only a member of the table's owner can change what the functions use.
A check at each rebuild alone missed the constraints of domains, which change no key; `CheckCanChangeIndexDomains` covers them.

**Cost.** Those refusals, with 55000 and 42501. A role that maintains a function of another role's older index needs that index to be created again.

**Test.** `tests/bugs/subscriptions/detached_partition_runs_index_as_its_owner.py`, `upgrade/detach_before_finalization_changes_index_role.py`, `tallydb_index_roles.sql`.
For earlier releases: `upgrade/partition_detached_by_0_4_0_runs_index_as_its_owner` and `upgrade/index_of_earlier_release_runs_new_code_as_its_owner`.

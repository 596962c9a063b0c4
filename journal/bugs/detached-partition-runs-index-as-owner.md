# A detached partition runs its index functions as its owner

**Found by** an independent model tester (logical replication).

**Symptom.** After a superuser detached its partition, the function's owner replaced the function, and the rebuild ran it as the superuser.

**Cause.** The role of an index is derived from the parent, which `DETACH PARTITION` removes.

**Fix.** A new partition gets the owner of its partitioned table, and `DETACH PARTITION` refuses one with more privileges. Storing the role in the index failed; see [the decision](../decisions/index-roles.md).

**Still open.** A table that an earlier release has detached or copied shows nothing of that. A check of the DDL that changes its index's code had seven bypasses, refused `REVOKE` and slowed other DDL,
as an independent model tester (catalog) showed, and was removed. The decision has the alternatives.

**Cost.** That refusal, with 55000.

**Test.** `tests/bugs/subscriptions/detached_partition_runs_index_as_its_owner.py`, `upgrade/detach_before_finalization_changes_index_role.py`, `tallydb_index_roles.sql`.
`upgrade/index_of_earlier_release_refuses_unrelated_ddl` and `upgrade/ddl_rebinds_every_domain_index_of_earlier_release` show the costs of the removed check.
Still open, and expected to fail, in `upgrade/`: `partition_detached_by_0_4_0_runs_index_as_its_owner`, `index_of_earlier_release_runs_new_code_as_its_owner`, `truncate_rebinds_index_of_earlier_release`,
`superuser_session_lets_routine_redefine_index` and the five scripts `*_runs_through_*`.

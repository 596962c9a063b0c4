# A detached partition runs its index functions as its owner

**Found by** an independent model tester (logical replication).

**Symptom.** After a superuser detached its partition, the function's owner replaced the function, and the rebuild ran it as the superuser.

**Cause.** The role of an index is derived from the parent, which `DETACH PARTITION` removes.

**Open.** The index must store its role, which changes the catalog format. A refusal of `DETACH`, or an implicit change of the owner, would break retention jobs that PostgreSQL accepts.

**Test.** `tests/bugs/subscriptions/detached_partition_runs_index_as_its_owner.py`.

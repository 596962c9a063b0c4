# Release 0.4.0 refused writes to a new partition

**Found by** an independent model tester (access and operations).

**Symptom.** During a rolling upgrade, they failed with 55000.

**Cause.** The stored digest covered the privileges of two roles. Never released.

**Fix.** The digest is that of release 0.4.0 again; see [the decision](../decisions/index-roles.md).

**Test.** `tests/bugs/upgrade/new_partition_refuses_writes_on_release_0_4_0.py`.

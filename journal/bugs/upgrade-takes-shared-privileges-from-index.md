# The upgrade changed the keys of a partition with an unrelated owner

**Found by** an independent model tester (access and operations).

**Symptom.** Writes failed with 42501, or a unique index accepted duplicates.

**Cause.** Its functions had only the privileges of `PUBLIC`. Never released.

**Fix.** The functions run as the table's owner again. The partition refuses writes until `OWNER TO`; see [the decision](../decisions/index-roles.md).

**Test.** `tests/bugs/upgrade/upgrade_takes_shared_privileges_from_index.py`.

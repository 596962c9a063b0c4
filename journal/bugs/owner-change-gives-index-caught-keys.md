# `OWNER TO` rebuilt an index with the keys of a caught error

**Found by** an independent model tester (access and operations).

**Symptom.** A lookup missed rows, and a unique index accepted duplicates.

**Cause.** The rebuild lacked a privilege, and an `EXCEPTION` clause returned NULL. A table without partitions had the same fault if its new owner lacked the privilege.

**Fix.** Unrelated owners are refused, and `OWNER TO` compares the keys that can depend on the role, which reads the table; see [the decision](../decisions/index-roles.md). `tallydb_index_roles.sql` covers that comparison.

**Test.** `tests/bugs/access/owner_change_gives_index_caught_keys.py`.

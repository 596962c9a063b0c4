# The fence ignores the collation of a filter's column

**Found by** an independent model tester (logical replication).

**Symptom.** After a split by `lower` of a `COLLATE "C"` column, both groups accepted writes of a row with a non-ASCII value.

**Cause.** In a group, the fields of `OLD` and `NEW` had no collation.

**Fix.** The fence selects each column of the filter with its collation, so it does not depend on the server's release.

**Cost.** None. It selects fewer columns than before.

**Test.** `tests/bugs/migration/fence_ignores_column_collation.py`.

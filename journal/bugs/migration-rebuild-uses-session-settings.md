# A cutover's rebuild stores wrong keys for a function that reads a table with policies

**Found by** an independent model tester (migration).

**Symptom.** The function got 42501, so each cutover to PostgreSQL 15 failed. With `WHEN OTHERS`, the rebuild replaced the right keys by NULL, and a unique index accepted a duplicate.

**Cause.** The [rebuild](../decisions/migration-stored-values.md) kept the command's `row_security = off`.

**Fix.** The rebuild and the evaluations behind the fence also reset `row_security` and `bytea_output`. The rebuild resets `session_replication_role` too.

**Cost.** None.

**Test.** `migration/rebuild_ignores_policies_of_lookup_table`.

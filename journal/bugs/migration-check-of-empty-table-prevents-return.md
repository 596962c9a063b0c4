# A check function of an empty table prevents the return of a migration

**Found by** an independent model tester (logical replication).

**Symptom.** The reverse subscription stopped at a function that needs `search_path`.

**Cause.** `start` evaluates an expression only for a sample row.

**Open.** `ALTER FUNCTION ... SET search_path` avoids it.

**Test.** `tests/bugs/migration/check_function_of_empty_table_prevents_return.py`.

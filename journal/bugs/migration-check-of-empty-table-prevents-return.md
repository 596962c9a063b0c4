# A check function of an empty table prevents the return of a migration

**Found by** an independent model tester (logical replication).

**Symptom.** The reverse subscription stopped at a function that needs `search_path`.

**Cause.** `start` evaluates an expression only for a sample row.

**Fix.** `start` and `cutover` scan the bodies of the called SQL and PL/pgSQL functions, through their callees and the parts of domains, for a user's function, table or type without a schema.

**What failed.** The first version missed a domain over a domain.

**Cost.** One catalog query. The scan is lexical: it misses dynamic SQL, an operator, a variable's type and a table after a comma. The sample row [had to go](migration-runs-function-as-superuser.md).
An unreachable branch is refused too; `ALTER FUNCTION ... SET search_path` lifts each refusal.

**Test.** `tests/bugs/migration/check_function_of_empty_table_prevents_return.py` and `start_reads_functions_of_empty_tables.py`.

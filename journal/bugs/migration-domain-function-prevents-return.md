# A domain's function prevented the return of a migration

**Found by** an independent model tester (logical replication).

**Symptom.** The reverse subscription stopped at a domain check whose function needs `search_path`.

**Cause.** `start` evaluated only the expressions of tables.

**Fix.** It also converts a sample value of each column with a user's domain, composite or array type from text.

**Test.** `tests/bugs/migration/domain_function_prevents_return.py`.

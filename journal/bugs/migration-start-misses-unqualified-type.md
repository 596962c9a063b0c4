# `start` misses an unqualified type in a function

**Found by** an independent model tester (migration).

**Symptom.** A check's function named a type or a table without a schema in `CAST`, `DECLARE`, `%TYPE` or a `FROM` list. PostgreSQL then applied no change, and the return failed.

**Cause.** The scan knew a type only after `::`, and a table only after `FROM` or `JOIN`.

**Fix.** `ClauseTracker` follows those clauses.

**Cost.** None. Dynamic SQL, operators and literals such as `currency 'EUR'` are still not scanned.

**Test.** `migration/start_misses_unqualified_type_of_function`.

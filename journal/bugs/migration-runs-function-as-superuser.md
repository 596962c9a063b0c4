# `migrate` runs a table owner's function as a superuser

**Found by** an independent model tester (logical replication).

**Symptom.** The function of a check copied a table that its owner could not read. No release has the bug.

**Cause.** The test for `search_path` evaluated each expression for a sample row in the operator's session.

**Fix.** That evaluation is deleted. The command [reads the functions](migration-check-of-empty-table-prevents-return.md) instead. `SET ROLE` would not do, because a function can reset it.

**Cost.** A name in dynamic SQL is no longer found. The reverse subscription then stops until the function has a `search_path`, and loses nothing.

**Test.** `tests/bugs/migration/start_runs_owner_function_as_superuser.py`.

# `migrate` and its script run a table owner's code as a superuser

**Found by** an independent model tester (migration).

**Symptom.** `compare` ran the function of an index as the operator. The review that followed found the same in the checks of `start` and `cutover`, and in the triggers that the cleanup fires.
Any role with `CREATE` in the operator's `search_path` could also overload two functions that the script calls.

**Cause.** PostgreSQL folds constant calls as the role that plans a query, and both servers fire triggers as the role of the statement.

**Fix.** Each statement on a user's table goes through `migration_table_access.h`, and the script qualifies those functions. [The decision](../decisions/migration-privileges.md) lists the statements, and what remains.

**Cost.** See the decision.

**Test.** `migration/compare_runs_index_function_as_superuser`, `migration/steps_run_owner_code_without_superuser`, `migration/cleanup_runs_owner_trigger_as_superuser`.

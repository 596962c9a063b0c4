# The fence runs a table owner's cast as a superuser

**Found by** an independent model tester (migration).

**Symptom.** The owner replaced the filter's column by one of its own type with an implicit cast, and the next write ran that cast as a superuser. No release has the bug.

**Cause.** The `SECURITY DEFINER` trigger function evaluated the row filter.

**Fix.** The writer evaluates the filter, and only `is_refused` runs as its definer. See [the decision](../decisions/migration-privileges.md).

**Cost.** With a filter, every role has `USAGE` on the migration's schema.

**Test.** `migration/fence_runs_owner_cast_as_superuser`.

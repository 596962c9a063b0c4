# The copy of the schema fails for a function that returns a `NOT NULL` domain

**Found by** an independent model tester (migration).

**Symptom.** `start` to PostgreSQL failed if an index called such a function with constants.

**Cause.** The inert body returns NULL, and only the domain's checks were suspended.

**Fix.** `FormatDdlGuard` also suspends `typnotnull`, from which version 18 enforces its `NOT NULL` constraint too.

**Test.** `migration/schema_copy_fails_for_not_null_domain`.

# `start` accepts a filter that PostgreSQL cannot publish

**Found by** an independent model tester (migration).

**Symptom.** With `length(id::text) > 3`, `start` copied every row into PostgreSQL, and each cutover failed.

**Cause.** The filter was tried only as a `CHECK`, and only the cutover created the target's publication.

**Fix.** `CheckRowFilter` also publishes its probe table on PostgreSQL, and rolls that back.

**Cost.** The check fails if the database has a schema or a publication `tallydb_probe`.

**Test.** `migration/start_accepts_filter_that_postgresql_cannot_publish`.

# A publication outlived its concurrently dropped owner

**Found by** an independent model tester (access).

**Symptom.** Every later `pg_dump` failed.

**Cause.** `CreatePublication` locked its owner, but did not check afterwards that it exists.

**Fix.** It resolves the role under the lock, as other statements do.

**Tests.** `publishing/publication_outlives_concurrently_dropped_owner`.

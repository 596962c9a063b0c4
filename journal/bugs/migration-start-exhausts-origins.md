# `start` of many tables fails on PostgreSQL 15

**Found by** an independent model tester (migration).

**Symptom.** With 600 tables, `start` failed with errors about `max_replication_slots`, while the copy continued.

**Cause.** That version keeps the replication origin of a copied table until the apply worker reports it ready. A worker that finds no free origin fails and starts again, and `start` gave up after three errors.

**Fix.** `start` fails only if errors continue for 10 s in which no table becomes ready.

**What failed.** Ignoring errors while a table waits for the apply worker. Each failed worker also leaves a slot on the source until its next attempt, and with all 100 in use no table was in that state for a second.

**What remains.** With the default 10 origins, `start` now completes after about 120 temporary errors. With 4, the failed workers can use up the source's slots, and the copy stalls until the limit is raised.

**Cost.** A table that always fails is reported after the others have been copied. The server log still has the temporary errors, which a higher `max_replication_slots` avoids.

**Test.** `migration/start_of_many_tables_outlasts_worker_errors` has the default settings. Open, and expected to fail: `migration/start_of_many_tables_exhausts_origins`, which has 4 origins.

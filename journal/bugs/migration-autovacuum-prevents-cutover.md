# Autovacuum prevents a cutover from PostgreSQL

**Found by** an independent model tester (logical replication).

**Symptom.** Each cutover failed with a lock timeout while autovacuum processed a migrated table.

**Cause.** PostgreSQL cancels a blocking autovacuum after `deadlock_timeout`, whose default equals the fence's lock timeout. The test servers have a lower one.

**Fix.** The command's session has a `deadlock_timeout` of 50 ms.

**Cost.** 50 ms of the pause for each such table. PostgreSQL does not cancel a vacuum that prevents a wraparound.

**Test.** `tests/bugs/migration/autovacuum_prevents_cutover.py`.

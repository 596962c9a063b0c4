# `compare` cannot lock many tables within its deadline

**Found by** an independent model tester (migration).

**Symptom.** With 150 tables and a round trip of 15 ms, `compare` and a return to a restarted PostgreSQL always failed. No release has the bug.

**Cause.** `BlockWriters` sent one query for each table, and [all shared a deadline of 2 s](migration-compare-blocks-writers.md).

**Fix.** One `DO` block under a `statement_timeout` takes all locks, and sets the remaining idle timeout. After a deadlock its error has the index of the table, which the next attempt locks first.

**Cost.** None.

**Test.** `migration/compare_of_many_tables_exceeds_lock_deadline`.

# The slow copy of a table with a key restarts without end

**Found by** an independent model tester (migration).

**Symptom.** A subscription applied the first 4,500 rows of a PostgreSQL table at 50 rows/s. After 150 s its state was still `copying`, without an error, and no row of the first range had committed. Release 0.4.0 ends that copy after 96 s.

**Cause,** by reading. The session of a range has `tcp_user_timeout = 60s`, and `CopyTaskRows` commits a batch only after 8,000 writes or 512 KiB. PostgreSQL ends the session before the first commit, so each attempt starts at the same row.

**Fix.** The timeout is removed, which reopens [the bug that it fixed](lost-subscriber-leaves-copy-on-postgresql.md). Untried: a batch could also commit after a few seconds, if a resumed range skips its committed rows without their checks.

**Test.** `migration/slow_copy_of_keyed_table_restarts`.

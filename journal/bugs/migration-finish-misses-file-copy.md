# `finish` misses that PostgreSQL was restored from a copy of its files

**Found by** a model developer, by reading.

**Symptom.** Once the WAL of the restored active side had passed the follower's position, the cleanup script deleted the only copy of the newer rows.
For a restored active group, and for an old side that had accepted writes after its restore, the script had a comment but deleted the rows too.

**Cause.** `finish` recognized a restore only by a missing slot or a lower WAL position. A copy of the files has the slot.

**Fix.** The record stores the server's start time at `start` and at each successful comparison. If that of the publisher has changed, `finish` compares the rows before it changes anything.
Equal rows need no operator. In each case above, the record stores `newer_rows_cause`, and the script fails until the operator removes one line.

**Rejected by reading.** The slot's position: PostgreSQL writes it lazily, so it also falls back in a crash. The position at which the server started: no function returns it after a clean shutdown and a later checkpoint.
Refusing after each restart: an ordinary one must need no operator.

**Cost.** After a restart, `finish` of 1,000,000 rows in 601 tables took 2.8 s instead of 0.1 s (one run). It fails on a timeout, unless it has `--skip-comparison`.
After a restart with a disabled subscription or an incomplete copy, no comparison is possible, so the script needs the confirmation. The first `finish` of a migration of 0.4.0 also compares.

**Test.** `migration/finish_misses_restored_file_copy`, `migration/cleanup_deletes_rows_that_restored_side_lacks`, `migration/finish_after_restart_of_postgresql`.

# `finish` misses that PostgreSQL was restored from a copy of its files

**Found by** a model developer, by reading.

**Symptom.** Once the WAL of the restored active side had passed the follower's position, the cleanup script deleted the only copy of the newer rows.
For a restored active group, and for an old side that had accepted writes after its restore, the script had a comment but deleted the rows too.

**Cause.** `finish` recognized a restore only by a missing slot or a lower WAL position. A copy of the files has the slot.

**Fix.** [`finish` always checks the rows](../decisions/migration-cleanup-verification.md).

**First fix, which missed four cases.** It compared the rows only if the start time of a PostgreSQL publisher had changed.

**Rejected by reading.** The slot's position: PostgreSQL writes it lazily, so it also falls back in a crash. The position at which the server started: no function returns it after a clean shutdown and a later checkpoint.
Refusing after each restart: an ordinary one must need no operator.

**Test.** `migration/finish_misses_restored_file_copy`, `migration/cleanup_deletes_rows_that_restored_side_lacks`, `migration/finish_after_restart_of_postgresql`.

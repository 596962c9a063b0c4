# `finish` reports an asynchronous commit as a difference

**Found by** an independent model tester (migration).

**Symptom.** A table of the active PostgreSQL had writers with `synchronous_commit = off`, and was truncated during `finish`. That reported a difference and dropped the stream.

**Cause.** The second comparison of the table took a snapshot with unflushed commits, and waited only for the flushed position.

**Fix.** A synchronous commit follows that snapshot. It creates and deletes a large object, because PostgreSQL flushes only for a transaction that has written WAL.

**Rejected.** `pg_logical_emit_message` would reach the consumers of other slots.

**Cost.** One flush while the table's writers wait.

**Test.** `migration/finish_reports_asynchronous_commit_as_difference`.

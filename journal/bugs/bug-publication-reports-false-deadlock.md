# `CREATE PUBLICATION` failed with 40P01 without a cycle

**Found by** an independent model tester (publishing), before the code was released.

**Symptom.** Its transaction had updated a row and waited for an earlier writer. A later writer of the new member waited for that row.

**Cause.** The wait ignores the transactions that begin after its cutoff, but was registered with only the table and the modes. So the deadlock detector followed an edge to the later writer.

**Fix.** `LockWait` has the cutoff, and every list of blockers applies it. That includes the waits of `CREATE INDEX CONCURRENTLY` and the blockers in a timeout's message.

**Test.** `publishing/publication_reports_false_deadlock`.

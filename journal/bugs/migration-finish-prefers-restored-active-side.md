# `finish` deletes the only copy of writes that a restored PostgreSQL lacks

**Found by** an independent model tester (migration).

**Symptom.** The active side was restored to after the last cutover. `finish` said that it had the current rows, and its script deleted the newer ones of the follower.

**Cause.** Only the numbers of cutovers were compared, and a physical restore keeps the database id.

**Fix.** [`finish` checks the rows](../decisions/migration-cleanup-verification.md), and the script fails until the operator removes one line if the active side lacks one.
The follower cannot simply be activated: the restored side can have new writes.

**First fix.** It checked only that PostgreSQL had its slot and the applied position, and [missed a copy of the files](migration-finish-misses-file-copy.md).

**Test.** `migration/finish_prefers_restored_active_postgresql`.

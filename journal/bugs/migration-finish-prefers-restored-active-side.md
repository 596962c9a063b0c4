# `finish` deletes the only copy of writes that a restored PostgreSQL lacks

**Found by** an independent model tester (migration).

**Symptom.** The active side was restored to after the last cutover. `finish` said that it had the current rows, and its script deleted the newer ones of the follower.

**Cause.** Only the numbers of cutovers were compared, and a physical restore keeps the database id.

**Fix.** Before it drops the subscription, `finish` checks that PostgreSQL has its slot and the position that the follower has applied. Otherwise the follower's record stores
`newer_rows_cause`, so a repetition knows it too, and the script fails until the operator removes one line. The follower cannot simply be activated: the restored side can have new writes.

**Cost.** The script also stops after a failover that has lost only the slot. A restored copy of the files has its slot, and [needs a comparison](migration-finish-misses-file-copy.md).

**Test.** `migration/finish_prefers_restored_active_postgresql`.

# Open sessions fail each write after a cutover to a promoted standby

**Found by** an independent model tester (migration).

**Symptom.** Each session that had written before the cutover failed with 25006 afterwards.

**Cause.** The restore trigger's `IMMUTABLE` function stayed folded to its earlier result.

**Fix.** The trigger [is removed](migration-restored-side-accepts-writes.md).

**Test.** `migration/restore_guard_refuses_open_sessions_after_cutover`.

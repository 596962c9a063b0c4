# A switchover after `chown` refuses all writes

**Found by** an independent model tester (migration).

**Symptom.** A standby that preceded `start` refused all writes after `chown -R` and a switchover.

**Cause.** The restore trigger used the ctime of `backup_label.old`.

**Fix.** The trigger [is removed](migration-restored-side-accepts-writes.md).

**Test.** `migration/restore_guard_refuses_old_standby_after_chown`.

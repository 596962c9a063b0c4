# A failed cutover calls a source writable that refuses writes

**Found by** an independent model tester (migration).

**Symptom.** After a switchover, the restore trigger refused all writes, and the message said "The source accepts writes".

**Cause.** The message depended only on the record.

**Fix.** The trigger [is removed](migration-restored-side-accepts-writes.md).

**Test.** `migration/cutover_reports_writable_guarded_source`.

# The cleanup deletes a row that a restored side has accepted

**Found by** an independent model tester (migration).

**Symptom.** A former standby was restored from a copy of its files, accepted a row and lost its slot. The script deleted the row.

**Cause.** `finish` inferred from the present state of the restore trigger that it had always refused writes.

**Fix.** [`finish` checks each row on the other side](../decisions/migration-cleanup-verification.md), whatever the history.

**Test.** `migration/cleanup_trusts_late_restore_guard`.

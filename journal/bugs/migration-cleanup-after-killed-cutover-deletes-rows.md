# The cleanup deletes the only copy after a killed cutover and a restore

**Found by** an independent model tester (migration).

**Symptom.** A cutover was killed after its commit point, and the source was restored. The script deleted the newer rows of the target.

**Cause.** The cutover had dropped the subscription, without which the check of the history returned "complete".

**Fix.** [`finish` checks each row on the other side](../decisions/migration-cleanup-verification.md), whatever the history.

**Test.** `migration/finish_after_killed_cutover_and_restore_deletes_rows`.

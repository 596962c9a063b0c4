# `finish` misses that a group was restored from a copy of its files

**Found by** an independent model tester (migration).

**Symptom.** After `member confirm` of such a copy, the script deleted the only copy of the newer rows.

**Cause.** `finish` assumed that a restored group has another database id.

**Fix.** [`finish` checks each row on the other side](../decisions/migration-cleanup-verification.md), whatever the history.

**Test.** `migration/finish_misses_file_copy_of_group`.

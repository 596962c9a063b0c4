# The cleanup deletes the only copy after an operator has dropped the subscription

**Found by** an independent model tester (migration).

**Symptom.** The active PostgreSQL side was restored, and its failed subscription was dropped. `finish` reported current rows, and its script deleted the newer ones.

**Cause.** Without a subscription, the check of the history returned "complete".

**Fix.** [`finish` checks each row on the other side](../decisions/migration-cleanup-verification.md), whatever the history.

**Test.** `migration/finish_without_subscription_deletes_newer_rows`.

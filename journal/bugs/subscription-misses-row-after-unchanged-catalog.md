# DDL without a net change makes the applier miss a row of a partitioned table

**Found by** an independent model tester (clients).

**Symptom.** Beside a repeated `GRANT` or `CREATE OR REPLACE FUNCTION`, a replicated `DELETE` was skipped during the first copy. Afterwards, a false P0002 disabled the subscription. Release 0.4.0 does not have the bug.

**Cause.** Two tests decided whether the catalog had changed. After the lock of a partition, `LockOldRow` returned null for a new committed version. Its caller compared the shared catalog, which is the same object for equal contents, and so took the row as absent.

**Fix.** Both use `IsCurrent`, and `LockTable` reports no change.

**Cost.** None.

**Test.** `subscriptions/unchanged_catalog_drops_replicated_delete` and `unchanged_catalog_disables_subscription`.

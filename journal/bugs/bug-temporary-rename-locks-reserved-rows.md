# Renaming a temporary table locked reserved rows

**Found by** an independent model tester (transactions).

**Symptom.** With a publication, the rename waited for prepared increments.

**Cause.** `CanChangePublishedRows` exempted only `ALTER TABLE` and `DROP TABLE`, and a rename is another statement.

**Fix.** It exempts the rename of a temporary table and of its parts.

**Tests.** `publishing/rename_of_temporary_table_locks_reserved_rows`.

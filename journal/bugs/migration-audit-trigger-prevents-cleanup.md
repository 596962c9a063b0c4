# An audit trigger prevents the cleanup of a migration

**Found by** an independent model tester (logical replication).

**Symptom.** The script of `finish` always failed with 2200H if a `DELETE` trigger inserted into a moved table with a serial key.

**Cause.** It released the fenced sequences only after the deletes.

**Fix.** It releases them before and after. If a table has a `DELETE` trigger, it deletes from the tables without one a second time.

**Cost.** A second scan of those tables. Rows that a trigger inserts into a table with its own `DELETE` trigger make the script [fail](migration-soft-delete-lifts-fence.md).

**Test.** `tests/bugs/migration/audit_trigger_prevents_cleanup.py`.

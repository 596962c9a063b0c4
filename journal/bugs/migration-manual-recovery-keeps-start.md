# The manual recovery of a migration left a sequence's START at its limit

**Found by** an independent model tester (logical replication).

**Symptom.** After the documented recovery from a lost side and `RESTART IDENTITY`, the second INSERT failed with 2200H.

**Cause.** The fence changes START and CYCLE. The procedure dropped the record that has their values.

**Fix.** The procedure restores both from the record, and the script follows it.

**Test.** `tests/bugs/migration/manual_recovery_keeps_start_at_limit.py`.

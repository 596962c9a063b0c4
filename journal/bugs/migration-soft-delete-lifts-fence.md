# A soft delete lifts the fence over moved rows

**Found by** an independent model tester (logical replication).

**Symptom.** The cleanup script exited with 0 although a trigger had kept the moved rows, and two groups accepted writes of one account.

**Cause.** It did not check the result of its deletes.

**Fix.** It fails, and keeps the fence, if a moved row remains.

**Cost.** One more scan of each table: 0.6 s instead of 0.2 s for 300 empty ones in one run. Such a trigger must be disabled for the cleanup.

**Test.** `tests/bugs/migration/soft_delete_trigger_lifts_fence_over_moved_rows.py`.

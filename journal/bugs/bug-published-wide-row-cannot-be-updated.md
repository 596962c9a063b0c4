# A published row of 100 MB could not be updated

**Found by** an independent model tester (publisher).

**Symptom.** The `UPDATE` failed with 54000 only if the table was published.

**Cause.** One segment had both images, and a log record holds 128 MiB.

**Fix.** From group format 5, a segment has at most 16 MiB, and a change continues in the next one.

**Tests.** `test_update_of_row_that_fills_log_record`.

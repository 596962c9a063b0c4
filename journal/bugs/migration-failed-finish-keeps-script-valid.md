# A failed `finish` leaves an earlier script valid after a restore

**Found by** an independent model tester (migration).

**Symptom.** A repeated `finish` detected a restore of the active side, and its comparison failed at a lock. The earlier script then deleted the only copy of a row.

**Cause.** The revocation was stored only after a complete comparison.

**Fix.** `finish` revokes the script as soon as it has connected to the old side, also if the other connection fails, and renews it after its checks.

**What failed.** Storing the revocation just before the comparison. A `finish` that failed earlier, as at a restored database that accepted no connection yet, revoked nothing.

**Cost.** One more commit in each repeated `finish`. After one that fails, the script needs another that succeeds.

**Test.** `migration/failed_finish_keeps_script_valid_after_restore` and `early_failure_of_finish_keeps_script_valid`.

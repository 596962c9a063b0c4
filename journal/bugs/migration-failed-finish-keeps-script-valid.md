# A failed `finish` leaves an earlier script valid after a restore

**Found by** an independent model tester (migration).

**Symptom.** A repeated `finish` detected a restore of the active side, and its comparison failed at a lock. The earlier script then deleted the only copy of a row.

**Cause.** The revocation was stored only after a complete comparison.

**Fix.** It is stored before the comparison. A `finish` that fails earlier, as at an unreachable side or at a copy with another address, still revokes nothing. There was no time to add a revocation that needs only the old side.

**Cost.** One more commit after a restore.

**Test.** `migration/failed_finish_keeps_script_valid_after_restore`. Open, and expected to fail: `migration/early_failure_of_finish_keeps_script_valid`.

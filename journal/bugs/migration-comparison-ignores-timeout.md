# The comparison of a cutover ignores `--timeout`

**Found by** an independent model tester (logical replication).

**Symptom.** A cutover waited silently for a prepared transaction, with the subscription paused.

**Cause.** The creation of the slot for its snapshot had no timeout.

**Fix.** It is canceled after `--timeout`, also in `compare`.

**Cost.** None.

**Test.** `tests/bugs/migration/cutover_ignores_timeout_in_comparison.py`.

# A read-only commit record needed a confirmation at each start

- **Found by:** an independent model tester (replication).
- **Symptom:** A confirmed copy beside a read-only state directory waited for an operator after each restart.
- **Cause:** The confirmation was stored only as the removal of the record, which failed.
- **Fix:** It is stored as a generation in the data directory ([decision](../decisions/commit-record.md#which-history)).
- **Test:** `tests/bugs/replication/read_only_commit_record_needs_confirmation_at_each_start.py`.

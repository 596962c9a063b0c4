# The commit record rejected a history that release 0.4.0 had confirmed

- **Found by:** an independent model tester (replication).
- **Symptom:** An only voter returned to 0.4.0 on a copy and was confirmed there. After the next upgrade it waited for an operator.
- **Cause:** Release 0.4.0 does not remove the record, whose index belonged to the abandoned history.
- **Fix:** A log with an entry later than the record's time replaces the record ([decision](../decisions/commit-record.md#which-history)).
- **Test:** `tests/bugs/replication/rollback_to_release_4_leaves_commit_record.py`.

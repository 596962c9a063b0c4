# The commit record rejected a history that release 0.3.0 had continued

- **Found by:** an independent model tester (replication).
- **Symptom:** An only voter returned to 0.3.0 on a copy, and committed. After the next upgrade it waited for an operator.
- **Cause:** Any record beside a directory without `origin` showed a copy.
- **Fix:** It shows one only if the log has no entry later than the record's time ([decision](../decisions/commit-record.md#which-history)).
- **Test:** `tests/bugs/replication/rollback_to_release_3_leaves_commit_record.py`.

# An only voter served a snapshot of an abandoned history

- **Found by:** an independent model tester (replication).
- **Symptom:** After a confirmed return to a snapshot and a commit, the volume from before that return served without the commit.
- **Cause:** The commit record had only an index, and the abandoned log was longer.
- **Fix:** A confirmation starts a generation, which the directory and the record both store ([decision](../decisions/commit-record.md#which-history)). It costs one small file for each confirmation.
- **Test:** `tests/bugs/replication/snapshot_of_abandoned_history_passes_commit_record.py`.

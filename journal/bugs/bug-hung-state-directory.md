# A frozen state directory keeps an only voter from exiting (open)

- **Found by:** an independent model tester (replication).
- **Symptom:** With the file system of the state directory frozen, SIGTERM did not end the node.
- **Cause:** The supervisor wrote the commit record without a timeout.
- **Fix:** Partial: a thread of its own writes the record, so the supervisor continues and the shutdown waits 5 s at most. The kernel still keeps the process until the file system is thawed ([decision](../decisions/commit-record.md#a-state-directory-that-hangs)).
- **Test:** `tests/bugs/replication/hung_state_directory_prevents_restart.py`.

# A lagging change stream held no entries

- **Found by:** an independent model tester (replication).
- **Symptom:** A consumer that worked through a burst for longer than `log_retention_seconds` failed on a purged entry.
- **Cause:** The follower renewed its hold only after an empty batch.
- **Fix:** A thread renews it each second, also while the output blocks. The cost: a blocked consumer keeps the log up to its size limit.
- **Test:** `tests/bugs/change_stream/lagging_follower_holds_no_entries.py`.

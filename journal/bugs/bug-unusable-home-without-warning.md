# An unusable `HOME` disabled the commit record without a warning

- **Found by:** an independent model tester (replication).
- **Symptom:** No message said that snapshots of an only voter go undetected.
- **Cause:** `PrepareCommitRecordPath` returned an empty path after each error.
- **Fix:** The node logs the cause. The directory is created with each write, so a later repair takes effect without a restart.
- **Test:** `tests/bugs/replication/unusable_home_disables_commit_record_silently.py`.

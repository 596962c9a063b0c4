# `status` counts a voter that no commit can use

- **Found by:** an independent model tester (zones).
- **Symptom:** It promised to survive a failure beside a voter with a hung disk, little space or an apply backlog. Commits then stopped at that failure. Beside two seeds, one hung log stalled all writers although `status` counted the other.
- **Cause:** The tolerance had a copy of the throttle's rule, without the backlog, and the two exempted different rebuilding voters. It knew neither the lag of a log nor the disk space.
- **Fix:** `GetMajorityApplyValue` is the rule of both, and exempts the rebuilding voter with the most recent log. A voter with little space, or whose log lags by an election timeout, does not count. The simulator stops as many voters as `status` tolerates beside each of these faults, and requires commits.
- **Cost:** `status` reports a lower tolerance while a replica lags by over a second. It sees a hung disk only after the next entry, and no backlog in the first election timeout of an epoch.
- **Test:** `replication/status_counts_voter_with_hung_disk`, `status_counts_voter_without_disk_space`, `status_counts_voter_with_apply_backlog` and `throttle_exempts_seed_with_hung_log`, and the planted bugs `tolerance_counts_*`.

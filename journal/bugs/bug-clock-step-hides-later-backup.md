# A backward clock step hid a later backup

**Found by** an independent model tester (operator's tools).

**Symptom.** `restore` and `force-new-group` exited with 0 and 1 of 10 rows, beside a readable backup that had all.

**Cause.** A higher index with an earlier time counted as an abandoned history, unless an archived checksum showed the opposite. That repository had no archive.

**Fix.** It counts as abandoned only with a lower epoch, or with another checksum at the result's last index.

**What failed.** That rule alone made `force-new-group` refuse a group's only voter beside the history that it had abandoned (`check_operator_histories.py`). An only voter never lags, so a higher index
proves a return to a snapshot, and there the times still decide. So an outdated snapshot of an only voter still misses a backup without an archive after a backward step. The backup's description
is the same in both cases; a comparison of the two engines could tell them apart, and was not attempted for lack of time.

**Cost.** A history that is abandoned, but shows neither, needs `--accept-missing-commits`.

**Test.** `backup/later_backup_is_ignored_after_clock_step`.
Still open, and expected to fail: `backup/only_voter_snapshot_misses_backup_after_clock_step`.

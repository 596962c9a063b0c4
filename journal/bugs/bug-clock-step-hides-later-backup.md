# A backward clock step hid a later backup

**Found by** an independent model tester (operator's tools).

**Symptom.** `restore` and `force-new-group` exited with 0 and 1 of 10 rows, beside a readable backup that had all.

**Cause.** A higher index with an earlier time counted as an abandoned history, unless an archived checksum showed the opposite. That repository had no archive.

**Fix.** It counts as abandoned only with a lower epoch, with another checksum at the result's last index, or, for an only voter, with an earlier generation of that node.
The generation of a data directory grows at each `member confirm`, and a backup of format version 5 stores that of its source.

**What failed.** That rule alone made `force-new-group` refuse a group's only voter beside the history that it had abandoned (`check_operator_histories.py`). Letting the times decide for an only voter
kept the bug for its outdated snapshot. Comparing the backup's time with that of the confirmation would keep it for a voter that was confirmed while its clock was ahead.

**Cost.** A history that is abandoned, but shows none of these, as in a backup of an earlier format, needs `--accept-missing-commits`.

**Test.** `backup/later_backup_is_ignored_after_clock_step`, `backup/only_voter_snapshot_misses_backup_after_clock_step` and `backup/confirmed_voter_snapshot_misses_backup_after_clock_step`.

Open, and expected to fail: `backup/force_new_group_refuses_confirmed_voter_without_state_directory` shows that cost for a voter without a state directory, whose generation does not grow.

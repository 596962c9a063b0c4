# A backward clock step hid a later backup

**Found by** an independent model tester (operator's tools).

**Symptom.** `restore` and `force-new-group` exited with 0 and 1 of 10 rows, beside a readable backup that had all.

**Cause.** A higher index with an earlier time counted as an abandoned history, unless an archived checksum showed the opposite. That repository had no archive.

**Fix.** It counts as abandoned only with a lower epoch, or with another checksum at the result's last index.

**Cost.** A history that is abandoned, but shows neither, needs `--accept-missing-commits`.

**Test.** `backup/later_backup_is_ignored_after_clock_step`.

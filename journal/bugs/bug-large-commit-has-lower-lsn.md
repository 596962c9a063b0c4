# A newer row version had a lower LSN

**Found by** an independent model tester (publisher).

**Symptom.** The changes of a transaction above 128 KiB were below earlier commits of its entry, and below `restart_lsn`.

**Cause.** They are numbered in the upper halves of the preceding entries.

**Fix.** See [the positions](../decisions/stream-positions-and-ids.md). `restart_lsn` now covers that half.

**Cost.** Such a commit closes the open commit group.

**Tests.** `publishing/newer_row_version_has_lower_lsn`, `test_positions_rise_in_commit_that_exceeds_one_entry`, `test_slot_upgrade.py`.

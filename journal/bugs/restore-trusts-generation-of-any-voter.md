# `restore` took a later backup of an earlier generation for an abandoned one

**Found** by an independent model tester (catalog). A confirmed voter of four returned to a snapshot and caught up, and the clock stepped back.
`restore` of its first backup exited with 0 and 1 of 10 payments, beside a later backup.

**Cause.** The end of the restored backup carried its generation into `FindLaterIndex`. Generations order histories only for an only voter, because another node can return to an earlier one and catch up.

**Fix.** The generation of an only voter is a separate argument, which only `force-new-group` passes.

**Test.** `backup/restore_misses_backup_of_lower_generation_after_clock_step`.

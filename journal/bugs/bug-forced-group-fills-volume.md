# force-new-group filled the survivor's volume

**Found by** an independent model tester (operator's tools).

**Symptom.** The command appended the archive until the volume was full, and then failed, also with `--accept-missing-commits`. No release had this bug.

**Cause.** The append checked no free space.

**Fix.** It stops while `minimum_free_space_mb` and the size of the unapplied entries are still free. The command then refuses with that cause, and the option continues from there.

**Cost.** The append needs space for twice the entries, although their replay can need less.

**Test.** `backup/force_new_group_fills_volume_of_survivor`.

# A primary whose volume lost most of its IOPS kept its role

- **Found by:** the author of [the read limit](bug-queued-reads-depose-primary.md), which caused it.
- **Symptom:** Under cold reads, the primary's volume fell to 300 IOPS, and the commits from 4,000/s to 280/s. It did not hand over in 20 s, where it had after 1.4 s.
- **Cause:** The limit shortened the disk's queue until the log was fast enough. No replica measures its read capacity.
- **Fix:** The limiter stores the highest read rate of any second, and its strict limit is at least what the volume then completed in 4 ms, up to 32. On an unchanged volume, that queue still takes 4 ms. On one that has lost capacity, it delays the log, and the handover came after 1.6 s. A handover resets the rate, so that volumes that all become slower cause at most one for each node.
- **Rejected:** Comparing the current rate with the peak: compactions lower it too, and the detection would add 0.5 s. A higher absolute threshold would depose primaries on equal small volumes.
- **Cost:** A volume that was slow before the first heavy reads looks like an equal one, and keeps the role while its log is fast enough. Only a measurement of the replicas' read capacity could show that; it was not built. A smaller loss causes a later handover than without the limit, or none.
- **Tests:** `resources/volume_that_loses_iops_keeps_role`, which failed in one of two runs before the fix, and `DiskReadLimiterTest.DoesNotHideLossOfCapacityFromLog`.

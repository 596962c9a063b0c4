# `status` misses a hung disk in an idle group, and a backlog after a failover

- **Found by:** reading the first fix of `status`. Both were known issues without a reproduction.
- **Symptom:** `status` promised the failure of one machine, although a voter's disk hung in a group without writes, or its engine was far behind in the first election timeout of an epoch.
- **Cause:** Both checks compared a voter's index with the commit index of one election timeout ago. That does not advance without writes, and was zero in a new epoch. The primary never checked its own engine.
- **Fix:** The limit is at least the last index of the earlier epochs, and applies to the primary too. A node whose log has been idle for three election timeouts rewrites and syncs its end marker,
  and reports if that takes an election timeout. An idle primary with such a disk [steps down if others can replace it](bug-idle-sync-deposes-primary-of-readers.md).
- **Rejected, not built:** An empty entry as the probe would move the log index of an idle group, and grow its archive. The handover's probe rewrites the Raft state, which needs a new file and two syncs.
  A probe on request would make the first `status` wait, or miss the disk.
- **Cost:** One sync in about 3 s on each idle node of a group with several voters, for which the next commit can wait. `status` understates the tolerance until the first heartbeat after the first commit of an epoch.
  A replica's report needs group format 5. A node with little disk space does not probe, and does not count anyway.
- **Test:** `replication/status_counts_hung_disk_in_idle_group`, `replication/status_counts_backlog_after_failover`, `EngineProgressTest.NewPrimaryReportsBacklogAtOnce`, and the planted bugs
  `tolerance_counts_idle_hung_disk` and `tolerance_ignores_backlog_of_earlier_epochs`.

Open, and expected to fail: `replication/unfinalized_status_counts_hung_disk_in_idle_group` runs the reproduction before `upgrade finalize`.

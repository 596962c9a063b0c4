# The sync of an idle log deposes a primary that only serves reads

- **Found by:** an independent model tester (elections and seeds). It was a regression of [the probe of idle disks](bug-status-misses-idle-hung-disk-and-inherited-backlog.md), and is in no release.
- **Symptom:** The writes of all voters stalled for over 5 s. The primary ended all sessions, although no commit was pending, and nobody could be elected until the stall ended.
- **Cause:** `CheckDiskTimeout` took the probe for a hung commit.
- **Fix:** While no write waits for the probe, the primary steps down only if a majority of other voters, with an engine among them, reports no stalled disk. They have reported one after six election timeouts.
  Once a write waits, the timeout counts from the start of the probe, as before.
- **Cost:** An idle primary whose disk alone hangs steps down six election timeouts after the start of its probe, if that exceeds `disk_timeout_ms`: 1 s later with the defaults. Before group format 5, replicas report no stall,
  so it steps down at the first write. Release 0.4.0 does so `disk_timeout_ms` after that write.
  Another tester then ended a shared stall 0.3 s later on the primary, which stepped down at the replicas' first reports. After a stall of the others, it now waits for `disk_timeout_ms`.
- **Test:** `replication/idle_sync_deposes_primary_of_readers`, `replication/end_of_shared_stall_deposes_idle_primary` and `replication/idle_primary_with_hung_disk_steps_down`.

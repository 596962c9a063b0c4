# A failed sync of an idle log stopped all reads

- **Found by:** an independent model tester (core). It was a regression of [the probe of idle disks](bug-status-misses-idle-hung-disk-and-inherited-backlog.md), and is in no release.
- **Symptom:** Writes failed on all nodes although `statvfs` reported space, as on an exhausted thin pool. Within 3 s no node answered, although clients only read. Release 0.4.0 answered.
- **Cause:** `LogWriter` treated the failure of the probe as that of a commit, and a recovery needs writes.
- **Fix:** The node logs the failure, reports a stalled disk, and continues. The log keeps the error, so its next operation starts the recovery. The probe is not repeated, because a failed sync is never retried.
- **Cost:** The first commit after such a failure on the primary or a majority has an unknown outcome, even if the disks work again. A primary whose disk alone has failed keeps its role until then, as in 0.4.0.
- **Test:** `replication/failed_idle_probe_stops_reads`, `PipelineTest.ServesReadsAfterAFailedDiskProbeAndRecoversAtTheNextWrite`.

An independent model tester measured a further cost, in single runs. The error stays latent until the next write, so a failover took 2 s beside one such replica (0.06 s before), and 4 to 7 s with all. Such a node exits with 1 at SIGTERM.
The next write can also be a scrub's, which stops the reads, as it did in 0.4.0. 721 failed probes beside kills, pauses and power loss lost no commit.

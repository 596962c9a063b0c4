# Wide rows exceeded the memory bound of a replica

- **Found by:** a limit of [the earlier fix](../decisions/wide-rows.md); it was a known issue without a reproduction.
- **Symptom:** With rows of 5 MB and a bound of 224 MB, a replica that caught up after a restart reached 229 MB, and one on a shared core 209.
- **Cause:** Only the primary's own backlog in level 0 delayed such rows, and that delay ended after 5 s even if the compaction still ran.
- **Fix:** At one and a half times that backlog, a replica applies no entry that can have a wide row until its compaction ends. Both replicas then stayed below 150 MB.
  The lag of a majority would throttle all writers, so replicas report the ordinary backlog, and the primary delays only wide rows while a majority needs one of them. Its own delay lasts as long as the compaction.
  With two slow replicas of three nodes, the slowest small commit took 0.76 s; no test asserts that.
- **Cost:** A slow replica lags. A load of wide rows runs at the rate of the majority's compactions. Until `upgrade finalize` there are no reports, so a slow majority then delays all writers.
- **Test:** `resources/wide_rows_exceed_memory_bound_of_replica`.

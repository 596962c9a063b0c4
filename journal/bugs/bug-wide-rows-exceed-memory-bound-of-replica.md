# Wide rows exceeded the memory bound of a replica

- **Found by:** a limit of [the earlier fix](../decisions/wide-rows.md); it was a known issue without a reproduction.
- **Symptom:** With rows of 5 MB and a bound of 224 MB, a replica that caught up after a restart reached 229 MB, and one on a shared core 209.
- **Cause:** Only the primary's own backlog in level 0 delayed such rows, and that delay ended after 5 s even if the compaction still ran.
- **Fix:** At one and a half times that backlog, a replica applies no entry that can have a wide row until its compaction ends. Both replicas then stayed below 150 MB.
  The lag of a majority would throttle all writers, so replicas report the ordinary backlog, and the primary delays only wide rows while a majority needs one of them. Its own delay lasts as long as the compaction.
  With two slow replicas of three nodes, the slowest small commit took 0.76 s; no test asserts that.
- **Cost:** A slow replica lags. A load of wide rows runs at the rate of the majority's compactions. Until `upgrade finalize` there are no reports, so a slow majority then delays all writers.
- **Test:** `resources/wide_rows_exceed_memory_bound_of_replica`.

The first three attempts to reproduce the delay before `upgrade finalize` ran on a saturated machine, and none separated the two formats:

| Attempt | Slowest small commit before the finalization | After it |
|---|---|---|
| Two loaders of 5 MB rows, without a fault | 1.4 s | Under 1 s; too close for a test |
| Each read of a table file takes 200 ms on all replicas | 6.1 s | 4.5 s |
| The compactions of all replicas hang | Until the end of the hang | The same |

So a stalled compaction on a majority stops small commits at format 5 too.

**Verdict, from the code and without a further run:** this is the documented throttle. A replica reports its backlog only at each maintenance step, and must still apply the wide rows that were committed before the report took effect.
If they make the backlog critical, `Applier::StartBatch` stops before the next wide row until the compaction ends. Entries apply in order, so the majority's lag exceeds `max_apply_lag_ms`, at which the primary throttles all writers.
Nothing is lost or wrong. Applying that row would break the memory bound, and ignoring the lag would break the bound of the failover time.
But limits.md said without a condition that other commits do not wait, and the known issue was listed only before `upgrade finalize`. Both now name this case at every format.

**Reproductions,** both marked `open`. The compactions of all three replicas hang for 30 s, the budget is 64 MB, and a row has 1.9 MB. No script shows the delay with healthy compactions.

| Load | Slowest small commit | Reproduction |
|---|---|---|
| Eight loaders, format 5 | 27.7 s | `replication/hung_compaction_of_wide_rows_stops_small_commits` |
| One loader with pauses of 0.25 s, before the finalization | 23.6 s | `replication/unfinalized_wide_row_backlog_stops_small_commits` |
| The same loader, format 5 | Under 5 s | Its `--control` |

A first version had rows of 4.8 MB, and stopped small commits after only three of them, long before a backlog. Such a row is a large write, whose ingestion probably waited for the hung reads itself.

# The backlog of a returning zone stalls the writers

- **Found by:** an independent model tester (zones).
- **Symptom:** After a batch job, the return of two full voters stopped all commits for 5 s. A large transaction waited for their whole backlog.
- **Cause:** The exempt backlog was a count of entries, so each small new entry had to be matched by a large old one. That count was also added to the staged index, which is zero during a backlog.
- **Fix:** Writers wait only for the lag that exceeds the backlog in both entries and bytes. `LogOffsetIndex` has a sample for each 256 KiB, and one for each segment from before the start. Bytes alone would not do, because the sizes of purged entries are unknown. An engine with a backlog does not count for staging.
- **Cost:** One comparison for each appended entry, and about 16 bytes of memory for each 256 KiB of log. After a restart of the primary, the sizes within a segment are averages.
- **Test:** `replication/returning_zone_backlog_stalls_writers`, `replication/large_transaction_waits_for_returning_zone` and `EngineProgressTest`. The simulator's engine has no cost per byte, so it cannot show this bug.

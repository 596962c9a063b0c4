# A replica with hung engine writes wins an election

- **Found by:** an independent model tester (core), as a lead.
- **Symptom:** The writes and syncs below `engine/` hang on one of four voters, and its log still works. When the primary fails, that voter can win, and commits stop for `disk_timeout_ms`:
  10.2 s at a setting of 10 s, against 0.1 s for the other winners. It then steps down, and another voter takes over.
- **Cause:** A voter campaigns last if its engine lags, but a hung write alone does not delay it. The winner reported its disk one `disk_timeout_ms` after the election, so none of the timers of
  `ReplicationDriver::CheckDiskTimeout` ran before it. With a large transaction to apply, the same replica caused no such stop in 25 failovers.
- **Fix:** None; the bug is open, for lack of time.
- **Test:** `replication/replica_with_hung_engine_writes_wins_election`, marked `open` and `race`.

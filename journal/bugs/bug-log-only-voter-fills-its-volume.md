# A log-only voter fills its volume and never recovers

- **Found by:** an independent model tester (zones).
- **Symptom:** Hung engine syncs in zones `b` and `c` prevented every purge. Both log-only voters reached ENOSPC, and stayed unavailable after the hang. The same happened to a full voter whose seed waited for space.
- **Cause:** The primary refuses no commit for a voter that it does not need, and that voter accepted entries up to its last block. Recovery needs a block for the manifest before it can purge.
- **Fix:** Each measurement of the free space gives a replica without an engine a limit in bytes: half of the space beyond a reserve of 4 MiB. The whole of it was too much, because segments are preallocated. It ignores entries beyond the limit, and still answers heartbeats, so it learns when it can purge. A refusal at `DiskSpaceLevel::kCritical` was rejected: a catch-up passes that level between two measurements, and a new primary needs its first entry committed there.
- **Cost:** With less than the reserve, the voter acknowledges nothing, even if a recycled segment has space. The primary repeats the entries once per heartbeat.
- **Test:** `replication/log_only_voter_fills_its_volume_for_good` and `replication/waiting_seed_fills_its_volume`.

# A large open prepare lengthens each failover (open)

- **Found by:** an independent model tester (record of requests).
- **Symptom:** With 7.5 million prepared locks, each failover stopped all commits for about a second.
- **Cause:** A new primary restores every lock on one thread before it accepts a write.
- **Fix:** Partial. The locks of a shard are restored under one acquisition of its mutex, into a set that is allocated once. In one run each on a machine with a load of 55 on 32 cores, the three pauses fell from 0.98 to 1.24 s to 0.50 to 0.61 s.
  The time is still linear in the number of locks. Writers of other tables could proceed only if the stored locks named their tables, or if replicas kept the sets. There was no time for either.
- **Test:** `replication/large_prepare_delays_failover`, whose limit is 0.6 s.

# A large open prepare lengthens each failover

- **Found by:** an independent model tester (record of requests).
- **Symptom:** With 7.5 million prepared locks, each failover stopped all commits for about a second.
- **Cause:** A new primary restored every lock on one thread before it accepted a write.
- **Fix:** The locks of a shard are restored under one acquisition of its mutex, into a set that is allocated once. That halved the pause. Up to eight threads now share the stored rows, in batches of 16 MiB.
  From the election to the first commit, four alternating runs took 0.128 to 0.137 s, against 0.361 to 0.384 s on one thread.
- **Cost:** The time is still linear in the number of locks, at about 17 ms for each million. Writers of other tables could proceed only if the stored locks named their tables, or if replicas kept the sets.
  The first needs a new format, and the second the same memory on every replica. Neither was built.
- **Test:** `replication/large_prepare_delays_failover`, whose limit is 0.6 s.

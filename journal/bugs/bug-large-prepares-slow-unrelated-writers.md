# Large prepares slowed every row lock

- **Found by:** a lead of an independent model tester (resources).
- **Symptom:** Beside 300 open prepares of 16,500 rows, updates of another table took 8.7 times the CPU time.
- **Cause:** Each lock request probed the compact lock set of every such transaction.
- **Fix:** A shard with eight or more sets has one Bloom filter of their locks. Released locks stay in it until it is full and is built again. The ratio is now 1.07.
- **Cost:** Up to 4 more bytes for each compact lock while a shard has a filter. A request for a key that is locked still probes every set.
- **Tests:** `resources/large_prepares_slow_unrelated_writers`; `TwoPhaseTest.CompactLocksOfManyPreparesEndOnlyWithTheirOwner`.

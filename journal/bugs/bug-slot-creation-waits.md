# A slot's creation waited too long, and survived its cancellation

**Found by** an independent model tester (publisher).

**Symptom.** Through a replica it also waited for later writers, saw a cancellation only every 10 s, delayed a shutdown by 9 s, and left the slot after 57014. With 6,000 partitions it took seconds.

**Cause.** It waited for the writers of each published table, with a new cutoff for each forwarded request, and dropped nothing after an error.

**Fix.** With [the barrier](../decisions/publication-barrier.md) it waits only for incomplete prepares, which it finds in one scan. A forwarded request waits for 250 ms, which also keeps concurrent creations below the timeout of their calls. Any later error drops the slot; only a lost connection to the primary can leave one.

**Tests.** `publishing/slot_creation_on_replica_never_ends`, `slot_creation_waits_once_per_table` and `canceled_creation_leaves_slot`; `replication/slot_creation_delays_shutdown`.

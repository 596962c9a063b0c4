# `CREATE PUBLICATION` waited 0.2 s for each partition that a prepare had written

**Found by** an independent model tester (publishing), before the code was released.

**Symptom.** With a prepared transaction and a writer of 0.5 s on 100 partitions, the statement took 21 s.

**Cause.** `WaitForEarlierHolders` gives a prepared holder 200 ms to end before it asks its caller for an exemption, which can be expensive. The barrier exempts every prepare, but paid that delay for each table.

**Fix.** Without an exemption function, the wait ignores prepared holders at once. A transaction becomes such a holder only after its prepare is sequenced, so the barrier's later search for incomplete prepares sees it. The conversion of function indexes had the same delay, and uses the same form.

**Test.** `publishing/publication_waits_for_prepare_once_per_partition`.

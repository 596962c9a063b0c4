# A slot could be created in the transaction of its publication

**Found by** an independent model tester (publisher).

**Symptom.** The slot waited for no writer, and its stream omitted an open one.

**Cause.** `HasWrites` ignores catalog changes, which stay in memory until the commit.

**Fix.** They also cause 25001, as in PostgreSQL.

**Tests.** `publishing/slot_in_transaction_of_its_publication_loses_commit`.

# The copy of a large table without a key exceeds the limit of locks

**Found by** an independent model tester (logical replication).

**Symptom.** The subscription failed with 54000. By default the limit is 107 million rows.

**Cause.** The copy is one transaction, which locks each row.

**Open.** Not attempted. The limit bounds the memory of the locks, so removing it is unsafe. A higher `max_transaction_size_mb` raises it.

**Test.** `tests/bugs/migration/copy_in_one_transaction_exceeds_lock_limit.py`.

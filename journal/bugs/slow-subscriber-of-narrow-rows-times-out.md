# A slow subscriber never receives a large transaction of narrow rows

**Found by** an independent model tester (migration).

**Symptom.** A PostgreSQL subscriber needed 10 ms for each of 20,000 rows. The sender ended each stream after 60 s.

**Cause.** The [interval between requests for a reply](slow-subscriber-never-receives-large-transaction.md), 128 KiB, had 8,000 such rows.

**Fix.** Each message counts as at least 128 bytes, so a request follows at most 1,024 messages. A consumer needs about 18 messages/s.

**Cost.** Up to 8 times as many replies for narrow rows, unmeasured. With rows of 400 bytes, the tester measured 1.5 to 1.9 s instead of 1.1 s for 500,000 rows in `pg_recvlogical` from the first fix, probably for its fsync at each reply.

**Test.** `publishing/slower_subscriber_never_receives_large_transaction`.

# A slow subscriber never receives a large transaction of narrow rows

**Found by** an independent model tester (migration).

**Symptom.** A PostgreSQL subscriber needed 10 ms for each of 20,000 rows. The sender ended each stream after 60 s.

**Cause.** The [interval between requests for a reply](slow-subscriber-never-receives-large-transaction.md), 128 KiB, had 8,000 such rows.

**Fix.** Each message counts as at least 128 bytes, so a keepalive follows at most 1,024 messages. A PostgreSQL subscriber needs about 18 messages/s.
These keepalives no longer request a reply: that subscriber sends its periodic status at any keepalive, and `pg_recvlogical` syncs its file at each request.

**Cost.** A slow consumer that reports only on request, as with `wal_receiver_status_interval = 0`, times out as before the first fix.
`pg_recvlogical` to a file, for 500,000 rows of 400 bytes, in two alternating rounds of three runs on a loaded machine:

| Keepalives within data | Time |
|---|---|
| None | 1.17 to 1.57 s |
| With a request | 1.72 to 4.03 s |
| Without a request | 1.12 to 1.23 s |

**Test.** `publishing/slower_subscriber_never_receives_large_transaction`.

Open, and expected to fail: `publishing/slowest_subscriber_loses_stream_in_large_transaction` applies 10 rows/s. A first version passed with 1,500 rows, probably because the socket buffers held the whole transaction; it now has 200,000.

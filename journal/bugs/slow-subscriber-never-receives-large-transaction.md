# A slow subscriber never receives a large transaction

**Found by** an independent model tester (clients).

**Symptom.** A PostgreSQL subscriber applied 200 rows/s. The sender ended each stream after 60 s, before the end of a transaction of 30,000 rows.

**Cause.** That worker reports only when it is idle or reads a keepalive, and the next keepalive followed several megabytes in the socket buffers.

**Fix.** A keepalive that requests a reply follows each 128 KiB of data, so a consumer needs about 2 KB/s.

**Rejected.** Counting the progress of writes as a reply. The sender can write nothing for longer than the timeout after its last message has entered the buffers.

**Cost.** One keepalive and one reply for each 128 KiB. That slowed `pg_recvlogical`, so the keepalive [no longer requests a reply](slow-subscriber-of-narrow-rows-times-out.md).

**Test.** `publishing/slow_subscriber_never_receives_large_transaction`.

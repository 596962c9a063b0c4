# A lost subscriber leaves a copy's snapshot on PostgreSQL for 15 minutes

**Found by** an independent model tester (migration).

**Symptom.** 120 s after the loss of the subscriber's host, six sessions still held the snapshot and blocked DDL.

**Cause.** The [keepalive](subscription-leaves-snapshots-after-partition.md) does not apply to a socket with unacknowledged data, which Linux retransmits for about 15 minutes.

**Fix.** None; the bug is open. A `tcp_user_timeout` of 60 s on each session with a snapshot fixed it, and was undone. That timeout also ends a slow reader, so a copy of 50 rows/s never completed,
[without a key](slow-copy-of-keyless-table-restarts.md) or [with one](slow-copy-of-keyed-table-restarts.md). The stale snapshot ends by itself, and those restarts do not.

**Rejected.** The keepalive's 20 s. The timeout also applies to a zero window, and a worker can wait 30 s for the admission of a large row.

**Test.** `subscriptions/lost_subscriber_leaves_copy_on_postgresql` and `subscriptions/lost_subscriber_leaves_keyless_copy_on_postgresql` (open).

# A lost subscriber leaves a copy's snapshot on PostgreSQL for 15 minutes

**Found by** an independent model tester (migration).

**Symptom.** 120 s after the loss of the subscriber's host, six sessions still held the snapshot and blocked DDL.

**Cause.** The [keepalive](subscription-leaves-snapshots-after-partition.md) does not apply to a socket with unacknowledged data, which Linux retransmits for about 15 minutes.

**Fix.** Each session with a snapshot sets `tcp_user_timeout` to 60 s, unless the source has its own value.

**Rejected.** The keepalive's 20 s. The timeout also applies to a zero window, and a worker can wait 30 s for the admission of a large row.

**Cost.** A copy whose worker reads nothing for 60 s, as behind a local lock, is retried. A table that is copied in one transaction [has no such timeout](slow-copy-of-keyless-table-restarts.md). Linux uses the same timeout for the keepalive, so an idle session of a lost subscriber ends after 60 s instead of 20 s.

**Test.** `subscriptions/lost_subscriber_leaves_copy_on_postgresql`.

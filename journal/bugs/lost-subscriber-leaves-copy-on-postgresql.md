# A lost subscriber leaves a copy's snapshot on PostgreSQL for 15 minutes (open)

**Found by** an independent model tester (migration).

**Symptom.** 120 s after the loss of the subscriber's host, six sessions still held the snapshot and blocked DDL.

**Cause.** The [keepalive](subscription-leaves-snapshots-after-partition.md) does not apply to a socket with unacknowledged data, which Linux retransmits for about 15 minutes.

**Fix.** None. `tcp_user_timeout` also applies to a zero window, so a short one would restart each copy whose worker waits for a lock. A long one would replace the keepalive's 20 s. There was no time to test a value for each phase.

**Cost.** None.

**Test.** Expected to fail: `subscriptions/lost_subscriber_leaves_copy_on_postgresql`.

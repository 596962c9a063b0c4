# `finish` deadlocks with the applier of a `TRUNCATE`

**Found by** an independent model tester (migration).

**Symptom.** On a following group, about one `finish` in five failed with 40P01 while the other side truncated a table often.

**Cause.** The DDL held the subscription's row and waited for a table lock, whose holder, the worker, waited for that row. It is the subscribed table, which `UnsubscribeTable` locks after `LockSubscription`.

**Fix.** A worker that has truncated a table does not wait for the subscription's row. It rolls back its batch, and waits without a lock. The commit of the DDL would have stopped it anyway.
`DROP SUBSCRIPTION` also locks only the tables whose copy is incomplete. `migrate` still makes up to 10 attempts, because a follower can run release 0.4.0.

**Rejected, by reading.** Locking the row before each `TRUNCATE`: `ALTER SUBSCRIPTION ... DISABLE` could then not stop a worker that waits for a reader of the table.

**Cost.** If the DDL is rolled back, the worker reconnects and applies that batch again.

**Test.** `migration/finish_deadlocks_with_applied_truncation`, `subscriptions/drop_subscription_deadlocks_with_truncation` and `refresh_deadlocks_with_truncation`.

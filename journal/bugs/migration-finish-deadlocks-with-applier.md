# `finish` deadlocks with the applier of a `TRUNCATE`

**Found by** an independent model tester (migration).

**Symptom.** On a following group, about one `finish` in five failed with 40P01 while the other side truncated a table often.

**Cause.** The DDL held the subscription's row and waited for a table lock, whose holder, the worker, waited for that row. It is the subscribed table, which `UnsubscribeTable` locks after `LockSubscription`.

**Fix.** `migrate` makes up to 10 attempts to pause, resume, disable or drop a subscription. A user's own `DROP SUBSCRIPTION` can still get 40P01, and must be repeated. Another lock order must also cover the earlier `ALTER SUBSCRIPTION` of a transaction and a `TRUNCATE` of several tables; there was no time for that.

**Cost.** None.

**Test.** `migration/finish_deadlocks_with_applied_truncation`. Open, and expected to fail: `subscriptions/drop_subscription_deadlocks_with_truncation`.

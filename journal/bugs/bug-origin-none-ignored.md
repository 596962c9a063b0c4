# `origin 'none'` was ignored

**Found by** an independent model tester (publisher).

**Symptom.** The stream had the changes that a subscription had applied. PostgreSQL 18's `origin = none` failed at `CREATE SUBSCRIPTION`.

**Cause.** No change had an origin, and the subscriber's check calls `pg_partition_tree`.

**Fix.** The applier sets a flag in the change list, and the sender omits such transactions on request. The function exists for tables, and is numbered after those of 0.4.0.

**Tests.** `publishing/origin_none_sends_subscribed_changes`, `publishing/subscription_with_origin_none_fails`.

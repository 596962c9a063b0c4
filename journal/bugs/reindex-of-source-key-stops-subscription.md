# `REINDEX CONCURRENTLY` on the source stopped a subscription

**Found** by an independent model tester (catalog). Both sides had a primary key, and a second key that added a generated column. A pending delete failed with 55000, and the hint was a new copy.

**Cause.** The new `pg_index` row no longer preceded the change, so `FetchUnsentKey` assumed the second key, whose refusal no local key lifts.

**Fix.** If the source has any current key among the sent columns, the identity is only unverified, and a local unique key verifies it.

**Test.** `subscriptions/reindex_of_source_key_stops_subscription`.

# `finish` fails beside a lagging follower or frequent truncations

**Found by** an independent model tester (migration).

**Symptom.** It blocked the writers for 2 s and failed while a PostgreSQL follower lagged. Beside a `TRUNCATE` every 20 ms, it failed in each run.

**Cause.** It waited only for the commits that preceded the command, during which a new backlog arose. It locked a table only after its snapshot, which a `TRUNCATE` invalidates.

**Fix.** It repeats the wait until one takes under 1.5 s, and blocks nobody before. After a truncation, it compares each rewritten table alone, with a lock that precedes the snapshot.
A worker now waits at most 10 s for a table: behind a `TRUNCATE` that waited for another worker, it could wait forever.

**Rejected.** Locking every table before the snapshot of a slot. A waiting `TRUNCATE` has a transaction id, for which the slot would wait.

**What remains.** A follower that is slower than the writers never reaches their position, and PostgreSQL cannot stop at an earlier one. `finish` then fails at its `--timeout`.

**Cost.** One more wait for the follower. A truncated table's writers wait for up to 2 s, and the other tables are read again.

**Test.** `migration/finish_blocks_writers_beside_lagging_follower` and `finish_fails_beside_truncations`. Open, and expected to fail: `migration/finish_fails_beside_slower_follower`.

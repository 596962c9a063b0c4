# Ledger transactions other than the benchmark's

## Problem

All tuning had used a transfer between two tables with primary keys only. `tools/benchmark/run.py applications --patterns ledger` adds what real
ledgers have: secondary indexes, foreign keys, sequences, holds, an outbox and history reads. Figures here are scripts per second on
one 8-core AMD EPYC virtual machine that ran four nodes and pgbench. The host was noisy: the same binary varied twofold between
two measurements, so only alternating runs are compared.

A first survey (one 3 s run each, at most 512 connections) found the writes at 2.3 to 11 times PostgreSQL 18, sysbench at 1.0, the
history read at 0.37 and the outbox at 0.33. It missed the worst defect, which needed 2,000 connections.

## Each change by itself

Three alternating runs of 4 s, 200,000 accounts. Builds that differ in several changes are compared only on a pattern that just one
of them affects, except that the first row also has the skipping of old versions.

| Change | Pattern, connections | Before | After |
|---|---|---|---|
| Seek past cached tombstone ranges | `outbox_queue`, 128 | 1,390, 1,433, 774 | 5,134, 6,021, 4,808 |
| A locking subquery as an index key | `outbox_queue`, 128 | 5,134, 6,021, 4,808 | 27,665, 21,751, 21,388 |
| Snapshot reads fill the row cache | `recent_postings`, 128 | 19,529, 23,122, 20,312 | 20,911, 42,505, 60,293 |
| Defer an increment that has conditions | A transfer with `AND currency = 'EUR'` on the merchant, 2,000 | 7,461, 9,891, 10,510 | 21,735, 27,602, 21,162 |
| Defer after a key share lock, which is no longer an upgrade | `foreign_keys`, 2,000 | 2,831, 3,297, 2,838 | 16,926, 15,321, 17,080 |
| Constant-time queue of upgrades | `balances_first`, 2,000 | 4,455, 4,342, 4,227 | 7,264, 5,905, 8,534 |
| Skip old versions inside the memtable | `UPDATE` of 100 of 1,000 rows, 1 (µs, 2 s runs) | 1,251, 1,508, 2,196 | 1,198, 1,025, 1,369 |

The row cache's three runs rise because it is filling: the first read of a row gains nothing. The skipping of versions is barely
outside the noise, and `UPDATE` of every account showed no gain (997, 1,383, 1,709 µs against 1,223, 813, 1,566).

## Foreign keys to a busy account

Each insert of a posting takes `FOR KEY SHARE` on the merchant, so every waiting client was also a holder. Any request by a holder
counted as an upgrade, and each release tested every upgrade against every holder under the shard's mutex: 26% of the primary's
samples at 2,000 connections, and 2,716/s where 128 connections gave 11,515/s. The held lock also ruled out deferral. Now a request
is an upgrade only if the connection's own modes conflict with it, and the search stops at the first upgrade that a writer blocks.

`balances_first` still holds the merchant exclusively for one round trip, because any statement after an increment takes the
exclusive lock. Keeping the increment deferred across a plain `INSERT` was considered and not built. Applications rely on the row lock
to order sequence values within an account, and an increment holder that waits for a duplicate key would break the deadlock search's
assumption that increment locks end by themselves.

## Tombstones at the head of a queue

`ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED` passed every row deleted since the last compaction. Only the third option was built.

1. Skipping tombstones in the memtable's tree is wrong, because they hide rows in table files.
2. Flushing and compacting when a scan is slow costs write amplification for all tables, and holds only until the next second's
   deletions.
3. `EmptyRangeCache` remembers the empty range, and each write truncates it at the keys that it puts. A range that a scan has just
   found can miss a write in progress, so it is used only after a second scan, in a later snapshot, has confirmed it.

It covers forward scans with the same start key, and 16 ranges per keyspace. A put into the deleted range discards the rest of it.

## Plans

`EXPLAIN` of 52 statements typical of ledgers showed a full scan, or a scan of an account's whole history, for these. They were checked by
their plans and against PostgreSQL's results; only the first was timed.

- `id = (SELECT ... FOR UPDATE)`: a subquery that locks counted as volatile, although it runs once.
- `WHERE NOT is_done` with an index on the column.
- `timestamp_column >= now() - interval`. Around a change of the zone's offset the conversion is not monotonic, so the key range allows both
  offsets and a filter stays. PostgreSQL 15's index scan omitted a matching row in the skipped hour that its own filter accepts.
- `ORDER BY created_at DESC, id DESC LIMIT 20` with an index on `(account_id, created_at DESC)`.

Left as they were: `min` and `max` in one query, an ordered merge for `debit = $1 OR credit = $1`, grouping and windows in index order, and a
correlated `EXISTS` that should drive the outer table.

## Wrong guesses and failures

- The outbox's profile showed only tombstones. Once they were gone, a full scan by the outer `DELETE` turned out to cost another factor of four.
- The first conditional increment crashed the server. A filter that the planner had discarded shared its expressions, which were later wrapped
  in caches that the deferred update did not have. The concurrent differential test found it; the unit test had only a literal.
- A build seemed four times slower than its predecessor at 2,000 connections. In alternating runs it was 1.2 times faster, and the machine had 7%
  CPU steal.
- The first full comparison was discarded: from its sixth pattern on, both servers were several times slower, and the machine had 40 to 50% CPU
  steal. It was repeated on other machines, with the steal of each run recorded.

## Result

| Pattern | Script | TallyDB | Connections | PostgreSQL 18 | Connections | Ratio |
|---|---|--:|--:|--:|--:|--:|
| `double_entry` | Payment with an idempotency key, two postings, two balances | 13,692 (12,930 to 14,630) | 1,024 | 2,410 (2,299 to 2,801) | 16 | 5.7 |
| `foreign_keys` | Debit, postings, credit | 18,531 (17,604 to 20,747) | 1,024 | 1,396 (1,158 to 1,932) | 16 | 13.3 |
| `account_numbers` | The same through a unique text index | 18,935 (12,652 to 20,798) | 1,024 | 1,356 (1,258 to 1,470) | 16 | 14.0 |
| `balances_first` | Debit, credit, postings | 13,954 (13,436 to 15,962) | 128 | 1,144 (909 to 1,168) | 16 | 12.2 |
| `single_statement` | A transfer as one `WITH` statement | 39,948 (27,497 to 48,245) | 1,024 | 1,238 (1,196 to 1,348) | 16 | 32.3 |
| `ordered_locks` | `FOR UPDATE` on two wallets, then a transfer | 16,096 (15,999 to 18,927) | 1,024 | 6,684 (6,080 to 7,082) | 96 | 2.4 |
| `repeatable_read` | Read, then a transfer between wallets | 15,961 (14,719 to 17,080) | 128 | 6,587 (5,930 to 6,632) | 96 | 2.4 |
| `serializable` | The same at SERIALIZABLE | 15,732 (14,605 to 16,276) | 128 | 5,963 (5,380 to 5,985) | 96 | 2.6 |
| `batch_insert` | 20 postings in one `INSERT` | 8,935 (7,885 to 9,597) | 1,024 | 2,431 (1,738 to 2,554) | 16 | 3.7 |
| `hold_and_release` | Two transactions on a partial index | 12,894 (12,825 to 14,337) | 1,024 | 4,303 (3,909 to 5,086) | 96 | 3.0 |
| `outbox_queue` | Enqueue, then dequeue with `SKIP LOCKED` | 20,573 (17,659 to 21,139) | 128 | 5,776 (5,600 to 6,191) | 96 | 3.6 |
| `recent_postings` | Read an account's last 20 postings | 62,618 (47,686 to 71,937) | 1,024 | 56,428 (51,973 to 57,696) | 32 | 1.1 |
| `tpcb` | pgbench's built-in script, scale 20 | 19,097 (15,966 to 19,220) | 128 | 6,107 (5,920 to 6,223) | 32 | 3.1 |
| `oltp_read_write` | sysbench, 1,000,000 rows | 3,040 (2,249 to 3,119) | 128 | 2,805 (2,486 to 3,294) | 32 | 1.1 |

This is the comparison at c6a0c7f. The goal was 3 times PostgreSQL 18 on each pattern. Eight of the 14 exceed it, and
`hold_and_release` is at it. `ordered_locks` and the two higher isolation levels reach 2.4 to 2.6: they have no busy row, and take five
or six round trips on cores that the client and the replicas share. The history read and sysbench reach 1.1.

## Not tried

- A highest key per keyspace would save the engine lookup for each ascending key that is inserted. Filter and memtable searches are
  about 10% of `batch_insert` and 4% of `double_entry`, which does not pay for a comparison on every put.
- sysbench's transaction is 20 round trips. The kernel has 46% of the primary's samples, half of that in wakeups, and no function of the server has 3%.

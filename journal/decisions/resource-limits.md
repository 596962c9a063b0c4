# Bounding memory, temporary files and descriptors

## Problem

In 0.1.0 the shares of `memory_budget_mb` added up to 100%, and everything else came on top. With a budget of 128 MB, the eleven loads of
`tests/operations/test_resource_limits.py` took a node to between 277 and 4,171 MB, and 400 prepares of 10,000 rows to 1,321 MB. One
sort could fill the disk and stop all commits.

The primary's memory also rose for many minutes under transfers, and I suspected a leak. With a budget of 200 MB, 3,000 connections and
3.6 million commits, it reached 250 MB in 25 s and then moved between 233 and 264 MB. In a heap profile, 165 MB were live: 71 MB of blocks,
49 MB of cached rows and 21 MB of sessions. The rest was memtables, stacks and the allocator's unused pages. So I found no leak: a
large cache fills slowly, and nothing made it give way to the rest.

## What a client can make a node hold

| Lifetime | Resource | Bound |
|---|---|---|
| Message | Input buffer | Quota above 64 KiB |
| Statement | Sorts, hash tables, row stores, trigger queues | Work memory, then spill files; account |
| | Large values, rows and parse trees | Quota; account |
| | Plans, routine frames, deep fiber stacks, merge buffers | Account |
| Transaction | Write set | Work memory, then spill files; account |
| | Row locks | Compact form under pressure; account |
| | Reservations, savepoints, portals, deferred events, read sets, removal lists | Account |
| Prepare | Writes, locks, reservations, read sets | Quota |
| Session | Prepared statements, holdable cursors, advisory locks, large settings | Admission of each object |
| | Socket, TLS state, session state, shallow stack | `max_connections`; the caches give way |
| Node | Block, row, statement and routine caches | Shrunk by the governor |
| | Catalog | Admission of each `CREATE` |
| | Removal history, sequenced prefix, serializable history, log cache | Fixed sizes; the caches give way |
| | Spill files and their descriptors | `SpillFile::Limits` |

## Options

1. **A charge at each allocation site.** Exact, but 0.1.0 shows the result: each feature has to remember it, and fragmentation and
   libraries stay invisible. Not built, except for prepares.
2. **A replaced `operator new` with an owner in each block.** It costs a header and a counter update for each allocation, and misses the
   parser's `malloc`. Not built.
3. **Measure the process, and attribute only to choose whom to refuse.** Chosen.

`MemoryGovernor` reads `/proc/self/statm` every 100 ms, and after each MiB that clients report. `MemoryAccount` reads jemalloc's
per-thread counters at the start and end of each message, and the fiber switch keeps them per fiber. That is a few loads and no shared
write. The account is wrong for memory that changes threads, such as cache entries and commit records. It is therefore reset with each
transaction, and never causes a refusal by itself. For the same reason objects that outlive a transaction are admitted one by one: a
session's running total would drift upward until transfers were refused.

Prepares have a quota on an estimate instead, because the next primary must accept what this one has accepted. Compacting their locks
would admit more of them, but every lock request tests each owner of compact locks.

## Results

Peak `RssAnon`, sampled every 10 ms, beside 200 transfers/s that needed no retry. The budget was 128 MB, so the bound is 224 MB.
One run each of an unoptimized build, with `max_message_size_mb=4`.

| Load | Peak MB | Refusals |
|---|--:|--:|
| 60 concurrent commits of 30,000 rows (401 MB before) | 182 | 0 |
| 60 open transactions of 15,000 rows | 102 | 0 |
| 40 transactions of 15,000 reservations | 191 | 26 |
| 4 sessions that add prepared statements, cursors, holdable cursors, savepoints or advisory locks | 181 to 182 | 4 |
| 400 sessions with 800 KB of settings | 183 | 214 |
| 600 sessions in a recursion of depth 150 | 199 | 452 |
| Prepares of 10,000 rows; restoring and deciding them | 90; 157 | By the quota |

An optimized build with a budget of 200 MB and 3,000 connections stayed between 223 and 245 MB for 2.4 million transfers, without a
refusal. Its caches went down to 56% and had not settled after these two minutes. The governor's thread took 0.2% of the CPU samples.
With a budget of 128 MB, a prepare of 4.3 million rows (500 MB) and its commit peaked at 225 MB including mapped files.

## Wrong guesses

- Counting stacks only beyond 128 KiB left the 600 sessions at 230 MB. They now count from 32 KiB.
- The first controller evicted at least 1% and purged the allocator whenever memory was above the target. Ordinary transfers reach the
  target, so below the limit it now follows jemalloc's decay and never purges.
- A row of 120 MB was refused after its chunk was already in the log, and so was a scan over it. A commit is now exempt from its first
  chunk on, and the guarantee includes copies of a transaction's widest row. Such a row takes a node with a budget of 128 MB to
  954 MB, partly in compactions; the bound holds only if the budget suits `max_message_size_mb`.

## Disk

A fixed percentage of the volume would refuse every sort on a large, mostly full disk. Spill files instead take at most half of the
space above the level at which a node stops being a candidate for a handover. The other half lets the log and compactions grow meanwhile.

# The memory of wide rows

## Problem

The governor can refuse only clients. Rows of a 25th of the budget [exceeded the bound](../bugs/bug-concurrent-wide-rows-exceed-memory-bound.md)
in the engine and the allocator. I first suspected the commits, but a heap profile showed 53 to 63% of the memory in compactions.

## Options

Peak MB and seconds of one node with a budget of 128 MB (bound 224) and rows of 5 MB. Load A is eight sessions with eight transactions of five rows; the
quota of large values refuses five of them. Load B is three sessions with four transactions of 25 rows. The machine was shared and saturated, so the times are rough.
Every variant counts a wide chunk as several in flight.

| Variant | A | B |
|---|---|---|
| Before | 293 to 295; 9 to 11 s | 414; 16 s |
| One compaction at a time | 252 to 262; 11 s | |
| Eager purging | 221 to 231; 11 s | |
| Both | 185 to 196; 10 to 12 s | 398; 21 s |
| Both; level 0 is compacted, and writers wait, from four files | 219; 47 s | |
| Both; writers wait from the usual trigger of eight files | 175; 12 s | 242; 37 s |
| The same, and one early build with wide rows (chosen) | 174 to 177; 14 to 21 s | 224; 36 s. With three transactions, 205 to 207 |

- **Eager purging.** With a budget below 512 MB, jemalloc returns a free extent of a 64th of the budget at once. Its default does so from 8 MiB.
- **The limit and the wait** apply only while values of over a 64th of the engine's budget are a quarter of the flushed bytes, and only such rows wait. At first every row of 1 MiB did, which delayed narrower commits by 5 s, as an independent model tester (client fixes) found. A write
  stall of RocksDB would stop every commit. A report of the backlog expires after 5 s, so stopped compactions block nobody for long.
- An earlier compaction of level 0 rewrites the next level each time, because the chunk rows make every file overlap it.
- Not built: no compaction readahead would halve the copies, but the option covers all files, which would then be read in blocks of 4 KiB. Blob files would remove
  the cause, but backups, seeds and the scrub do not know them.

Eager purging left the CPU time of a load, of sorts and joins, and of 24,000 updates within the spread of three alternating runs (updates: 6.2 to 6.7 s against 4.9 to 7.0 s).

## Limits

The compaction that writers wait for is still paced. Load B reaches the bound. A node knows of wide rows only from the files that it has written since its start. Replicas needed [a further fix](../bugs/bug-wide-rows-exceed-memory-bound-of-replica.md).

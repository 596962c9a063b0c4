# Waiting for memory and for mutexes

## Problem

`transfer_pipelined` had fallen from the 210,000 commits/s of release 0.1.0 to about 170,000, and a transfer ran a quarter more instructions.

**Wrong guess:** that the instructions were the cause. Profile-guided optimization (GCC 12, trained on four workloads) removes many of them
and gains almost nothing. One 8-core machine, 1,000,000 accounts, three alternating runs, µs per commit in the SQL threads:

| | `mix` over TLS | `transfer_pipelined` |
|---|--:|--:|
| `-O2` | 174, 152, 161 | 46, 43, 44 |
| With the profile | 164, 149, 157 | 42, 44, 44 |

That does not pay for twice the build time. A profile on 32 cores with 10,000,000 accounts showed two other causes.

## Mutexes

The event loops were 65% busy in a closed loop. They slept on the sequencer's mutex, which an escrow commit takes while it holds the
mutexes of its rows. glibc's adaptive mutex spins for at most 100 iterations, and waking a thread takes longer. So one sleeper makes the next
holder slow, and more threads sleep. `AdaptiveMutex` now spins for 30 µs, and takes 4 bytes instead of 40.

## Row cache

19% of the SQL threads' time went to engine reads. An entry's header had grown to 80 bytes, and its size was rounded to 16 bytes although the
allocator's classes above 128 bytes are coarser, so the cache also exceeded its share.

| Option | Result |
|---|---|
| Chaining, with the hash and a link in each entry | The previous design. A lookup of an absent key reads other entries, and a resize reads all |
| Abseil's table | Not tried: a resize reads every entry, and the clock needs stable positions |
| Linear probing, with 20 bits of the hash in each pointer | Chosen. The header has 56 bytes |
| Huge pages for the whole heap | 32 cores, two runs each: `transfer_pipelined` 66 to 70 µs against 71 to 80; `mix` 195 and 199 against 198 and 211. Not adopted: the kernel refills freed parts of huge pages, which the memory budget cannot see |

## Result

Both changes together, on one 8-core machine with 10,000,000 accounts, in three alternating runs of `transfer_pipelined`. Its four event loops
rarely contend, so this is mostly the cache's gain.

| | Commits/s | SQL threads, µs per commit |
|---|--:|--:|
| Before | 57,789; 56,899; 54,337 | 56, 56, 58 |
| After | 61,288; 57,681; 63,038 | 55, 55, 52 |

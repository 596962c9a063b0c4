# The commit pipeline

## Problem

Five stages on four nodes must carry 100,000 to 200,000 transfers/s with little CPU, add no delay to a lone commit, and
run unchanged in the simulator.

## Structure

- Raft runs under one mutex on the thread that has the input. A thread of its own would add five wake-ups to a commit's
  critical path; that variant was not built.
- Parallel work is split by key range, not by hash. A batch is sorted for coalescing anyway, and the memtable prefers sorted keys.
- At most eight entries are unpublished, so a slow stage makes groups larger and not more numerous.

## Each choice by itself

`commit_benchmark --rate 100000 --seconds 6`: four nodes in one process on an 8-core machine, three alternating rounds. The host
became slower during the first round, so compare within the second and third. The rows marked * used a temporary patch.

| Variant | p50 ms | CPU µs per transfer, all nodes | Result |
|---|--:|--:|---|
| Default | 1.9, 3.1, 3.1 | 32.6, 40.4, 40.0 | |
| Synced engine prepare | 2.6, 4.8, 5.8 | 32.3, 41.2, 42.5 | Kept as `sync_engine_prepare`, off |
| No sorting and no coalescing * | 1.8, 3.6, 3.4 | 28.4, 42.0, 42.8 | No clear difference |
| Replica apply through the engine's write-ahead log * | 2.3, 4.3, 4.2 | 37.1, 43.0, 44.4 | Without it is 3 to 4 µs cheaper |
| Replica applies at once, not every 10 ms | 2.5, 3.3, 3.9 | 39.2, 42.5, 43.2 | Batching saves 2 to 3 µs |
| `group_delay` 0 (40 to 63 transfers a group) | 3.0, 4.1, 5.2 | 43.6, 44.2, 43.4 | Worse in both |
| `group_delay` 3 ms (300 a group) | 5.2, 5.5, 5.4 | 36.3, 36.9, 37.2 | 3 µs cheaper, 2 ms slower; 1 ms stays |

- **Synced prepare.** One commit at a time takes 788, 1,063 and 771 µs (p50) unsynced, and 1,140, 1,353 and 1,237 µs synced. Recovery
  rewrites every row after `engine_durable_index` in both cases, so the sync buys nothing.
- **Coalescing** removes only 4% of the keys at 100 transfers a group and 9% at 1,000. It stays because disjoint key ranges are
  what allows parallel workers.
- **Parallel branches.** One node at saturation: 584,000, 523,000 and 528,000/s with 16 workers; 520,000, 587,000 and 576,000/s with one,
  for half the apply CPU. The starting design expected a large gain, from measurements with the skip list; with the B+tree memtable
  there is none at this rate. Workers are therefore used only from 2,048 keys a batch. End to end on 32 cores, 256 keys a worker
  gave 171,000 pipelined transfers/s, against 157,000 to 174,000 with the default.

## Tried without gain

| Attempt | Measurement | Outcome |
|---|---|---|
| Branch-free sort of the keys | 328 to 372 ns a transfer, against 351 to 470 | Under 0.1 µs; reverted |
| `RWF_DSYNC` instead of a write and `fdatasync` | 123 to 174 µs, against 144 to 190 | Not adopted |
| A 300 µs scheduler slice for the pipeline threads | 8 cores, closed loop: 20,995, 22,468, 22,244/s with it; 23,111, 23,390, 22,360/s without. Open-loop p99 51, 39, 55 ms against 49, 24, 46. On 32 cores, no difference beyond noise | No gain, and slightly worse in all three pairs. Removed |

## Stalls

At 40,000/s the p50 was 1.4 ms and the p99 8.5 ms. The guess was the log's preallocation. A trace showed instead that the apply thread
stalled for 8 to 10 ms at the first touch of each new huge page of the memtable. The engine now reuses those pages.

The pipelined workload was also believed to be limited by this pipeline. At 172,000/s its threads were 10 to 50% busy, and a group took
7 of a transfer's 17 ms; the SQL threads were 74% busy.

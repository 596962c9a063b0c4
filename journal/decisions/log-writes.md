# How the log writes and recovers

## Problem

Every commit group waits for one log sync on three nodes, so that sync is a floor for latency. Recovery must also tell an
unsynced, torn batch (discard it) from damage to a synced one (never discard it silently).

## Write method

`build/log_benchmark`: 1,000 synced batches, three runs, on an otherwise idle 8-core EPYC virtual machine with ext4 on a
virtual disk. Each cell is the range of the three runs, in microseconds.

| Batch | File | Buffered: mean | p99 | CPU | Direct: mean | p99 | CPU |
|---|---|---|---|---|---|---|---|
| 300 B | Appended | 173-201 | 271-418 | 71-76 | 170-183 | 259-284 | 68-74 |
| 300 B | Extended with zeros | 113-123 | 199-269 | 44-48 | 121-123 | 204-248 | 42-43 |
| 300 B | Recycled | 117-121 | 186-234 | 47-48 | 122-125 | 196-208 | 43-45 |
| 30 kB | Appended | 303-337 | 425-518 | 135-168 | 200-204 | 288-329 | 83-84 |
| 30 kB | Extended with zeros | 154-173 | 982-1152 | 63-73 | 145-149 | 535-644 | 50-51 |
| 30 kB | Recycled | 129-131 | 202-293 | 51-52 | 133-135 | 212-238 | 46-48 |

- Not changing the file's size is the gain: 30% for small batches and up to 60% for large ones.
- **Wrong guess:** I expected direct writes to be clearly faster. On a recycled file they are 3% slower and use 10% less
  CPU. They win while a file grows, which lasts until the first purge (half the p99). They are the default for that reason,
  and because gigabytes of log that nobody reads would otherwise displace table files from the page cache.
- Zeros are written together with a batch, not by a background thread or when the segment is created. That needs no extra
  thread, and an idle node holds 20 KiB instead of a whole segment. It costs one slower sync per MiB (the p99 above), and it
  doubles the log's write volume until segments are recycled.

## Layout

| Option | Outcome |
|---|---|
| Pack entries, and rewrite the last partial block | Dense, but each write covers synced bytes, so a torn write could damage acknowledged commits. Rejected |
| Pad each batch to 4 KiB | One transfer alone would take 4 KiB. Rejected |
| Pad each batch to 512 bytes | Chosen: 256 bytes per batch on average. A device with larger sectors gets buffered writes |

## Structure changes

| Option | Outcome |
|---|---|
| Derive the structure from file names; truncate in place | A truncation across segments takes several steps, each a crash point (H4), and a missing last segment is undetectable. Rejected without building it |
| One manifest, replaced atomically; a truncation or restart begins a new segment | Chosen. Costs three syncs per rotation. Every operation is atomic, which `LogCrashTest` checks by failing I/O at random points, with and without power loss |

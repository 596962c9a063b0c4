# Concurrent commits of wide rows exceeded the memory bound

## Found by

A check of the [scaled limits](bug-default-message-size-exceeds-memory-bound.md).

## Symptom

With a bound of 224 MB and `max_message_size_mb=5`, sessions that commit rows of 5 MB took a node to 226 MB, and to 414 MB under a sustained load.

## Cause

A compaction holds two copies of a block of each file of level 0, and nothing limited their number: 145 MB in a heap profile. The allocator kept
about 60 MB of freed copies, each large transaction had eight chunks of any size in flight, and each early build held three copies of a row.

## Fix

See [the decision](../decisions/wide-rows.md).

## Cost

A sustained load of such rows takes up to three times as long, because it waits for compactions.

## Tests

`resources/wide_row_backlog_delays_narrower_rows`, `resources/sustained_wide_rows_exceed_memory_bound`, `resources/concurrent_wide_rows_exceed_memory_bound`.

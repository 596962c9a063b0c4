# Fast commits used the space of the next flush

## Found by

An independent model tester (storage).

## Symptom

With a memtable of 512 MiB, commits at 100 MB/s filled the volume. The flush failed, and recovery repeated forever.

## Cause

The free space was tested every 500 ms, and not during a sync, with 64 MiB of slack. Recovery skipped most of the large write-ahead file, but RocksDB keeps it until a flush.

## Fix

Each test computes how many bytes can be logged before the flush no longer fits, at three written bytes for each. The log writer marks the space as low at that point, on replicas too.
Opening the engine punches a hole over the skipped bytes. The file keeps its size, so every release skips the same bytes or reads them as damage, which the log replaces.
The reproduction no longer reaches that recovery, so no test shows that the hole is enough for it.

## Cost

One comparison for each log write. Near the limit, commits can be refused up to 500 ms early.

## Tests

`resources/large_memtable_flush_fills_disk`.

# Concurrent commits of wide rows exceed the memory bound

## Found by

A check of the [scaled limits](bug-default-message-size-exceeds-memory-bound.md).

## Symptom

Eight sessions each commit five rows of 5 MB. With a bound of 224 MB and `max_message_size_mb=5`, two runs peaked at 192 and 226 MB, and one of 0.4.0 at 194 MB.
With default settings on 1 GB, which admit all eight, rows of 6 MB reached 442 MB.

## Cause

A commit is exempt from admission after its first chunk, and the log and the engine are never refused. At a peak of 325 MB, a heap profile showed 111 MB in the
commits (65 MB of sequenced chunks, 40 MB of spilled blocks), 85 MB in a compaction, which holds one block of each input file, and 33 MB in the applier.
No one of these explains the excess, so a fix must budget wide rows along the whole path.

## Fix

None; the bug is open.

## Cost

None.

## Tests

`resources/concurrent_wide_rows_exceed_memory_bound`, marked `open`.

# Concurrent commits of wide rows exceed the memory bound

## Found by

A check of the [scaled limits](bug-default-message-size-exceeds-memory-bound.md).

## Symptom

Eight sessions each commit five rows of 5 MB. With a bound of 224 MB and `max_message_size_mb=5`, two runs peaked at 192 and 226 MB, and one of 0.4.0 at 194 MB.
With default settings on 1 GB, which admit all eight, rows of 6 MB reached 442 MB.

## Cause

From reading: a commit is exempt from admission after its first chunk, and the log, the staged file and its compaction each copy the row.

## Fix

None; the bug is open.

## Cost

None.

## Tests

`resources/concurrent_wide_rows_exceed_memory_bound`, marked `open`.

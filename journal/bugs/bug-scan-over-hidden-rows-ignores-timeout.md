# A scan over deleted or newer rows ignored its timeout

## Found by

An independent model tester (runtime).

## Symptom

`runtime/scan_over_hidden_rows_ignores_timeout`: a statement with a timeout of 20 ms ran for 3 s and succeeded.

## Cause

On the blocking pool, the cursor removed its limit of skipped versions, so one RocksDB call passed all of them.

## Fix

The cursor passes 50,000 versions in a step, resumes at the key that the iterator was examining, and checks interrupts between the steps without its
locks. A statement polls while it waits for a prefetched segment, and cancels the segment.

## Failed attempts

None.

## Cost

One new iterator and seek for each step; not measured. A step that makes no progress, because one key has more versions than that, continues without a
limit.

## Tests

That reproduction, and `EngineTest.ScanOverHiddenRowsResumesAndIsInterruptible`.

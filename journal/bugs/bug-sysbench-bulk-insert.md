# sysbench's `bulk_insert` exceeds the memory for statements

## Found by

An independent model tester.

## Symptom

With eight threads and `memory_budget_mb = 2048`, statements of 512 KiB fail with "cannot allocate".

## Cause

Each statement is charged about 70 MB, and the large statements of all connections are limited to 384 MiB at that budget.

## Fix

None; the bug is open. A lower charge would undercount the parse tree. A wait for memory, with locks held, can deadlock, so it needs an admission queue before the parser.

## Failed attempts

None is recorded.

## Cost

None.

## Tests

`earlier/sysbench_bulk_insert`, marked `open`.

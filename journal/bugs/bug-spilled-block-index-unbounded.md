# The block index of a load grew without admission

## Found by

A model's review of the manual and the journal.

## Symptom

An index build of 30,000 keys of 16 KB took a node with a budget of 128 MB to 226 MB, and the memory grew with the row count.

## Cause

A spilled run keeps the last key of each block, and a block could hold one or two long keys. A background thread allocated the index, so the session's
account lacked it.

## Fix

A block has at least 16 times the size of its last key, and `SortedLoad` charges the index to its session. The same build takes 73 MB.

## Failed attempts

None.

## Cost

A load whose index does not fit the budget fails with 53200. Blocks of long keys take up to 256 KiB in a merge.

## Tests

`test_index_build_with_long_keys_keeps_few_of_them_in_memory` in `tests/clients/test_greedy_statements.py`. The refusal needs gigabytes of input, and
has no test.

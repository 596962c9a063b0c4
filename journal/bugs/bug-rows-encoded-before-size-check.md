# Rows, keys and arrays were built before their size was checked

## Found by

Independent model testers (access, runtime).

## Symptom

`access/encoded_rows_exceed_memory_bound`, `runtime/wide_sort_key_exceeds_memory_bound` and `runtime/array_literal_exceeds_memory_bound`: one
statement took 2 to 4 GB.

## Cause

Many columns can share the bytes of one value, and `char(n)` enlarges each element. Only result rows were checked against the limit of large values
while they grew.

## Fix

`TryAppendRow` and `CheckRecordPartSize` apply that limit to stored and intermediate rows and keys. The conversions of arrays and records check it
after each element, and padding checks it first.

## Failed attempts

None.

## Cost

A row that could not have been returned to a client now also fails in a sort, with 53200. `test_intermediate_row_above_one_gibibyte_is_refused`
therefore sets `max_message_size_mb=512`, so that it still reaches the limit that it tests.

## Tests

The three reproductions, and `test_oversized_statement_is_refused_within_the_memory_bound` in `tests/clients/test_greedy_statements.py`.

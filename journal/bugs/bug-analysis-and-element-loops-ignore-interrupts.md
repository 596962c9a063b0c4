# Analysis and loops over array elements ignored timeouts and the memory limit

## Found by

An independent model tester (access).

## Symptom

`access/array_element_loops_block_event_loop`: five short statements stopped their event loop, despite `statement_timeout`.
`access/statement_analysis_exceeds_memory_bound`: three took over 1.5 GB.

## Cause

Only the executor could reach the statement's `StatementWaiter`. A list partition also compared each value with all earlier ones, and the printer of
stored expressions repeats the operand of each `BETWEEN`.

## Fix

The session is the `InterruptSource` of its fiber, also inside `RunBlocking`. Element loops poll it, and so do analysis, planning and DDL inside an
`InterruptScope`. Much of that code treats an error as "no match", so a poll consumes no cancellation, and the owner of the scope discards its result
after any failed poll. The printer falls back to the stored text after it has copied 4 MiB of operands.

## Failed attempts

The first version missed `CanFoldOperations`, which evaluates the literals of a cached template outside both the compilation and the execution.

## Cost

One clock read for each 64 expression nodes or elements; not measured. Commands with `CONCURRENTLY` analyze without a scope. Functions that are linear
in their input, such as `jsonb_pretty`, still run to their end.
`array_to_string` and `= ANY` still decode a whole array at once; see `runtime/decoded_array_exceeds_memory_bound`.

## Tests

Both reproductions, and `tests/clients/test_greedy_statements.py`.

# Fiber stacks kept the pages of a deep parse

## Found by

An independent model tester (runtime).

## Symptom

`runtime/idle_fiber_stacks_exhaust_memory`: 4,000 sessions took a node with a bound of 224 MB to 680 MB, for minutes after they had closed.

## Cause

Only `IsStackNearlyFull` measured a stack, and the parser library never calls it. Pages were released only at the end of a body, and a pool freed 32
stacks in 5 s.

## Fix

After a parse, the fiber finds the pages that are no longer zero. When the deep pages of all fibers exceed a sixteenth of the budget, a fiber releases
its own as it suspends. A pool frees a quarter of its unused stacks at a time.

## Failed attempts

None.

## Cost

Each parse reads 8 KiB of the stack; above the limit, a deep statement costs one `madvise`. Not measured.

## Tests

That reproduction, and `test_waiting_sessions_release_their_deep_stacks` in `tests/clients/test_greedy_statements.py`.

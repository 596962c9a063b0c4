# Waiting statements got each primary killed

## Found by

An independent model tester (limits).

## Symptom

11,900 payments waited for one prepared row, and the kernel killed the primary and then its successor. 3,000 concurrent joins did the same to one node.

## Cause

The governor refused growth above 64 KiB, but nothing limited the number of statements, and no account covered the stack and state of a suspended one.

## Fix

[Statement admission](../decisions/statement-admission.md). The payments peak at 393 MB, with a bound of 514 MB. The joins peak at 322 MB, with a bound of 384 MB.

## Cost

See the decision. Of the 9,000 joins, 62 still failed with 53400, the limit of temporary files.

## Tests

`resources/waiting_calls_exceed_memory_bound`, `resources/concurrent_joins_exceed_memory_bound`, `tests/operations/test_statement_admission.py`.

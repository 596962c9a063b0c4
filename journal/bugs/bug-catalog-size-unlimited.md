# A role could fill the memory of every node with comments

## Found by

An independent model tester (follow-up).

## Symptom

`followup/large_catalog_exceeds_memory_bound_at_restart`: with 75 MB of comments, restarted nodes took 380 to 680 MB under a bound of 224 MB.

## Cause

The catalog could grow until the primary had no memory left. A restart needs several copies of it, and cannot refuse them.

## Fix

A commit or prepare that enlarges the stored catalog by more than 4 KiB, to more than an eighth of the budget, fails with 53200. A larger catalog
still loads. [Temporary objects and superusers](bug-temporary-objects-exhaust-catalog-limit.md) have their own rules.

## Failed attempts

None.

## Cost

A changed object is encoded twice. A database whose catalog is above the limit needs a higher budget for larger DDL. Thousands of exempt transactions
can still pass the limit, until `CREATE` is refused for lack of memory.

## Tests

That reproduction, and `test_temporary_objects_are_limited_to_a_sixteenth_of_the_budget` in `tests/clients/test_greedy_statements.py`.
